# With no quorum, a valid credential got no dashboard

**Found by.** An independent test of the fixes of the operator's tools (a model). A second test (a model) found
that its fix served replaced credentials.

**Symptom.** Off loopback, 5 s after two of three replicas died, the dashboard's data gave 503 and `/metrics`
lost the round and the version.

**Cause.** The fix for [revoked credentials](bug-revoked-credential-without-quorum.md) refuses every credential
that it cannot confirm.

**What failed.** The replica kept the fleet's figures from the moment at which its revocations expired, and served
those to any signed credential. One that the majority had replaced could then read them for as long as the
partition lasted, and they could be 5 s newer than the replacement. The test had been changed to accept that.

**Fix.** That change is undone, and the test requires 503 again. Both needs cannot be met: a replica that is cut
off receives the same messages whether or not the majority replaced a credential. Safety comes first.

**Cost.** After 5 s with no quorum, only an open dashboard and Prometheus still have the last figures, unless
they need no credential. The replica's health, and the alerts on it, remain.

**Test.** `test_replica_without_its_store_serves_no_data`.
