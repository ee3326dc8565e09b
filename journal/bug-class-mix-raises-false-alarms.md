# A change of the class mix raises false alarms (open)

**Found by** the measurements of [the rules of variants](variant-rules.md) (a model).

**Symptom and cause.** A label is judged against its task's error rate, so a run of hard classes looks like a drift.

**Failed attempts.** Both ran `TaskAlarms` on synthetic labels: 60 runs of 500 labels without a drift, and 31 runs of 400 with one. The
mix moves the error between 10% and 30% every 50 labels. Cells count runs, before and after the change.

| | The box estimates each class's error | The gate measures it, and the directive carries it |
| --- | --- | --- |
| False alarm with the moving mix | 40, 4 | 34, 3 |
| False alarm with a steady mix | 5, 6 | 5, 5 |
| The same, with 10% wrong labels | not measured | 3, 11 |
| The same, with 300 gate rows for 30 classes | not applicable | 6, 27 |
| No alarm when one class of four rises from 10% to 70% | 7, 15 | not measured |
| No alarm after a boot with one class always wrong | 5, 29 | 7, 28 |

Each removes most of these false alarms, but hides a real drift of one class. The second also adds false alarms with noisy labels or
little gate data. A missed drift is the worse fault, so both were dropped.

No rule on a task's errors alone can do better. A mix that takes the error from 10% to 30% for 50 labels gives the same sequence of outcomes as a drift that does, and such a drift must alarm. Only the labels' classes
could separate the two, which is what both attempts used. The alarm itself moves no camera: that takes a won trial, or a certain score.

**Test.** `test_class_mix_that_moves_the_error_by_10_points_raises_no_alarm` is expected to fail.
