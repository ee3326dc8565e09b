# A crash of three coordinators stalled a box on the same machine

**Found by.** `test_promises_hold_under_chaos[1]`, once in about 70 runs.

**Symptom.** Three requests to an overloaded box expired after up to 154 ms. The box had measured a stall of 22 ms, against its margin of 20 ms.
The stall ended 36 ms after the runner killed all three coordinators.

**Measurement.** Probes at the server's real-time priority woke every 2 ms. In the 150 ms after each of 33 kills of three real coordinators
and their etcd members, none was over 2.3 ms late, on their cores or on another. At other times in that run, one was 14.5 ms late.

Then six processes, each with 40 MB of its own and forked from the probes' parent, were killed 657 times.
The table counts the kills with a stall of over 5 ms.

| The probe's cores | In the 100 ms before | In the 100 ms after | Longest after | Longest at any time |
| --- | --- | --- | --- | --- |
| Both cores of the killed processes | 12 | 31 | 66 ms | 66 ms |
| One of those | 12 | 24 | 21 ms | 28 ms |
| Another | 10 | 17 | 16 ms | 35 ms |

With 400 MB a process, 23 kills caused no stall over 3.4 ms.

**Cause.** Probably the hypervisor, which withheld 5% of these cores' time. Of 173 stalls that were classified, 13 were spent in the run queue
and 6 while touching memory, where none slept on a lock. The rest were late wake-ups with no such wait.

**Open.** Kills make stalls about twice as frequent, also on other cores, and those stall for over 20 ms without a kill. So the
coordinators were not moved. This is a host's first stall, against which a box has no protection.

**Test.** `test_surging_box_is_on_time_through_one_stall_of_60_ms`, which is expected to fail.
