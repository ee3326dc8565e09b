# A box swapped to a version that was too slow for it

**Found by:** independent test of suspected faults (a model).

**How it showed:** After a rollback from INT8 to float32, the box was ready, refused every request
and logged nothing.

**Cause:** The check used the shortest batch of all calibrations, which was the INT8 one.

**Fix:** Each calibration has its own minimum. If it fails, the box logs `model_load_failed` and
resumes with its previous model. The server takes no newer model during a calibration, which would
have inherited the result.

**Cost:** The box stays on the version that was rolled back, and refuses requests while it
calibrates each later version that is as slow.

**Test:**
`tests/box/serving/test_model_loading.py::test_box_keeps_its_version_if_the_next_cannot_meet_the_deadline`.
