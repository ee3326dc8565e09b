# A replica never obtained a file whose transfer took over 60 s

**Found by:** independent follow-up of suspected faults (a model).

**How it showed:** On links that needed 80 s for the gate's data, a replica downloaded it again and
again.

**Cause:** A call to a peer had 60 s whatever its size.

**Fix:** Each chunk that is sent or received restarts the timeout. A transfer that is cut
[continues](bug-cut-peer-transfer.md).

**Cost:** None.

**Test:**
`tests/coordinator/transport/test_peer_calls.py::test_a_call_times_out_only_without_progress`.
