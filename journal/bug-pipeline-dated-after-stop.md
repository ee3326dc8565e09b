# A periodically stopped box answered pipelined requests late, with 200

**Found by.** An independent check of clients' histories (a model).

**Symptom.** With stops of 100 ms in every 500 ms, 5% of one pipeline's answers took up to 194 ms.

**Cause.** A long poll was taken as proof that no input had waited, which is false if the process was stopped
inside it. The kernel stamps only the newest bytes of a read, so the earlier requests looked new.

**Fix.** A poll that overran its timeout, or during which SIGCONT arrived, proves nothing. That first left 75
late answers of 120: Python does not repeat an interrupted poll once its timeout has passed, so the empty
result looked like empty sockets. The loop now polls again in that case.

**Cost.** Some pipelined requests from the end of a stop are refused as `stale`: 32 of 2,496 in that run.

**Test.** `tests/box/serving/test_input_backlog.py`:
`test_pipelined_request_from_the_start_of_a_stop_is_not_dated_by_its_end`.
