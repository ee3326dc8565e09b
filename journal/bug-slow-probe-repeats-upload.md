# A probe that timed out made a box send its update twice

**Found by:** independent test of the fixes to uploads (a model).

**How it showed:** On an emulated link of 1 Mbit/s with a round trip of 700 ms, an upload of 2 MB that
needed a new connection took 32 to 36 s and 3.8 to 4.2 MB. Release 0.3.0 took 22 to 25 s and 2.3 MB.
With an open connection the two were equal.

**Cause:** The handshake took over 1 s, which counts as a stall (bug-dead-upload-connection.md). The
probe needed a handshake too, and timed out. The box then started a second transfer to another
replica, although the first one was moving by then, and the two shared the link.

**Fix:** No second transfer starts if the first has moved bytes since its stall and was not overdue.

**Cost:** If a hung replica's kernel takes more bytes during the probe, the box needs one more stall
to leave it.

**Test:** `tests/wire/test_client.py::test_a_failed_probe_repeats_only_a_stalled_or_overdue_upload`.
