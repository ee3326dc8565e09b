# An old, read-only floor lowered the version

**Found by:** independent test of the box under disk and link faults (a model).

**How it showed:** The box answered with version 1 after version 2.

**Cause:** When it could not raise the floor, it assumed that it had never served the newer file.

**Fix:** `selection.json` is fsynced between the floor and the announcement, and the box falls back
only if that file names the floor's version. If it cannot be written, it is deleted. That leaves
three faults together: `data_dir` becomes read-only just before this write, and the floor is later
both restored and read-only. Refusing after the first alone would stop a box whose model is proven
current.

**Cost:** Two more fsyncs for each swap. A box whose floor already lagged under 0.3.0 refuses until
the floor is writable.

**Test:**
`tests/box/agent/test_model_versions.py::test_old_unwritable_floor_does_not_lower_the_version`.
