# Some late refusals were counted twice, and others not at all

**Found by.** An independent test of the monitoring fixes (a model).

**Symptom.** A refusal that waited in a pipeline beyond its deadline counted as refused and as late. A late refusal
at the connection limit did not count as late.

**Cause.** Refused rows were counted at the decision, and the acceptor did not time its refusals.

**Fix.** A refusal is classified when it leaves its pipeline. The acceptor reads the age of the request.

**Cost.** A pipelined refusal appears in the counters only after the replies before it.

**Open.** Pipelined requests that are read together have one kernel timestamp, that of the newest. The others count
from their earliest possible arrival, so after a stop some timely ones count as late.

**Test.** `tests/box/serving/test_late_requests.py`.
