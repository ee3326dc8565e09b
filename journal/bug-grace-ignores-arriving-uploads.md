# A flood through a shared uplink was dropped 3 s after the round's end

**Found by.** An independent check of clients' requests against the promises (a model).

**Symptom.** 100 timely uploads of 2 MB shared 100 Mbit/s, which carries them in 16 s. The round was skipped with
`no_updates` 3 s after its end.

**Cause.** Only receipts, and uploads that waited for a replica, kept the grace going. Transfers that share a link all
finish late, so the first 2 s brought neither.

**Fix.** Each replica estimates from its spool files when each body will be complete. Its heartbeat names up to 64 boxes
that will finish within the [limit](bug-backlog-outlasts-grace.md). They are a backlog that makes progress if the fleet has
at least two, and they would add over 1% to the register or number 64. One box never is, whatever its number of connections.
Neither are uploads that are too slow to finish, or silent for 4 s.

**Cost.** Two slow boxes of a fleet of under 200 can delay a commit until they finish, at most to that limit. A replica
reads the size of each arriving file four times a second. A replica of an earlier release names no boxes.

**Tests.** `test_round_waits_for_bodies_that_share_a_link` and `tests/coordinator/api/test_upload_progress.py`.
