# `mirabel check` passed any number of `after_gate` rejections

**Found by.** An audit by reading (a model).

**Symptom.** A closer that rejected every timely update as `after_gate` would have kept P4.

**Cause.** The change that added the reason also exempted it with no condition, by importing the coordinator's own constant.

**Fix.** The rule `rejected_after_gate` allows it only in a round that steps variants and not the stable model, which is what P4 allows.
It needs no receipt. An import contract keeps the checkers from importing the box, the coordinator, the gateway, the learning or the scheduler.

**What remains.** With a gate of over 1 s the product breaks this rule, which is a known issue. The protocol's simulation still accepts the reason with a slow gate.

**Test.** `test_only_a_round_that_steps_variants_alone_may_reject_an_update_after_the_gate`.
