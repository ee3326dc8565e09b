# P5 "held" in a run in which a trainer hung servers

**Found by.** An audit by reading (a model).

**Symptom.** Trainers blocked servers for 13 s and 7,470 requests were lost. P1 failed, and P5 was reported as held.

**Cause.** The check compares seconds of one box with its own trainer busy and idle. A trainer that blocks another box's server shifts neither.

**Fix.** P5 is `untested` in any run with a late, lost or unreachable request that no fault exempts. The history cannot say which process caused a miss,
so the rule does not call P5 broken either.

**Test.** `test_a_miss_with_no_known_cause_leaves_the_promise_untested`.
