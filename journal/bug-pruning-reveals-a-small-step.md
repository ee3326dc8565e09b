# Pruning a small step's version released the model before it

**Found by** an independent test of the retention for canaries (a model).

**Symptom.** In a fleet of one, a later box downloaded the version that was retained for a canary, and derived the first box's step bit for bit.

**Cause.** A regression of that retention, although version 1 had the same fault. The version that lists a step's boxes was pruned before the step's parent.

**Fix.** No box gets a replaced model that precedes a gap in the stored versions, unless `variants.shares_small_steps` is set.

**Cost.** Such a model needs the operator's credential in a large fleet too.

**Test.** `test_model_stays_withheld_after_its_small_step_is_pruned` and `test_version_that_is_retained_for_a_canary_stays_withheld`.

**Open.** An independent test of this fix (a model) published a version 2 with version 1's backbone, and then a canary. Only version 2 precedes the gap,
so version 1 revealed the step (2 of 2 runs). Withholding every earlier model at a gap was not tried. `test_source_of_a_retained_published_model_stays_withheld` is expected to fail.
