# A replaced credential was accepted after its command had returned

**Found by.** A review of the project's journal and documents (a model).

**Symptom.** A revoked box could report and download for 1 s on another replica, or for 5 s on one with no quorum.

**Cause.** Those requests are checked against a cache, and the command refreshed only its own replica's.

**Fix.** The command has every peer refresh its cache, and otherwise waits until that cache has expired. A read of
etcd for each request would have made every report and download fail during an election.

**Cost.** `enroll`, `revoke`, `viewer-credential` and `rotate operator` take one more round trip, and 5 s each while a
replica is down or runs 0.3.0. Replicas have a new route, `/v1/replica/revocations`.

**Test.** `tests/coordinator/test_revocation_delay.py`.
