# A box with a read-only disk downloaded a model in every round

**Found by:** independent test of the box under disk and link faults (a model).

**How it showed:** It transferred about 2 MB for each version, and discarded it. It now transfers 10
kB.

**Cause:** It learned that it could not write only after the download.

**Fix:** After a failed write, a test file of the model's size must be written before the next
download.

**Cost:** One download is still wasted at each start of the agent.

**Test:**
`tests/box/agent/test_model_versions.py::test_box_that_cannot_write_downloads_nothing_more`.
