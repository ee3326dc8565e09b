# A replica with a slow disk kept uploads in memory without a bound

**Found by:** independent stress test of the coordinators (a model).

**How it showed:** With one log at 10 MB/s, 1,000 uploads of 2 MB grew that replica by 1 GB.

**Cause:** Once the other two replicas had stored an upload, its reservation of memory ended, but
its append stayed in the slow log's queue.

**Fix:** A cancelled append leaves the queue unless it is being written, and a peer's append is
cancelled as soon as its sender disconnects. So every queued payload is within some replica's
reservation. Refusing appends beyond a size was rejected: with one replica down it would make boxes
send their updates again.

**Cost:** A slow replica no longer gets a third copy of those uploads.

**Test:**
`tests/coordinator/storage/test_upload_log.py::test_a_cancelled_append_is_dropped_unless_another_caller_waits_for_it`
and
`tests/coordinator/transport/test_peer_calls.py::test_an_append_is_cancelled_when_its_sender_leaves`.
