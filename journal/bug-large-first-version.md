# A large first version ended training

**Found by.** An independent test of earlier testers' leads (a model).

**Symptom.** After `restore --first-version` with the time in milliseconds, every trainer crashed at its
checkpoint.

**Cause.** An update's `base_version` was limited to 2^40, and the option to 2^53.

**Fix.** The field takes any version. Because older boxes keep the limit, `restore` refuses a number above 10^12
unless the fleet is already there.

**Cost.** None.

**Test.** `tests/coordinator/test_restored_state.py`:
`test_first_version_that_old_boxes_cannot_train_is_refused` and the test after it.
