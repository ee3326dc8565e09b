# A failed rename was logged at every retry

**Found by** an independent test of the version floor (a model).

**Symptom.** With a floor file that was a read-only mount, a box logged `model_install_failed` 188 times in under three minutes.

**Cause.** The error named the temporary file, whose name is random, so each failure looked like a new cause.

**Fix.** The error of a failed rename names only the target.

**Test.** `test_failed_rename_names_only_the_target`.
