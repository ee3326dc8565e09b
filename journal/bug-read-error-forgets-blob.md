# One read error made a replica forget an intact file

**Found by:** independent reading of the code (a model).

**How it showed:** In a unit test, after one EIO a blob was reported as not stored although it was
readable again. A single replica has no peer to fetch it from, so it stayed lost until a restart.

**Cause:** A read error was recorded like a wrong digest, and such a file was never read again.

**Fix:** A file that gave a read error is tried again on each read. Catch-up then rewrites it from
the first copy that verifies, which may be its own.

**Cost:** One failing read a second while such a file has no copy.

**Test:** `tests/coordinator/storage/test_blobs.py`.
