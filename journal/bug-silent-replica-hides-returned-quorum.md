# Boxes waited for a silent replica while the quorum returned, and the round was lost

**Found by** an independent test of the grace's fixes (a model).

**Symptom.** One replica lost power, and a second restarted near the round's end. None of six boxes got a
receipt in the 8 s that the round waits, in four of four runs. No receipt was lost.

**Cause.** Without a quorum every replica fails, so the client's timeout doubles to 16 s. Probes and reports
went to one replica at a time, so a box spent most of its time on the silent one. An upload also slept for up
to 6 s after each probe, and may need two probes to find a member of the quorum.

**Fix.** Once every replica has failed, a request that stays unanswered continues, and the other replicas get it
too, one every 2.5 s (`_send_hedged`). The first success wins. This covers health probes, and reports while an
upload is suspended. The sleep between probes is at most 2.5 s. The timeout still doubles, for slow links and
slow replicas.

| In virtual time, three replicas | Before | After |
| --- | --- | --- |
| Longest time from the quorum's return to a receipt, third replica silent | 25.5 s | 5.5 s |
| The same, third replica resets connections | 11.3 s | 4.9 s |
| Longest time to a directive for a suspended upload, third replica silent | 18.0 s | 3.5 s |
| An upload's probes in 100 s of outage, one replica silent | 12 | 38 |
| The same, all silent | 5 | 18 |
| Routine reports' requests in 100 s, one replica silent | 15 | 15 |

**Cost.** The extra probes, which end with the upload, 22 s after the round's end. Their effect on a large fleet
was not measured. If all replicas drop packets until the instant of the quorum's return, the delay also depends
on TCP's retransmissions.

**What remains.** Updates [can still miss the round](bug-long-round-trip-misses-returned-quorum.md) with a round trip of 1 s.

**Tests.** `tests/wire/test_quorum_return.py`. With real processes, six of six updates counted in four of four runs.
