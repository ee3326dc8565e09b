# With no quorum, a valid credential got no dashboard

**Found by.** An independent test of the fixes of the operator's tools (a model).

**Symptom.** Off loopback, 5 s after two of three replicas died, the dashboard's data gave 503 and `/metrics`
lost the round and the version.

**Cause.** The fix for [revoked credentials](bug-revoked-credential-without-quorum.md) refused every credential
that it could not confirm.

**Fix.** When its revocations expire, a replica keeps the fleet's figures of that moment, and serves those
beside its current health. A credential that it knows to be replaced gets 401.

**Cost.** A credential that is replaced while a replica is cut off can read those figures there again, though
nothing newer. That cannot be avoided: the replica receives the same messages whether or not the majority
replaced the credential, so it must refuse a valid one too, or a replacement must wait for every replica.

**Test.** `test_figures_stop_when_the_revocations_expire`.
`test_credential_replaced_in_a_partition_reads_no_old_figures` shows the remainder.
