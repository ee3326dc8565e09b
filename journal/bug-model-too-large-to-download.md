# `publish` committed a model that no box could download

**Found by.** An independent test of suspected faults (a model).

**Symptom.** A model 69 MiB larger than version 1 was accepted. A box that rebooted then refused every request.

**Cause.** Only the box knew the limit.

**Fix.** The replica applies the same constant to each file of a candidate, also with `--force`, and in `rollback`.

**Cost.** None.

**Test.** `test_a_model_that_boxes_cannot_download_is_always_refused` in
tests/coordinator/api/test_model_replacement.py.
