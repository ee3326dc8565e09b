# A cancelled call to a peer kept its upload in memory

**Found by:** independent test of the fixes to uploads (a model).

**How it showed:** In floods of 1,000 uploads of 2 MB on five cores, a replica's memory peaked at 369
to 771 MB, against 275 to 353 MB in release 0.3.0. It fell to 85 MB a quarter of a round later, so it
did not accumulate over rounds, but it exceeded the limit on uploads in memory.

**Cause:** An append that takes over 1 s also goes to another replica, and the slower call is
cancelled. The callback that restarts a call's timeout (bug-slow-peer-transfer.md) closed a reference
cycle: task, `CancelledError`, traceback, frame, callback, timeout, task. The frame holds the payload.
A collection after one flood found 162 to 248 such cycles on each replica.

**Fix:** The callback holds a weak reference to the timeout.

**Cost:** None.

**Test:** `tests/coordinator/transport/test_peer_calls.py::test_a_cancelled_call_frees_its_payload_without_a_garbage_collection`.
