# An update with a receipt that every disk has lost is not counted (partly open)

**Found by:** reading of the journal (a model).

**How it showed:** If every stored copy of one upload is damaged before the close, the round commits
the others and rejects that one as `every_copy_corrupt`.

**Cause:** A receipt means a copy on a majority. This needs that whole majority to damage the same
record within one round, which is beyond the minority of bad disks that replication covers.

**Fix:** A replica verifies every upload as it starts. It then compares the register with what it and its
peers hold, and its directives ask each affected box to send the same bytes again.

**What remains:** The update is still rejected if its box is off, reports only to a replica that did not restart,
or hears too late, as when the damage first shows during the close. Nothing can count bytes that no reachable
machine has. Skipping the round would discard every other
box's update and save none.

**A failed attempt:** The close waited up to 20 s for lost updates, and accepted a registered digest after the fence.
Each case ran once, on one replica. A box that reported 5 s into the close was counted. With the box off, the commit
took 20.4 s and still lacked the update. Damage that first showed during the summation was still rejected, after 0.4 s,
since only a start asks boxes. The change was dropped: it saved one case, and stalled the round beyond the 15 s of
`rounds_stalled` in another. A shorter wait, and asking from the summation, were not tried.

**Cost:** One byte in each directive, which 0.3.0 ignores. A box keeps its update in memory until the round ends.

**Test:** `tests/coordinator/test_lost_updates.py` and `test_update_that_the_replicas_lost_is_sent_again_once`.
`tests/known_issues/test_update_lost_on_every_disk.py` shows what remains.
