# Queued label requests timed out on a healthy disk

**Found by.** An independent test of the durable labels (a model), before their release.

**Symptom.** With stored frames, 36 of 40 parallel bodies got 504 `late: disk`, and were discarded. 0.3.0 applied all.

**Cause.** A queued request's 2 s ran from its arrival, whether or not the disk made progress.

**Fix.** It times out when the running disk operation has also taken 2 s, or after 30 s in the queue. The second
limit bounds the connections that wait behind a slow disk.

**Cost.** Behind a slow disk, a client may wait 30 s for its 504.

**Test.** tests/box/serving/test_label_durability.py::test_queued_labels_do_not_time_out_while_the_disk_makes_progress.
