# The margin for recurring waits refused urgent requests on a quiet box

**Found by** an independent test of admission (a model), before a release.

**Symptom.** With a latency target, and a tenth of the core taken for 8 to 16 ms at a time, a box at 7 and 36% of its peak answered 89 and 83% of its 60 ms hazards. Without that margin it answered 98 and 100%.

**Cause.** The [wider margin](spare-time.md) made a hazard due after 31 ms. The box reads its sockets every 36 ms, and the smallest full batch and one more row take 34 ms.

**Fix.** A request with a shorter timeout keeps the narrow margin. The same loads got 96 and 100%. Reading more often was tried first, and left the busier box at 84%.

**Test.** `test_wider_margin_refuses_no_more_urgent_requests`.
