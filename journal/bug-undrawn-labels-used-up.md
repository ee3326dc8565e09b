# Labels were used up by an update that never drew them

**Found by.** An independent test of labels and a box's boot (a model).

**Symptom.** After three rejected rounds, 22 to 27 of 112 probe frames were in no step of the update that counted them.

**Cause.** Use counts survived a round that did not count, so batches became random and 1.6 epochs missed a fifth. The last step
then marked the whole store as trained.

**Fix.** Only a step's batch is marked. An undrawn label has a use count of 0, the last of the credit is reserved for such
labels, and steps continue while one is left. See [the design](label-gaps.md).

**Cost.** A task of low priority now gets one sample for each label, where it could get none. A model that trains scales takes
more steps if its frames have a skewed class mix.

**Test.** `tests/learning/test_label_draws.py`
