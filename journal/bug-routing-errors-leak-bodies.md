# Requests that routing rejected leaked their bodies

**Found by.** An independent test of the box's clients (a model).

**Symptom.** A camera with a mistyped URL grew the server by 80 kB a frame, without bound.

**Cause.** The head cache held a bound method of the exception. Its traceback held the frames that had the
body, in a reference cycle, and the server never runs a full collection.

**Fix.** The cache holds the encoded reply.

**Cost.** None.

**Test.** `tests/box/serving/test_connection_isolation.py`:
`test_cached_routing_error_does_not_keep_the_frames_of_its_request`.
