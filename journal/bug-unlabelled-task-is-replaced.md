# `publish` replaced a task with a wrong head, once the gate had no label for it

**Found by** an independent test of the fixes of publishing (a model).

**Symptom.** `fit --validation-output`, `gate-data` and `publish` all exited with 0, and a task went from 100% right to 0%.

**Cause.** The file from `fit` labelled only a new task, and `publish` skipped every task with no label.

**Fix.** For such a task, the stable model's answers on the gate's rows stand in for labels, with the usual tolerance.

**Cost.** A better head for that task needs `--force` too. A fleet with no gate data still compares no answers.

**Test.** `tests/coordinator/api/test_model_replacement.py::test_changing_a_task_that_the_gate_has_no_labels_for_needs_force`
