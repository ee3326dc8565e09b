# Earlier commits were drawn at a replica's restart

**Found by** an independent test of the dashboard and the report in a browser (a model).

**Symptom.** Every marker of an earlier commit stood at the time of the restart.

**Cause.** A round was dated by when the replica first read its manifest.

**Fix.** It is dated by `decided_at`. A manifest without one, or before the chart's start, has no marker.

**Cost.** A marker is off by the skew between two replicas' clocks.

**Test.**
`tests/coordinator/monitoring/test_outages.py::test_commit_is_dated_by_its_decision_and_not_by_the_restart`
