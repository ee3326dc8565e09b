# An update with a receipt that every disk has lost is not counted (open)

**Found by:** reading of the journal (a model).

**How it showed:** If every stored copy of one upload is damaged before the close, the round commits
the others and rejects that one as `every_copy_corrupt`.

**Cause:** A receipt means a copy on a majority. This needs that whole majority to damage the same
record within one round, which is beyond the minority of bad disks that replication covers.

**Fix:** None can count it, since the coordinators no longer have its bytes. Asking the box again
cannot be relied on: a bus may be off or out of reach once it has its receipt, and the grace is
bounded. Skipping the round would satisfy the letter of P4, but would discard every other box's
update as well and save none. So the manifest says what happened, and the other updates count.

**Cost:** None.

**Test:** `tests/known_issues/test_update_lost_on_every_disk.py`, expected to fail.
