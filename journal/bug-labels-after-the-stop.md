# Labels lost their weight after a round with no step

**Found by** an independent test of averaging (a model).

**How it showed.** Three boxes got 200 labels each just before the end of a round in which they had not trained.
They trained on them in the next round, and then reported `nothing_new`.

**Cause.** The learner kept one total of the labels that no step had followed, and cleared it whenever it started
on a new base after a round with no step. That total included the labels meant for the new round. An update with no
counted label is not sent.

**Fix.** The totals are kept by round, and `TrainerCore` alone decides which rounds still count: the open one, the
next, and the previous one. That also covers a box that had no compute in the labels'
round, and a starved trainer that reads them a round late. A restarted trainer carries over no label from before it
started, because its predecessor may have uploaded those labels.

**Cost.** After a round with no step, an update can have the weight of two rounds' labels.

**Test.** `tests/box/training/test_trainer.py::test_labels_outlast_one_round_with_no_step`.
