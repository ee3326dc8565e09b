# The whole fleet: 6,000 real boxes

One run of d4db94e. [Fleet performance](../docs/fleet-performance.md) has the method and the figures.

| Goal | Result |
| --- | --- |
| All start within a minute, and the replicas stay ready | All were ready in 26 s, and no box logged a replica that was not ready. But etcd changed its leader twice, and 2,068 boxes had to repeat their first read. No download failed, where 4,444 had with 0.2.0 |
| No promise is broken | **P1 was:** 174,226 late requests, against 5,975 with 0.2.0 on other machines. P3 and P4 held. P5 was not exercised. For P2, see below |
| No rebooted box refuses for lack of a coordinator | Met |
| Every round with a majority commits within 5 s | **Missed in all six:** 5.6-20.7 s. Release 0.2.0 had 1.6 and 3.7 s to its manifest, and 10.3 s with two replicas |

## What went wrong in the product

**Round 1.** An alarm shortened it to 12 s. A quiet box skips a short round, but it measured a round from
the end of the previous one, and had seen none. So 4,200 quiet boxes uploaded at once, the grace ran for
most of its 20 s, and only 982 updates reached the variant. The rehearsal with 1,000 boxes had shown the
484 needless uploads, and we overlooked them. A box now bounds the start by the period. The run was not repeated.

**The other closes.** With 1,000 boxes on the same network a close took 2.7 s: 0.2 to read the head, 0.7 to fence
and seal, 1.2 to sum and gate, 0.3 to store and 0.3 to swap. With 6,000 the closer's own process was at or
near a full core for 5-10 s in rounds 3 and 4, as was a peer's in round 5, while the hypervisor withheld one to two vCPUs from
that machine. In round 3 etcd also lost its leader for 4 s. We did not profile these closes. The suspects are:

- The boxes poll within 5 s of the end, and again until the commit, in the process that is closing.
- Each variant update's summary has a sketch of 4 kB, so a fence's reply has about 5 MB.
- After a crash, the updates that the dead replica had summed are read and decoded again.

**The start.** The election timeout was the default of 500 ms, under the ten round trips that the manual asks for,
and etcd shared each replica's link with 4 GB of downloads.

## What went wrong in the run

The schedule of faults slipped. The power cut came 93 s before a round's end instead of 25 s, so it interrupted
no upload. The third replica was started 143 s after the traffic ended, and the checker waits 60 s for it. `merge`
therefore reports P2 as broken, by `not_recovered` alone. That replica was ready 10 s after its start, on the
others' version. The boxes' logs were copied before round 6 ended, so about 3,400 of its receipts are unchecked.

## Late requests

[Every one is listed](whole-fleet-late-requests.csv.xz), by `benchmarks/late_requests.py`. The machines were
34-52% busy, and the hypervisor withheld 35-1,469 s from each in 540 s. The worst machine had 123,110 of
the late requests, and six had none. The generator sent 42,205 after their deadline, so the check of the load failed too.

The rule for `host_stall` is generous: any one vCPU of the machine stalled for as long as the request was late,
and for at least 10 ms. It does not show that the request's process was on that vCPU. In 165,057 requests
the stall was 50 ms or more. Of the 217 unexplained, 204 came within a second after such a stall.

## The rehearsal

1,000 boxes on eight machines were ready in 8 s. Of 54.8 million requests 4,229 were late, 4,218 of them in a stall. The first
round committed after 5.3 s, and the six others after 2.8-3.1 s.

## Against Flower

The goal was 2.5 times Flower's speed with TLS. In three alternating rounds on 10 Xeon vCPUs, Flower took 10.8, 9.8 and 10.2 s,
0.2.0 took 5.5, 5.0 and 5.3 s, and the workers took 6.7, 5.4 and 5.5 s, for 1.6 times the CPU time of 0.2.0 and three times
its memory. So they gain nothing on three cores a replica. One round on 12 vCPUs took 5.0 s against Flower's 10.9.

## 12,000 emulated boxes

`full_fleet --boxes 12000 --tls --compressed --workers 4`, with 12 Xeon vCPUs for two replicas and 8 for the generator,
counted 9,208 and committed after 72 s; the goal was all, in 5 s. The busier replica's own process used 185 s of CPU time in
about 200 s. Every report, and the verification and summing of every update, still pass through it. That is the next bottleneck.

## The soak

It ran on 8e34b1b, with two workers set in the fleet's plan, since the variable did not exist yet. The boxes were flat.
A replica's descriptors rose in steps, from 574 to about 900, and its memory with them. We suspect the pools of connections
between the workers, the replica and its peers: a burst enlarges them, and aiohttp reuses the oldest connection first, so that
none stays idle long enough to expire. The largest burst would then bound them. That is not confirmed.
