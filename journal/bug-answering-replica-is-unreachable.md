# A replica that refused a credential was shown as unreachable

**Found by** an independent test of the dashboard and the report in a browser (a model).

**Symptom.** After `viewer-credential`, a signed-in page listed its own replica as unreachable. A 503 did the
same.

**Cause.** Every failed poll counted as no reply.

**Fix.** After a reply with any status, the replica's health is unknown.

**Cost.** None.

**Test.**
`tests/coordinator/monitoring/test_dashboard.py::test_replica_that_refuses_the_request_is_not_unreachable`
