# Late labels raised no alarm beside prompt ones

**Found by** an independent test of averaging (a model).

**How it showed.** One task was labelled at once and another three rounds late. The second drifted: 336 of 414 labels
showed a wrong answer, with no alarm.

**Cause.** A label was ignored if any task had had one for a newer version.

**Fix.** That version is kept by task. A label of the stable model is ignored only if the box also cannot tell that
rounds alone led from its version to the present one, so two sources of labels for one task work too. A variant's
error falls quickly, so its older labels are still ignored once its task has newer ones.

**Cost.** None measured.

**Tests.** `tests/learning/test_alarms.py::test_late_labels_alarm_beside_prompt_ones`.
