# Some late refusals were counted twice, and others not at all

**Found by.** An independent test of the monitoring fixes (a model).

**Symptom.** A refusal that waited in a pipeline beyond its deadline counted as refused and as late. A late refusal
at the connection limit did not count as late.

**Cause.** Refused rows were counted at the decision, and the acceptor did not time its refusals.

**Fix.** A refusal is classified when it leaves its pipeline. The acceptor reads the age of the request.

**Cost.** A pipelined refusal appears in the counters only after the replies before it.

**Open.** Pipelined requests that are read together have one kernel timestamp, that of the newest. The others count
from their earliest possible arrival, so after a stop some timely ones count as late.

Reading one request at a time was tried on plain sockets, and does not help: TCP merges queued segments and keeps the
newer timestamp. Four messages that were 500, 0, 0 and 0 ms old were all stamped 0 ms old, and so were four that were 600,
400, 200 and 0 ms old. That held for 1 kB and 20 kB, with `SO_TIMESTAMPNS` and `SO_TIMESTAMPING`, on loopback.
The box thus cannot tell one late request from three. It counts too many, since any other guess can hide a late reply.

**Test.** `tests/box/serving/test_late_requests.py`.
