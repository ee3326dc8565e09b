# Temporary files stayed on the floor's storage

**Found by:** independent test of the box's clients (a model).

**How it showed:** Each kill during the floor's write left a file, on storage of a few kB.

**Cause:** Only `data_dir` was cleaned.

**Fix:** The agent removes its own floor's temporary files when it starts.

**Cost:** None.

**Test:**
`tests/box/agent/test_model_versions.py::test_boot_removes_only_its_own_temporary_files_beside_the_floor`.
