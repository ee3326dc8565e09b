# SIGTERM could drop admitted requests with a long deadline

**Found by.** A comparison of the documents (a model)

**Symptom.** The manual says that a stopping box answers what it has admitted. With a deadline of over 4 s, the
supervisor could kill the server first. This was read from the code, and not run.

**Cause.** The supervisor's timeout was a constant.

**Fix.** It is 4 s plus the deadline.

**Test.** `test_stopping_server_has_time_to_answer_within_a_long_deadline`.
