# A replica exited if it could not restart a worker

**Found by:** independent test of the operator's tools (a model).

**How it showed:** With no free descriptor, killing a worker made the replica exit with a traceback.

**Cause:** The supervision caught no error from creating the socket pair or the process.

**Fix:** Such an error is logged as `worker_failed`, and the start is tried again every second.

**Cost:** None.

**Test:**
`tests/coordinator/transport/test_workers.py::test_a_worker_that_cannot_be_started_is_tried_again`.
