# Full disks and a restart deadlocked the fleet

**Found by.** An independent test of the coordinators (a model).

**Symptom.** Two replicas stayed in recovery with ENOSPC, so the round that would free the space never closed.

**Cause.** Recovery copies every upload that a majority lacks, including the refused ones that filled another
disk.

**Fix.** A disk that is proven current needs no copies. Any other waits for the round's end, and if the peers
have no majority without it, seals the receipt register and copies only the uploads in it. Reading the
register without the seal is unsafe, since a receipt may be in flight. Using the reserve would not be bounded.

**Cost.** Without the second record, the fleet resumes only at the round's end. A frozen round that is sealed
this way takes no more uploads.

**Test.** The two `test_full_disk_*` tests in tests/coordinator/protocol/test_recovery.py.
