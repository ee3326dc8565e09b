# A pipelined connection got version n after version n + 1

**Found by.** Two independent tests, of the box's clients and of their histories (models).

**Symptom.** With one camera on a variant and the others on the stable model, `model_version` fell within one
connection's byte stream at up to half of the swaps. No fault was needed.

**Cause.** The plan may run a later request first: `separate_routes` does so for the stable model, and
`repair` after a stall. That answer then waits in its connection behind the earlier request. The swap looked
only for bytes that the kernel had not taken, so the earlier request ran on the new version and was sent
first. A pipelined metadata reply had the same fault.

**Fix.** A connection records each complete reply that names a version and cannot be sent yet, and the swap
waits until there is none. That holds for any order of the plan. Waiting alone is not enough: a pipeline that
always holds such a reply would prevent the swap for ever. So after 2 s the box refuses new requests with
`no_model` until the pipelines have drained. No admitted request is dropped.

**Cost.** A swap can come one batch later. In the rare second case, requests are refused for at most one
deadline.

**Test.** `tests/box/serving/test_swaps.py`, the first four tests.
