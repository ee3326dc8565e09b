# A label was logged twice after a restart

**Found by.** An independent test of the box (a model).

**Symptom.** A frame and its label that were both sent again were accepted again.

**Cause.** The server read the keys of the logged labels only if it had stored frames.

**Fix.** It always reads them.

**Cost.** The first label after a boot waits until a thread has read the log.

**Test.** `test_frame_and_label_that_are_sent_again_after_a_restart_are_logged_once`.
