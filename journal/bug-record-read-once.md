# A single replica read its progress records only once

**Found by.** An independent test of the fixes to the replicas (a model).

**Symptom.** After one failed read it waited until a restart. If both records were unreadable, it started with no
proof that its disk was current.

**Cause.** An unreadable record counted as an absent one, and two absent records as a new fleet.

**Fix.** A waiting replica reads the records again, and a record that exists shows that the replica has counted.

**Cost.** A single replica with two damaged records waits for `trust-disk`.

**Test.** `test_single_replica_starts_after_one_failed_read_of_its_record` and the next test.
