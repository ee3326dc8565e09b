# A backbone that brightens dark batches was accepted

**Found by** an independent test of the fixes to models (a model).

**Symptom.** With `8 * x if x.max() < 0.2 else x`, a night camera got 0 of 50 answers wrong alone, and 30 beside a day
camera.

**Cause.** The check used a sample's extreme rows only as partners, and discarded their features.

**Fix.** It compares their features too.

**Cost.** At most 96 passes of two rows, up from 24.

**Test.** `test_dependence_that_affects_only_an_extreme_row_is_refused`.
