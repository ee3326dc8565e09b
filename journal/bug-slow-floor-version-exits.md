# A box with a floor exited in a loop on a version that was too slow

**Found by.** An independent test of labels and a box's boot (a model).

**Symptom.** It exited every 7 s, and never finished the 28 s download of the rollback.

**Cause.** The floor lets a boot load its stored version at once, and a first version that is too slow ended the process.

**Fix.** With a floor, the server logs `model_load_failed`, refuses requests, and takes the next version. Without one it still
exits, since its first version is then the fleet's current one.

**Cost.** With a floor, a deadline that the hardware cannot meet shows in the log and in `mirabel boxes`, and not as an exit.

**Test.** `test_box_with_a_floor_outlasts_a_first_version_that_is_too_slow`
