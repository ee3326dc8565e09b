# After pruning, a box gets models from before a small fleet's step (open)

**Found by** an independent test of the operator's tools (a model).

**Symptom.** A box joined a fleet of one that had a canary. Over 32 versions later, it could download the last version without that canary, and
derive the first box's step bit for bit (2 of 2 runs). That is a regression of [retaining that version](bug-canary-cannot-be-withdrawn.md).
By then such a box also gets version 1, with or without a canary.

**Cause.** `SmallSteps.is_file_withheld` infers steps from adjacent entries of the catalog. The version that lists the step's boxes is pruned before its parent.

**Fix.** None was tried. A replica could withhold each model that precedes a gap in the catalog.

**Test.** `test_version_that_is_retained_for_a_canary_stays_withheld` is expected to fail.
