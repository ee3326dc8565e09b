# The labels of rounds that a restore undid never trained again

**Found by.** The project's own known issues.

**Symptom.** After a restore, the labels of every counted update since the backup stayed used, although no version had their steps.

**Cause.** A box recorded which labels only its last update had counted, and never asked for a verdict twice.

**Fix.** `update_history` has the used labels after each counted update. When a pointer's `command_version` rises, the box trains nothing until it has
asked whether its newest update still counts. Replicas already answer `absent` for a round that a restore has undone, so no message changed.
If it does not count, a binary search finds the newest that does, and the later labels become exceptions again. Those that the log has evicted are reported,
by the difference of two totals. Undone entries are kept, since a second restore may take a newer backup.

| Option | Why not |
| --- | --- |
| Lower the used position | Eviction takes a compacted segment to have only exceptions, and would delete the others unreported. Positions could also repeat after a deleted log |
| Tell boxes the backup's round in the pointer | It needs new replicas, and a box that missed two restores needs both |
| Ask only if the round's number jumps | `--first-version` can make the jump as small as that of a publish |

**Cost.** One more atomic write for each counted update, and one request for each box after a publish, a promotion or a rollback.

**Limits.** A backup from before the oldest of the 1,024 entries makes the whole log unused, which the box logs as `label_use_unknown`.
So does one before the last 64 KiB of exceptions, from that entry's first unused label on. A box of an earlier release starts with one entry, for its stored update.

With a backup from before their upgrade from 0.5.0, four real boxes each counted 77 to 80 of 190 labels twice, and lost none. A label's version cannot decide it:
a late or waiting label of an old version may have counted after the backup.

**Test.** `tests/box/agent/test_label_restores.py`: random sequences of backups, restores and reboots, and a fault at each write of the rewind.
