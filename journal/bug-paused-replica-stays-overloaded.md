# After a pause, a replica with little spare CPU stayed out of the fleet

**Found by.** An independent check of clients' requests under faults (a model).

**Symptom.** Five replicas shared two cores with two busy loops. A follower that was paused for 8 s was not ready again until the
busy loops ended, up to 70 s later. It accepted about 30 connections a second instead of 2.

**Cause.** A majority confirms each result without the slow replica, so nothing slowed its peers' requests for votes. Counts at the
clients showed four a second from each peer. Each timed out and closed its connection, so the next needed a TLS handshake, and then
a read from etcd that did the same. That load kept every request above its timeout.

**Fix.** `VoteThrottle`: a peer that has not voted for 1 s gets one request at a time. The others are sent only if the remaining
replicas make no majority within 0.5 s, or are too few for one. With only this change, the follower was ready within 2.5 s
in 4 of 4 pauses, and within 3.6 s in 2 of 2 with a third busy loop.

**Cost.** If a silent peer returns just as another one fails, a read or write can take 0.5 s longer, until that peer's first vote.

**Test.** tests/coordinator/consensus/test_agreement.py.
