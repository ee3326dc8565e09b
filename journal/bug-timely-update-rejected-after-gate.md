# A timely update is rejected as `after_gate`

**Found by.** An audit of the promises (a model).

**Symptom.** With a slow gate, an update that arrived before the round's end was rejected, while twelve others stepped the same model. P4 does not allow that.

**Cause.** The close reused the sum that had been gated ahead of the end, and rejected later updates to keep it valid.

**Fix.** No update is rejected from a step that takes place. Replicas gate the sum again when an update has changed it and arrivals pause, and the close runs the gate if the last sum is not the final one.

**Cost.** With a gate of over 1 s, a late stable update delays the commit by the gate's time, and a variant in the same round waits too, since one version holds both.
With ResNet-18 in INT8, one replica on four cores, 30 stable updates and a new variant, these are the seconds from the round's end to the commit. The starred runs shared their cores.

| Case | Before | With that fix |
| --- | --- | --- |
| Every stable update is early | 0.4 | 0.6, 0.9* |
| One arrives 1 s before the end | 0.6, with that one rejected | 1.1, 1.4* |
| The same, with large updates | 0.6, with that one rejected | 2.3 |
| An onset shortens the round to 2 s | 0.4 | 0.5, 3.2* |
| The same, with large updates | 1.0, with all 30 rejected | 1.7 |

The last two rows were a regression, since an early round exists to repair a drift quickly. Such a round now gives the gate 0.5 s, and otherwise commits only the variants. The stable model
takes no step, which P4 allows, and its boxes keep their labels. It still waits if one of them runs 0.4.0. A round of the whole period does not do this: one late box in each round would stop the stable model for good.

**Tests.** `test_variant_of_an_early_round_does_not_wait_for_a_running_gate`, `test_timely_update_counts_although_a_slow_gate_has_begun`, and the protocol's simulation, whose checker no longer accepts that reason.
