# A crash of three coordinators stalled a box on the same machine

**Found by.** `test_promises_hold_under_chaos[1]`, once in about 70 runs.

**Symptom.** Three requests to an overloaded box expired after up to 154 ms. The box had measured a stall of 22 ms, against its margin of 20 ms.

**Cause.** Not isolated. The stall ended 36 ms after the runner killed all three coordinators, so their exits probably held the core or a lock.
In later runs, a probe at a higher real-time priority saw stalls of up to 13 ms on those cores, and the hypervisor withheld 6.5% of their time.

**Open.** This is a host's first stall, against which a box has no protection. Separate cores for the coordinators were not tried.

**Test.** `test_surging_box_is_on_time_through_one_stall_of_60_ms`, which is expected to fail.
