# A revoked box left the rule of three if the closer lacked its report

**Found by.** An independent test of [the first fix](bug-revoked-box-derives-a-small-step.md) (a model).

**Symptom.** One box of three was revoked. After a restore, or the election of a replica that had been paused while
that box ran, another box made a step alone. The first was enrolled again and had the models before and after it.

**Cause.** Whether a box has reported was one replica's soft state, which also expires after 45 days.

**Fix.** `revoke` records it in the box's entry in the metadata store, and asks the peers if its own replica has no
report. The fleet's directory carries the entry through a restore. A box that was enrolled before a restore and is
revoked after it is assumed to have reported.

**Cost.** Revoking a box with no report waits up to 2 s for a silent peer. After a restore, revoking an undeployed box
that was enrolled before it no longer makes the fleet small.

**Still open.** A replica of 0.3.0 does not write the field, and drops it when it changes the entry. It is also missing
if no replica that answers has the report at the revocation. Such a box counts only while the closer has its report:
nothing else distinguishes it from one that was never deployed.

**Test.** `test_revoked_box_counts_if_a_restore_lost_its_report` and `test_revocation_records_a_report_that_only_a_peer_has`.
`test_box_that_0_3_0_revoked_counts_without_its_report` is expected to fail.
