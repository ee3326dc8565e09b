# After the replicas' upgrade, a box of 0.4.0 on a slow uplink lost every label

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** With 128 kbit/s, every upload was `unfinished`: 0 of 4 rounds counted it, against 4 of 4 with replicas of 0.4.0. That release uses its labels up before it sends them.

**Cause.** The replicas shift such a box's deadline, so that its own measurement has no effect, and assumed 1 Mbit/s in its place. A round then gave its last uploads 2 s.

**Fix.** A round waits for a box of 0.4.0 while its upload moves bytes, up to the usual bound of one period ([10 s in an early round](bug-old-box-holds-early-round.md)). A gateway that sees such a box still sending after the round's end
gives it the true end for the next 30 rounds, so that it starts with two thirds of the period left.

**Measured.** With 15 s rounds, no upload was unfinished in the six rounds after the upgrade. Two rounds committed 4.2 and 4.5 s late, and in the shortened round after each the box
had no time to train, and sent nothing. The last two counted it with no delay.

**Rejected.** The true end for every box of 0.4.0 leaves all of them a third of the round to train, which is why the shift exists.

**What remains.** The gateway's memory is for one process, so a box that moves can delay one more round. The box itself gives up half a period after the end.

**Test.** `test_round_waits_for_an_old_box_while_its_upload_progresses`, `test_old_box_with_a_late_upload_starts_its_next_ones_early`.
