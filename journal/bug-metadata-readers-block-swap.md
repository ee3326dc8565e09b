# Slow readers of metadata blocked a swap without limit

**Found by.** An independent test of the serving fixes (a model).

**Symptom.** Beside two clients that pipelined `GET /v2/models/_all` faster than they read, a rollback was not served for 41 s.

**Cause.** A swap waits for every reply that names the old version. After 2 s the box refused inference requests whose
replies could not leave at once, but still answered such requests for metadata, so one reader was always blocked.

**Fix.** Those requests get the same `no_model` refusal.

**Cost.** A pipelined request for metadata can get 503 while a swap is blocked.

**Test.** `tests/box/serving/test_connections.py::test_metadata_that_could_prolong_a_blocked_swap_is_refused`.
