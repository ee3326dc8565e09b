# SIGTERM could drop admitted requests with a long deadline

**Found by.** A comparison of the documents (a model)

**Symptom.** The manual says that a stopping box answers what it has admitted. With a deadline of over 4 s, the
supervisor could kill the server first. With a deadline of 20 s and a full queue, 70 of 170 requests got no reply.
`mirabel up` also killed its boxes after 10 s, which lost 8 of 170 once the supervisor waited.

**Cause.** Both timeouts were constants.

**Fix.** The deadline is added to both.

**Test.** `test_stopping_server_has_time_to_answer_within_a_long_deadline` and `tests/cluster/test_stop.py`.
