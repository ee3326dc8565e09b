# A gateway kept 35 kB for each ended stream

**Found by.** An independent test at the limits (a model).

**Symptom.** With 3,000 open streams, a process grew from 227 to 1,900 MB in 48,000 reconnections.

**Cause.** aiohttp's WebSocket keeps the error of its last close, whose traceback refers to the socket. Only a full
collection freed that cycle, and a gateway on its own machine ran almost none.

**Fix.** The handler closes the socket and clears that traceback. For the cycles of other errors, such a gateway
also collects once a round, as a replica's own gateways do. A process now has 264 MB after 6,000 streams, and 262 MB
after 57,000.

**Cost.** The collection blocks the process once a round, a quarter of a period after its start.

**Test.** `tests/gateway/test_memory.py`.
