# A stale selection let an old floor lower the version

**Found by.** A review of the fix for the read-only floor (a model).

**Symptom.** The disk turned read-only during a swap. After a boot with an old, read-only floor, the box served the
older version.

**Cause.** A version was announced although `selection.json` still named an older one.

**Fix.** With a floor, the selection is written first, and the swap waits while it names an older version. If the
floor then fails, the earlier selection is restored.

**Cost.** With a read-only floor, each retry writes the selection twice, and a crash between the two makes the box
refuse until the floor is writable.

**Test.** `test_old_read_only_floor_with_an_unwritable_selection_lowers_no_version`.
