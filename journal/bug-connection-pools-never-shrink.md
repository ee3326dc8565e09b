# A replica's descriptors grew without a plateau

**Found by:** the project's one-hour soak with 200 boxes.

**How it showed:** A replica's descriptors rose from 574 to 902.

**Cause:** aiohttp reuses the connection that has been idle longest. Heartbeats and reports
therefore touched every pooled connection within its 240 s, and each pool kept the size of its
largest burst. A test confirms that: all 100 connections of a burst stayed open.

**Fix:** Idle connections to peers, and from workers to the replica, expire after 2 s. In one run of
22 minutes (`MIRABEL_WORKER_COUNT=2 python benchmarks/resource_growth.py --boxes 60 --rounds 130
--period-s 10 --rate-per-s 4 --drift-interval 12 --tls --second-record`, five shared cores), the
medians of rounds 17-32, 33-64, 65-100 and 101-130 were 226, 215, 217 and 156 descriptors in the
workers, and 108, 109, 111 and 112 in the replica's own process, whose memory stayed at 71 to 74 MB.
That run had no control, and is smaller than the soak that showed the growth.

**Cost:** New TLS handshakes between replicas after 2 s of idleness.

**Test:**
`tests/coordinator/transport/test_peer_calls.py::test_the_connections_of_a_burst_expire_although_heartbeats_continue`.
