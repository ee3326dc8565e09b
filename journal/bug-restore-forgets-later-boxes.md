# After a restore, the rule of three ignored boxes that first reported after the backup

**Found by.** The fix of the restore's forgotten boxes, and an independent test of it (models).

**Symptom.** A fleet that was restored from an early backup took itself for a fleet of one, and shared the first box's step.

**Cause.** The coordinators know a box that `init` created only from its reports, and the lost disks had those.

**Fix.** `restore` registers every box whose credential is in the fleet's directory. A box that another directory
enrolled is registered by its first request, since only the fleet can have signed its credential.

**What no fix can do.** Both of these last until `enroll` is repeated, which the runbook requires before `resume`.

- Such a box is unknown while it is silent. The backup, the directory and every request are the same as if it had never
  been enrolled, and a fleet of one or two must then keep learning.
- Its credential is refused. They are also the same if the other directory went on to revoke it, and then it must be.

**Cost.** A box that was never deployed counts, and is listed as `never_reported`, until it is revoked.

**Test.** `test_boxes_that_had_not_reported_before_the_backup_count` and
`test_box_that_another_directory_enrolled_counts_once_it_calls`.
`test_silent_box_that_another_directory_enrolled_survives_a_restore` is expected to fail.
