# One damaged etcd database and one lagging replica stopped the fleet

**Found by.** An independent test of earlier suspicions (a model).

**Symptom.** The leader sent its damaged database as a snapshot. Both members stopped on the checksums, the
third had no quorum, and `backup` failed.

**Cause.** A damaged database also withdrew the member's vote, although its log was intact, and a replacement
needs a quorum.

**Fix.** Such a member runs only to vote while the intact ones are too few, hands over its leadership, and is
replaced in turn. `--force-new-cluster` on the intact member was rejected on paper, since it drops
acknowledged entries. Checking the database before each snapshot is impossible, since etcd has no hook for it.
Without a majority, `backup` now saves the newest intact copy of any replica, including one that was set
aside, and warns.

**Cost.** Two fields in the membership status. If the intact log ends before the damaged members' snapshots,
the fleet still waits, and needs that backup. An unconfirmed backup needs the fleet's secret, and never
overwrites a file.

**Test.** `test_damaged_databases_of_a_majority_are_rebuilt_from_the_intact_one` in
tests/coordinator/consensus/test_damage.py, and tests/coordinator/test_unconfirmed_backup.py.
