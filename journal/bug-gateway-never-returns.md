# A gateway never returned to its preferred replica

**Found by.** An independent reading of the design (a model).

**Symptom.** One rolling restart turned the spread of 12 gateways from 6/2/4 into 9/3/0. One gateway's processes
could also stay on different replicas.

**Cause.** Only a failure moved a process.

**Fix.** Every 30 s, a process that has moved asks the preferred replica's `/readyz`, and returns if it is ready.
Requests in progress continue.

**Cost.** A return fetches a whole view, and checks the boxes' credentials again.

**Test.** `tests/gateway/test_slow_link.py`: `test_gateway_returns_to_its_preferred_replica_once_that_is_ready`.
