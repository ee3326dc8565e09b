# A restore forgot parked boxes

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** After a restore, one box's step was committed in a fleet of four, and `publish` ignored a parked
box on 0.1.0.

**Cause.** A box of `init` is known only by its last report, and the backup had none.

**Fix.** The index holds the last reports. A restored replica that has no file of its own reads them from the
backup. Seeding them with the head was rejected: only the replicas that find no head do that.

**Cost.** The index grows by one report a box. A box whose first report followed the backup is unknown until it
reports again.

**Test.** `tests/coordinator/test_restored_state.py`: `test_parked_boxes_still_count`.
