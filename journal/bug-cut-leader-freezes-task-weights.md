# A leader whose API port was cut froze the task weights

**Found by.** An independent test of the core (a model).

**Symptom.** Only that port was dropped. Rounds went on committing, with the weights from before the cut, although 95% of the demand had moved to another task.

**Cause.** A candidacy needed only etcd, and the leader's weights travel in heartbeats.

**Fix.** A replica that hears no majority lets its candidacy lapse. It still reads who leads, since it may have to relay the weights: stopping both failed `test_leader_and_follower_hear_each_other`.

**Cost.** None.

**Test.** `test_cut_link_hides_no_upload_and_a_leader_without_a_majority_gives_way` in `tests/coordinator/test_cut_links.py`.
