# SIGTERM to a whole box lost the labels of its drain

**Found by.** Independent test of the box (a model).

**Symptom.** With SIGTERM to the process group, about 30 accepted labels were not in the log. SIGTERM while the agent
awaited its restart lost all that waited.

**Cause.** The agent exited at once, while the draining server still accepted labels into shared memory.

**Fix.** The server stores labels itself: bug-accepted-label-not-on-disk.md.

**Cost.** None beyond that fix.

**Test.** `test_labels_that_a_draining_server_accepts_need_no_agent` in tests/box/serving/test_label_durability.py.
