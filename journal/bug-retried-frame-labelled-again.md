# A retried frame's label was accepted again

**Found by.** Independent test of the clients (a model).

**Symptom.** Ten repeats of one frame and its label, with one id, were trained on ten times.

**Cause.** Only the newest answer's mark was read, and a retry adds an answer with none.

**Fix.** An id is labelled if any of its answers is.

**Cost.** None.

**Test.** `test_retried_frame_is_labelled_once` in tests/box/serving/test_labels.py.
