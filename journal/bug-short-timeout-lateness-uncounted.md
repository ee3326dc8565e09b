# A reply after a short timeout was not counted as late

**Found by** an independent check of a box's request history (a model).

**Symptom.** With a deadline of 60 ms for one task, refusals and pipelined answers came after up to 140 ms, but
`late_requests_total` stayed 0, and no alert fired.

**Cause.** Both counters compared the reply's time with the fleet's deadline. That the answer was late at all was a
fault of admission, which planned a pipelined request on an idle worker, although its reply had to wait.

**Fix.** They use the request's own timeout. A request that is refused undecoded has the deadline of its task, and any
`timeout` near the ends of its JSON. A refusal within 10 ms is never late, or one client with an impossible timeout
would raise the box's alert. With several workers, a pipelined request is admitted by the end of all earlier batches.

**Limits.** HTTP/1.1 keeps replies in order, so that request's 503 still waits for the slower reply, and counts as late.
A gRPC message that expires before it is parsed, and a refusal at the limit on connections, are still
judged by the fleet's deadline. An undecoded `_all` request has only its `timeout`.

**Test.** `test_refusal_after_a_short_timeout_counts_as_late` in `tests/box/serving/test_late_requests.py`, and two in `test_engine.py`.
