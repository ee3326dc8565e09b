# A replica with a hung disk leaked eight connections a second

**Found by:** independent stress test of the coordinators (a model).

**How it showed:** With `fsync` blocked and no box running, it gained 1,400 descriptors in 90 s.

**Cause:** Handlers waited for the disk with no timeout, and were not cancelled when their clients
left.

**Fix:** Every handler is cancelled 10 s after its client has left. Cancelling at once was rejected,
since a cut upload would lose its last bytes. A spool write times out after 30 s, and a replica with
a disk fault and peers refuses uploads at once.

**Cost:** A request that outlives its client by 10 s, or by 20 s behind a worker, does not finish.

**Test:**
`tests/coordinator/transport/test_connections.py::test_a_hung_handler_ends_after_its_client_has_left`.
