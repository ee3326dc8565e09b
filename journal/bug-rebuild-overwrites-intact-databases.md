# A rebuild of five replicas overwrote both intact databases

**Found by.** An independent test of the rebuild of damaged databases (a model).

**Symptom.** Three databases were damaged, and two intact ones were a snapshot behind. After a staggered start all five
were damaged, and `backup` found nothing to save.

**Cause.** A damaged member voted if it could send entries to *one* peer that had not reported damage. That could be a
peer that was still checking its database. Shorter intact logs and silent replicas were ignored, and the decision
stood for as long as the member ran. As the leader, it sent them its database.

**Fix.** The member rewinds for every peer that may be intact, and to the beginning for a silent one. It waits if it
cannot, or while a peer is checking, and decides again when its snapshot changes or a shorter log appears. A member
that restarts during a rebuild checks its database even if the others have a quorum.

No such rule stops a leader whose damage is not detected yet. So every member also keeps a hard link to its database
until a majority has confirmed a received one, and `backup` can save it. That copy lacks the later writes, and the
fleet needs a restore. A copy at each start would cost space and miss the writes since then.

**Cost.** Five replicas with two or more damaged databases wait for a silent replica once the first 64 MB segment of
the log is purged, or if the damaged members have ever caught up by a snapshot, as a replaced member does.
They also wait for the operator if only the longer of two intact logs can be continued. A received
database takes its space twice until it is confirmed. A file system without hard links logs
`etcd_database_not_retained`, and keeps no copy.

**A failed attempt to end that wait.** The damaged members voted once they could continue the longest intact log that answered. With three
damaged databases, one intact, and an intact, lagging replica whose process was paused while its member ran, they overwrote that last database in 2 of 2 runs.
Without the change they did not, in 90 s (2 runs). It was dropped.

**Test.** `tests/coordinator/consensus/test_rebuild_vote.py`, `test_intact_databases_of_five_replicas_survive_a_staggered_start`
and `test_intact_database_can_be_saved_after_a_damaged_leader_has_overwritten_it`.
