# After a restore, the rule of three ignored boxes that first reported after the backup

**Found by.** The fix of the restore's forgotten boxes, and an independent test of it (models).

**Symptom.** A fleet that was restored from an early backup took itself for a fleet of one, and shared the first box's step.

**Cause.** The coordinators know a box that `init` created only from its reports, and the lost disks had those.

**Fix.** `restore` registers every box whose credential is in the fleet's directory. A box that another directory
enrolled is known once that command is repeated, which the runbook requires before `resume`.

**Cost.** A box that was never deployed counts, and is listed as `never_reported`, until it is revoked.

**Test.** `test_boxes_that_had_not_reported_before_the_backup_count`.
