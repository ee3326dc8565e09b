# A flipped bit in the stored update lost or repeated labels

**Found by.** An independent test of labels and a box's boot (a model).

**Symptom.** 50 labels were lost, or up to 28 counted twice, with no log event.

**Cause.** No checksum covered the update's label range, and corrupt exceptions were read as none.

**Fix.** The range has a checksum, and the header replaces a corrupt update. If the two copies that 0.5.0 wrote differ, the lower
is taken, with a warning.

**Cost.** One more field.

**Test.** `test_no_flipped_bit_changes_the_stored_update`, and `flip_label_range` in `tests/box/agent/test_label_faults.py`.
