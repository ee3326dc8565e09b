# A box with under five labels in a round never counted them

**Found by** an independent test of the clients' interface (a model).

**How it showed.** A box got 4 labels in one round and 10 in the next, and its updates counted 10.

**Cause.** It takes five labels to earn a step, and the four were no longer recent when the others came. A trainer also
carried over no label of its first round.

**Fix.** A round that starts with uncounted labels has the credit for one step. Labels that arrive after the trainer's
start carry over, since no earlier trainer can have uploaded them.

**Cost.** At most one more step a round, and one more upload after a box's last labels. A model that trains scales
still needs 8 recent frames for a batch.

**Test.** `tests/box/training/test_trainer.py::test_labels_too_few_for_a_step_count_once_in_the_next_round`.
