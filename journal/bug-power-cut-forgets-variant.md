# A power cut made a box forget its variant

**Found by:** independent test of the box's clients (a model).

**How it showed:** On XFS, `selection.json` was empty after the cut, and the drifted camera went
from 43% to 80% wrong.

**Cause:** The file was renamed without an fsync.

**Fix:** It is fsynced before the announcement. If it names the previous version, the box prefers
the same variant of the newest.

**Cost:** Two more fsyncs for each swap.

**Test:**
`tests/box/agent/test_model_versions.py::test_model_then_floor_are_fsynced_before_the_announcement`.
