# A running box never used its new credential

**Found by:** An independent test of access control (a model).

**How it showed:** After `rotate secret` behind gateways, or `enroll` in a frozen fleet, every
report got 401 until a restart.

**Cause:** A stream has the credential of its opening. The box read the new file but kept its
streams, and the gateway ended them only at a push, if the generation had changed.

**Fix:** A gateway ends a stream after a 401, which also helps older boxes. A box closes its streams
when its credential changes.

**Cost:** None.

**Test:**
`tests/gateway/test_streams.py::test_stream_of_a_refused_credential_ends_so_that_a_new_one_works`
