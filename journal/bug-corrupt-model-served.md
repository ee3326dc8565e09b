# The server answered from a damaged model file

**Found by:** independent test of the box under disk and link faults (a model).

**How it showed:** With 4 KiB of a stored model zeroed, a restarted server gave 200 of 200 answers
that differed from those of the version they named, even after the agent had repaired the file.

**Cause:** The server trusted the agent's verification, however old it was.

**Fix:** The server compares the digest of its sealed copy with the one in the file's name. A failed
read increments a shared counter, on which the agent verifies and replaces its files, and the server
then retries. Deleting the file as a signal was dropped: that fails on a read-only disk, and the
name must go on bounding the version.

**Cost:** None; the digest was already computed.

**Test:**
`tests/box/serving/test_model_loading.py::test_corrupt_model_file_is_not_loaded`.
