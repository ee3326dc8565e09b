# A lower priority was refused although the CPU had time for it

**Found by** an independent test of admission (a model), before a release.

**Symptom.** Beside a load that it answered almost in full, a native box answered 37% of a light task with priority 5. In virtual time, that task got 58% beside a load of 90%, and 11% beside 95%.

**Cause.** Nothing queued below a priority that needs 90% of the device. That is the capacity of a device with much overhead, but a CPU has up to a tenth left.

**Fix.** With little overhead, [that rule](one-admission-rule.md) applies only above a utilization of 1. The task gets 100% and 80% in virtual time, and the higher priority loses nothing.

**Test.** `test_light_task_gets_the_time_that_a_higher_priority_leaves`.
