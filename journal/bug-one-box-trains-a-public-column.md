# One box's step of a class's column was public

**Found by** the developer of the rule for heads (a model).

**Symptom.** Three boxes trained a task, and one of them alone had labels of one class. The public step of that class's column was that box's own, which is a sum of its frames' features.

**Cause.** The rule of three measured whole heads. The class prior gives no gradient to a class that a box does not see.

**Fix.** An update's summary has the norm of each column, in one byte. A public step leaves a column unchanged by the rule for heads.
Zeroing it is not enough: a softmax's gradients add up to zero over the classes, so the sum of the other columns would give it back. They therefore lose their mean, which changes no odds among them.

**Test.** `test_column_of_a_class_that_one_box_trained_does_not_change_in_a_public_step`, in `tests/learning/test_head_privacy.py`.

**Cost.** One byte for each class in a summary. A class that under three boxes label trains the public backbone, but not its column. A summary from an earlier release counts for every column of its heads.
On photographs, [the error after one round](short-third-update.md) rose by at most 0.9 point.

`mirabel simulate two_drifts --boxes 12` had 1.6, 1.0, -0.2 and 0.4 points more bad answers on seeds 1 to 4. Its drifts train private variants, to which the rule does not apply, but which are refitted to the stable model.
The earlier rule with 2% longer steps of the stable model moved the same runs by 0.1, 0.5, -1.3 and 0.9. So four seeds neither show nor exclude a cost of 0.7 point.
