# An upload waited on a dead connection or a hung replica

**Found by:** independent reading of the code (a model), and the stress test.

**How it showed:** With a proxy that silently dropped one connection's data, the upload waited for
the replica's 408, because probes on another connection passed. On a hung replica it waited for its
whole expected duration before the first probe, even after a report had failed over.

**Cause:** The client did not know whether its upload was moving.

**Fix:** It reads the acknowledged bytes from the kernel and probes after 1 s without any, or leaves
at once if another request has failed over. It resets the connection and resumes if the replica is
healthy and either retransmissions have gone unanswered for 3 s, or the replica has no backlog and
gained no byte in 3 s.

**Cost:** An upload that is silent for 1 s costs a probe and a request for its status.
`/v1/health` has one more field.

**Test:**
`tests/wire/test_upload_links.py::test_an_upload_leaves_a_dead_connection_to_a_healthy_replica`.
`tests/wire/test_upload_links.py::test_an_upload_leaves_a_hung_replica_long_before_its_expected_end`.

**What failed:** At first a queued upload looked stalled too. In a flood of 1,000 boxes from one
generator, every box then probed after 1 s, the handshakes stalled the generator, and 426 and 684
updates counted where the previous release counted all. A replica now sends `102 Processing` twice a
second on the connection of an upload that waits for it, and the client counts that as progress
(`test_a_waiting_upload_sees_progress_without_a_probe`).
