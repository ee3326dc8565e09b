# A late FIN cost pooled clients their next request

**Found by** an independent test with real clients (a model), before any release had it.

**Symptom.** For up to 5 s after an idle close or an eviction, a request of Node.js 20 got no reply, and then `ECONNRESET`: 5 of 7. One of aiohttp got a needless 503: 5 of 7. urllib3 checks a connection before it reuses it, and was not affected.

**Cause.** The connection [stayed open after its unrequested 503](bug-request-crosses-close.md), to refuse a pipeline. Both pools take a connection for usable until its FIN. Node.js also discards what an idle connection receives, while the box took that 503 for the next request's reply.

**Fix.** A connection that has carried only single requests gets its FIN with the 503. Only one that is unused, or has pipelined, stays open.

**Limit.** A connection's first pipeline gets one reply if it crosses that close. That window is one round trip, and not 5 s. No reply can follow a FIN, and a box cannot know beforehand that a client will pipeline. Any delay of the FIN lengthens the window in which Node.js loses a request by as much.

**Tests.** `tests/box/serving/test_connection_isolation.py`.
