# Stale connections made a ready majority refuse uploads

**Found by:** independent follow-up of suspected faults (a model).

**How it showed:** 16 s after a peer had returned from a power cut, with the third replica down, 72
to 85 of 100 uploads got 503.

**Cause:** The pool kept connections for 240 s, and each one from before the cut failed one call.

**Fix:** Idle connections to peers expire after 2 s, which is less than any reboot.

**Cost:** Forwards after a pause of 2 s need new TLS handshakes.

**Test:**
`tests/coordinator/transport/test_peer_calls.py::test_the_connections_of_a_burst_expire_although_heartbeats_continue`.
