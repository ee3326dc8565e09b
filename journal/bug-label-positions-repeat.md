# Positions repeated after the label log was deleted

**Found by.** An independent test of labels and a box's boot (a model).

**Symptom.** 300 labels that were accepted after the deletion were lost at the second boot.

**Cause.** Segments started again at 1, below the stored update's position, which was clamped only in memory.

**Fix.** A boot continues after the positions that the stored update names. The clamp is gone.

**Cost.** The supervisor reads the update's header at a boot.

**Test.** `tests/box/agent/test_label_faults.py`: `delete_log`.
