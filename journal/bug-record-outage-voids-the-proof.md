# A short outage of the second record's device voided its proof

**Found by.** An independent test of the replicated store (a model).

**Symptom.** After 5 s of EIO on that device and a power cut, an intact replica waited for `trust-disk`. Its counts were 67 and 13.

**Cause.** Each failed attempt raised the count in `data_dir`, and a start allows a lead of only one.

**Fix.** After a failure, both records first get the present count, and only then does it rise. The suggested fix, to retry with the same number, is unsafe:
a copy of `data_dir` from between the two attempts would lack an acknowledged write and still match the record.

**Cost.** Two more syncs, once after a failure.

**Test.** `test_outage_of_the_separate_record_voids_no_proof_and_proves_no_old_copy` in `tests/coordinator/consensus/test_progress.py`.
