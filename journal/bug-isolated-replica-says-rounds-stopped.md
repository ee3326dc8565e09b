# An isolated replica said that rounds had stopped

**Found by** an independent test of the dashboard and the report in a browser (a model).

**Symptom.** The page of a partitioned replica said so while the other two committed.

**Cause.** The page counted an unreachable replica as not ready.

**Fix.** If the unreachable replicas could complete a majority, a replica that is not ready says that it
cannot tell.

**Cost.** None.

**Test.**
`tests/coordinator/monitoring/test_dashboard.py::test_isolated_replica_does_not_claim_that_rounds_have_stopped`
