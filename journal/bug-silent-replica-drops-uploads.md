# A replica that died silently lost its boxes' updates

**Found by:** independent stress test of the coordinators (a model).

**How it showed:** SIGSTOP of one replica 5 s before the end of a flood's round: the round committed
0.3 s after its end, and 60 to 77 of 200 boxes got `round_closed`. A hung worker did the same to
fewer boxes.

**Cause:** The closer waited 3 s from the replica's last heartbeat. A box notices the silence only
during its own next request, and until then it is in flight on no other replica.

**Fix:** Each replica records when it last saw a replica stop taking uploads, one of its workers
fail, or itself pause, and sends that age in its heartbeats (`failovers.py`). The closer holds the
round until 8 s after the boxes' next report, and in such a round waits for every upload in flight,
since it may be a second transfer (`grace.py`). A worker that owes a ping counts as having uploads.
Holding every such round to the limit was rejected: it costs 20 s where 8 s are needed.

**Cost:** A round that ends within a report interval and 8 s of a failure, a clean restart included,
commits up to 8 s later. In a round with a failure, one stalled upload holds the round to the limit
of the grace. Workers are pinged ten times a second. Heartbeats have three more optional fields.

**Test:**
`tests/coordinator/test_round_timer.py::test_the_round_waits_for_the_boxes_of_a_silent_replica`.
