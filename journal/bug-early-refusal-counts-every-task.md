# An early refusal of `_all` counted every task

**Found by.** A reading of the journal against the code (a model)

**Symptom.** A request of 8 rows for one output, refused before it was decoded, added 8 offered and refused rows to each
task.

**Cause.** The refusal knew only the route.

**Fix.** The search of the JSON's two ends also finds `outputs`, on a route with several tasks only. If the list is not
whole in them, every task counts, as before.

**Test.** `test_early_refusal_of_all_tasks_counts_only_the_requested_outputs`.
