# The project's load clients did not post labels again

**Found by.** An independent test of the durable labels (a model), before their release.

**Symptom.** By reading: a stall of the disk would lose the load generator's labels, and the promise check would
report a documented 504 as `labels_not_accepted`.

**Cause.** Both were written when a label's reply did not wait for the disk.

**Fix.** Both post again after 1 s if they get `dropped`, 503, 504 or no reply. The promise check at first
excused any 504 for 8 s, which would have hidden a box that times out with no cause. It now reports each 504, unless
that overlaps an outage of its box, or 1.5 s of measured stalls of the disk or of the server's core.

**Cost.** A run with a crashed box sends each of its label batches up to five times.

**Test.** tests/tools/test_promise_check_labels.py and
tests/harness/test_load_generator.py::test_unconfirmed_labels_are_posted_again.
