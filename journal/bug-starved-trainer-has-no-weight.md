# A box whose trainer got no CPU time had no weight

**Found by.** An independent test of the box (a model).

**Symptom.** Quiet boxes took the whole round from a saturated native box.

**Cause.** Only the trainer built the zero update that keeps a busy box's weight.

**Fix.** The agent builds it when the trainer is late, and tells the trainer not to count those labels again. It does
so only if serving took over a quarter of the device, so that a hung trainer on a quiet box still shows as
`trainer_late`.

**Cost.** A first checkpoint that comes later still is not uploaded. The simulator omits this.

**Test.** `test_box_keeps_its_weight_if_serving_starves_the_trainer` and
`test_labels_that_the_agent_counted_add_no_weight_to_the_next_round`.
