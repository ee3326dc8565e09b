# With one link between replicas cut, the closer dropped uploads that were progressing

**Found by.** An independent test of the core (a model).

**Symptom.** The link between the leader and one follower had been cut for 50 s. Six of twelve boxes were uploading to that follower, and every round closed without them.

**Cause.** The closer knew only the uploads of the replicas that it heard. 15 s after the cut it took their silence for that of all.

**Fix.** A heartbeat's reply has the uploads of the replicas that the requester cannot reach and the replier hears.

**Cost.** None without a cut. A relayed figure is up to one heartbeat older, and a replica of 0.5.0 relays none.

**Test.** `test_cut_link_hides_no_upload_and_a_leader_without_a_majority_gives_way` in `tests/coordinator/test_cut_links.py`.
