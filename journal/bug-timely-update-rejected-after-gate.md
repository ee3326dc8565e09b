# A timely update is rejected as `after_gate`

**Found by.** An audit of the promises (a model).

**Symptom.** With a slow gate, an update that arrived before the round's end was rejected, while twelve others stepped the same model. P4 does not allow that.

**Cause.** The close reused the sum that had been gated ahead of the end, and rejected later updates to keep it valid.

**Fix.** Nothing is rejected for the gate's sake. Replicas gate the sum again when an update has changed it and arrivals pause, and the close runs the gate if the last sum is not the final one.

**Cost.** With a gate of over 1 s, a late stable update delays the commit by the gate's time, and a variant in the same round waits too, also in an early round.
With ResNet-18 in INT8, one replica on four cores, 30 stable updates and a new variant, these are the seconds from the round's end to the commit. The starred runs shared their cores.

| Case | Before | Now |
| --- | --- | --- |
| Every stable update is early | 0.4 | 0.6, 0.9* |
| One arrives 1 s before the end | 0.6, with that one rejected | 1.1, 1.4* |
| The same, with large updates | 0.6, with that one rejected | 2.3 |
| An onset shortens the round to 2 s | 0.4 | 0.5, 3.2* |
| The same, with large updates | 1.0, with all 30 rejected | 1.7 |

**What failed.** An early round gave the gate 0.5 s, and then rejected every update of the stable model, so that its variants need not wait. An independent test of that change (a model) ran it on real processes with a slow gate.
Three early rounds in succession rejected all three timely updates, which the black-box check reports as dropped receipts. In one, the variant's boxes had no compute, so the round was skipped
although the stable model could have stepped, and `mirabel check` reported `rejected_after_gate`. Planning the round again without those updates also drops their votes to revoke a variant. The change was undone.

**Tests.** `test_early_round_counts_the_stable_updates_although_their_gate_is_slow`, `test_timely_update_counts_although_a_slow_gate_has_begun`, and the protocol's simulation, whose checker no longer accepts that reason.
