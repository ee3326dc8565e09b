# An unreadable model header killed the agent

**Found by:** independent test of suspected faults (a model).

**How it showed:** With EIO in a stored model's first block, the agent died at every start, each
time after a whole download.

**Cause:** It read headers through `mmap`, where EIO is SIGBUS.

**Fix:** No process of a box maps a model file from the disk. The agent remembers which base each
verified file names.

**Cost:** For a model that trains scales, the agent reads the base file into memory once for each
version.

**Test:**
`tests/box/agent/test_model_versions.py::test_agent_maps_no_model_file_since_a_read_error_would_be_sigbus`.
