# A restarted replica counted old commits again

**Found by** an independent test that followed leads from the code (a model).

**Symptom.** `mirabel_rounds_total` went from 4 to 2 at a restart, which Prometheus reads as 2 new commits.

**Cause.** The monitor counted the last 30 manifests, which it reads at the start.

**Fix.** It counts from the round that was open at the start.

**Cost.** None.

**Test.**
`tests/coordinator/monitoring/test_outages.py::test_restarted_replica_does_not_count_earlier_rounds_again`
