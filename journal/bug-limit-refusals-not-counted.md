# Refusals at a limit reached no metric

**Found by.** An independent test of the box's clients (a model).

**Symptom.** Eight requests got `refused: connections`, and `refused_requests_total` stayed 0.

**Cause.** Only the engine counted refusals.

**Fix.** The acceptor, the connections and the job queue count `connections`, `memory` and `pipeline` in the
same metric.

**Cost.** Three more series.

**Test.** `tests/box/serving/test_connection_isolation.py::test_refusals_at_the_limits_are_counted`.
