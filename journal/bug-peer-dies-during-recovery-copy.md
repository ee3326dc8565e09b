# One crash during another replica's copy stopped the rounds

**Found by.** An independent test of the fixes to the replicas (a model), before any release had the bug.

**Symptom.** Without the second record, one of three replicas restarted on its intact disk behind a slow link, and joined. A peer was killed while it copied what it had missed.
It then waited with `this disk may be old`, and no round closed until that peer returned. 0.5.0 went on.

**Cause.** Since [recovery copies everything](bug-unverified-files-count-as-copies.md), an attempt lasts long, and one failed read ends it: a timeout on the full link, or a blob that the surviving peer has pruned meanwhile.
The next attempt had forgotten that both peers had answered, and needed both again.

**Fix.** An attempt begins with the blobs that only a minority lists, which is all that 0.5.0 copied. Once it has them, a retry needs only peers that are a ready majority with this replica. It still copies everything that they list.

**What failed.** Skipping the blobs that the head no longer names left the timeouts, and the script still stopped. Copying the two groups one after the other
made the simulation miss the planted bug `recovery_skips_at_first_failure` in 200 seeds, so they share one pass.

**Cost.** A blob that is damaged on the surviving peer is fetched only when the other returns. Rounds still wait for the rest of the copy: 22 and 25 s at 1.5 Mbit/s, against 19 and 26 s in 0.5.0, on crowded cores.

**Test.** `test_peer_that_dies_during_the_copy_is_needed_only_for_blobs_of_a_minority` in `tests/coordinator/protocol/test_recovery.py`.
