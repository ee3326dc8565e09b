# Errors of background tasks were fatal in some and lost in others

**Found by.** An independent reading of the design (a model).

**Symptom.** From reading. An exception in the controller would stop all replicas together. One in an upload's
background task left the upload idle until its timeout.

**Cause.** The controller, the heartbeats and two followers lacked `restart_on_error`. Nothing awaited the upload's
two tasks, and a failed preparation of the stable step was not logged.

**Fix.** Those four tasks restart. An upload raises its tasks' errors, and the preparation logs
`stable_step_not_prepared`.

**Test.** `tests/coordinator/test_restarts.py`, and
`test_error_in_a_background_task_of_an_upload_reaches_its_caller`.
