# The dashboard had no warning for a model with 93% errors

**Found by** an independent test of the dashboard (a model).

**Symptom.** After `publish --force` of a model with rotated classes, the page had no warning.

**Cause.** Only the rule `MirabelModelWorse` compared a model's error with its baseline.

**Fix.** The page's data has that comparison for the stable model, with the rule's limits, and the notice names the version and the task.

**Cost.** One comparison for each snapshot. `status` does not have this warning.

**Test.** `test_model_that_is_clearly_worse_gets_a_warning`.
