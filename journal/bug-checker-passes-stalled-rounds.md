# `mirabel run` passed although no round was decided

**Found by.** An independent test at the system's limits (a model).

**Symptom.** With every replica stopped from outside for 30 s of a run with 4 s rounds, the verdict was `P2 held`. A dense host with gaps of 73 and 52 s passed too.

**Cause.** The rule measured only the first decision after each recorded fault of a coordinator. A run with no such fault was never examined.

**Fix.** It measures every gap between decisions in each period without a fault, from the first poll. A round's wait for uploads counts as a stall,
since that is the failure that the rule exists for. The published `P2 held` of earlier dense runs says nothing about stalls.

**Test.** `test_every_stall_outside_a_fault_is_caught` and `test_a_frozen_fleet_has_not_stalled`. The tests' history builder gave a poll
its version as its round, which hid a skipped round; it now gives the open round.
