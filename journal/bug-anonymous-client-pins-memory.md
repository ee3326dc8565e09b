# A client with no credential pinned a coordinator's memory

**Found by:** independent stress test of the coordinators (a model).

**How it showed:** Eight connections that pipelined heads of 1 MB and read no reply held 1.2 GB for
as long as they stayed open. Idle connections could also lock the operator out.

**Cause:** aiohttp queues 32 parsed requests of up to 1 MB each, most replies had no write timeout,
a relayed body had no read timeout, and nothing bounded the sum over connections.

**Fix:** `transport/connections.py` sits between each transport and aiohttp and estimates what the
connection holds. One connection may queue 8 MB, and all that have shown no credential share 1 GB,
beyond which the oldest is closed. At the limit of connections such a one gives way after 10 s.
`TCP_USER_TIMEOUT` ends any blocked reply after 120 s. Smaller header limits alone were rejected:
they refuse browsers' cookies, and 50,000 connections would still hold many gigabytes.

**Cost:** One more Python call for each read. A flood of anonymous clients can close a box's new
connection whose upload still waits for its turn; the box resumes it.

**Test:**
`tests/coordinator/transport/test_connections.py::test_a_connection_that_queues_large_heads_is_closed`.
Its neighbours cover the other limits.

**What failed:** The first version still reached 5.2 GB with 900 heads of 1 MB whose bodies never
came, because workers relayed those heads to the replica. A head over 32 kB now gets 431, and a
relayed one counts three times. That left 3.2 GB, since aiohttp waits 10 s for the body of an
answered request even on a closed connection; the close now ends that wait.
