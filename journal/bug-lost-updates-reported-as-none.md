# A round whose updates were all corrupt was skipped for `no_updates`

**Found by.** An independent test of the coordinators (a model).

**Symptom.** Boxes had receipts, and the manifest said `no_updates` and `round_skipped`.

**Cause.** Only a committed round named the updates that no replica could read.

**Fix.** A skipped round rejects them as `every_copy_corrupt` too, and has that reason if there was no other update.

**Cost.** None.

**Test.** `tests/coordinator/test_lost_updates.py`.
