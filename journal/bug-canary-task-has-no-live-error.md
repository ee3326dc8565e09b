# A canary's new task had no live error

**Found by** an independent test of the operator's tools (a model).

**Symptom.** A box accepted 200 labels for a task that only the canary had. `status`, `/metrics` and the dashboard showed none.

**Cause.** The monitor named the counts by the stable model's tasks and dropped the rest. A box's alarms were named in the same way.

**Fix.** Both use the catalog's `known_tasks`. The fleet's traffic totals (`mirabel_fleet_*_total`) still cover only the stable model's tasks.

**Cost.** `mirabel_model_labelled` and `mirabel_model_wrong` keep a task's series, at 0, after a rollback.

**Test.** `test_new_task_of_a_canary_has_a_live_error_and_an_alarm`.
