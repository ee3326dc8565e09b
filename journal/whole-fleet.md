# The whole fleet: 6,000 real boxes

**The question**, which one machine cannot answer, since 1,000 real boxes fill 32 cores. How few machines hold 6,000? With real agents behind
lossy links, does every round commit within 5 s, also when the leader loses power during the uploads? Is any request late outside a stall of its
server's own core? What breaks first when more boxes surge?

## Method

Boxes and their load share AMD EPYC virtual machines with 8 vCPUs, and each of three replicas has one to itself, with its default gateways. All links
to and between replicas have TLS, a 60 ms round trip and 1% loss. They are tunnels with packets of up to 60 kB, which use the machines' own cores.
No machine was chosen or replaced for its speed, and the speeds differ by a factor of two. The scenario is `stadium_exit`, cut to 585 s: on each machine,
three boxes in ten surge and drift from 30 s to 570 s.

```sh
mirabel init --boxes 6000 --boxes-per-machine 1000 --device metered --frozen --second-record-dir DIR \
    --policy dpp,serving.target_latency_ms=90 ...     # then etcd.election_timeout_ms = 700, over ten round trips
mirabel box CONFIG... 2> boxes.log                    # on each machine, all at once and with no model
python benchmarks/late_requests.py record PART --box-urls urls.txt --first-box N &
```

[`load` and `merge`](../docs/scenarios.md#several-machines) play and check the traffic. In a *power cut*, the leader's machine first loses its links, so that no peer gets a reset.
Within a second it loses its processes and unsynced writes, and it returns after 40 s. A commit's delay runs from the round's end to the closer's `round_decided`, which follows the swap.
Receipts are compared both ways: each is in its manifest, and each listed box logged one.

**A late request's cause.** A process of the highest priority on each core wakes every 5 ms and records its delays, and the kernel's trace of migrations gives each server's core at any time.
A request is *sent late* if its box replied within 150 ms of the send. Otherwise its *own core stalled* if that core's stalls, while the server was assigned to it, cover both the excess and 10 ms.
The monitor sees nothing while it sleeps, so it counts about half of a series of short stalls.

## Results

**In the last run every commit took under 5 s, every receipt was checked and no request was lost. The goal for late requests was missed in all three.**

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Commit | 1624a672, with more generator processes | 6d116ed5 | 66d25619 |
| Machines with boxes | 30 | 40 | 30 |
| vCPU-seconds withheld from them | 8,441 (6.0%) | 8,665 (4.6%) | 12,621 (9.0%) |
| Requests, at up to 558,000/s | 305.5 million | 305.4 million | 305.5 million |
| Median; slowest 1% | 78; 122 ms | 77; 121 ms | 78; 122 ms |
| Refused | 2.8% | 1.2% | 7.2% |
| **Late** | **312,115** | **217,225** | **246,808** |
| ... sent late | 128,106 | 146,382 | 109,805 |
| ... in a stall of the server's own core | 166,444 | 68,611 | 121,276 |
| ... **neither** | **17,565** | **2,232** | [**15,727**](whole-fleet-outside-stalls.csv.xz) |
| ... of those, with no stall of 10 ms on any core | 4 | 410 | 626 |
| **Lost**: no reply 1 s after the deadline | **229** | **7,470** | 0 |
| `unreachable`: never sent, for lack of a connection, or to a restarting server | 0 | 3,740 | 1,770 |
| Commits without a fault, s | 3.1, 1.2, 1.2, 1.5 | 3.8, 1.3, 1.1, 1.3 | 2.8, 3.4, 3.0, 1.7, 2.0, 1.4 |
| Commits after a power cut, 7 and 4.5 s before the end | 2.2, **5.4** | 3.5, 4.7 | 4.3, 4.1 |
| From a commit until 90% serve it; the last box | 3-6 s; 17 s | 2-3 s; 15 s | 6-12 s; 36 s |
| Receipts, all checked | 3,244 | 3,381 | 4,308 |
| P2 to P5 | Held | Held by the checker, but see below | Held |

In every run the checks of P1 and of the load failed, and P1's also by `collapse`. From run 2 on, the generator opens no connection to a box that replies late. So some requests that
run 1 would have sent and lost are `unreachable`. [Where the time goes](where-the-time-goes.md) has the phases.

**Run 3's machines were slower.** A fixed loop took them about 0.26 s, against 0.19 s in run 1, and two lost 30% and 37% of their time. Its 626 requests with no stall have no known cause; 448 were in one second on one machine. In its short early rounds,
six updates got 202 after the round's end and missed the close, and their boxes were told so. Its second round counted 1,018 updates, although the cohort is 300.

**The commit of 5.4 s.** Three of 602 uploads had just begun toward the dead leader, and took up to 5.2 s to move to another replica. The round waited for them. Such an upload now moves within 2 s.

## A starved trainer blocked servers

**Symptom.** In run 2, on one machine of 40 and with nothing withheld, 7 servers stopped for 1.2 s at version 2, and 33 for up to 13 s at version 3. Their supervisors restarted 23,
and 7,470 requests were lost. The servers' CPU time tripled meanwhile. Both versions repeated the stable model's bytes, since only a variant had changed.

**Wrong guesses.** A lock in the box's shared memory (it has none), page migration (the counter did not move), and the new shared panels (only servers map them).

**Cause.** `mirabel rollback 1` every 5 s reproduced it, and the kernel's stacks showed over 120 threads in `mmap_region` and `unlink_file_vma`, 78 of them trainers. All processes of a host mapped one sealed copy
of each model, and every `mmap` and `munmap` of a file queues on that file's lock. A trainer runs at idle priority, so its turn waited for an idle core. The servers behind it
held their own address spaces' locks, and their real-time threads used the idle time, apparently spinning. Requests thus waited on training, which the statistical check of P5 did not show.
It probably also explains [the 443 hung servers of 0.4.0](bug-page-migration-stalls-boxes.md).

**Fix.** Trainers and agents make their own copy of a version, which costs a trainer 2 MB with the reference model. Base weights stay shared, since a server maps them only once.
A second copy that all trainers share would have kept the queue among them, and in front of an agent that recovers a starved trainer's step.

| 2,400 boxes on the same 16 machines, 44 versions in 220 s | Servers restarted as hung | Machines with one | Lost | Not sent for lack of a connection | Late | Withheld |
| --- | --- | --- | --- | --- | --- | --- |
| 6d116ed5 | 664 | 9 | 953,992 | 1,054,992 | 387,015 | 5.8% |
| With the fix, and two other commits | 0 | 0 | 137 | 6,669 | 630,033 | 6.6% |

In the second run, one machine had 54% of its time withheld, and 98% of these requests. In the first, `merge` reported `accepted_update_dropped` for 11 updates that got 202 around the first rollback. That rule assumes that a round ends with
1.5 s of notice, which a command does not give. None of them had a receipt.

## Why requests are late

Run 3 had the same pattern, from 11 late per million with under 1% withheld to 14,226 with over 40%.
Each row sums the 5 s intervals of a machine's surge in which the hypervisor withheld that share of its time. Run 2's first two rows include the hang's late requests.

| Withheld | Run 1, 200 boxes: intervals | Refused | Late, per million | Run 2, 150 boxes: intervals | Refused | Late, per million |
| --- | --- | --- | --- | --- | --- | --- |
| Under 1% | 1,381 | 0.18% | 78 | 2,022 | 0.18% | 26 |
| 1-5% | 954 | 0.18% | 107 | 1,271 | 0.18% | 89 |
| 5-10% | 293 | 0.24% | 94 | 378 | 0.24% | 72 |
| 10-20% | 296 | 0.97% | 365 | 336 | 0.72% | 274 |
| 20-40% | 246 | 16% | 3,754 | 265 | 7.4% | 1,349 |
| Over 40% | 70 | 61% | 29,529 | 48 | 50% | 51,678 |

**Nine in ten come from the tenth of the time in which over 20% was withheld.** Servers and generators need 42% of a quiet machine with 200 boxes, and more of a contended one. They then fill what is left, and servers
queue for a core. Refusing helps little, since reading a request is most of its cost. Two thirds of the replies that a box sent late were refusals. Run 2 had a newer request path and generator, so the columns do not compare sizes alone.

**Quiet machines stall too.** On at least seven, all eight vCPUs nearly stopped for about 100 ms every 120 s, with no time counted as withheld. That made up to 1,000 requests late each time.
Each machine had its own phase, which a new fleet on it kept, so the product is not the cause. I first blamed the kernel's server for starved normal tasks, whose 50 ms matched each machine's longest stall;
that stall was the monitor's own allocation of its trace buffer, before the traffic.

**Rejected: a larger margin, or a lower target.** Every fourth box of each machine had one setting, for 240 s on run 1's machines, with 9.4% withheld. Each row has 27 million requests of surging boxes.

| `target_latency_ms`, `safety_margin_ms` | Late | Refused | Server's µs a request |
| --- | --- | --- | --- |
| 90, 20 | 72,298 | 3.2% | 122 |
| 90, 50 | 70,719 | 3.5% | 127 |
| 60, 20 | 58,132 | 3.2% | 136 |
| 60, 50 | 57,635 | 3.3% | 136 |

A margin cannot help a refusal that waits for a core. The lower target's gain is overstated, since its neighbours paid for its CPU time too. That run had 299,193 late and 1,097 lost in all, and its three rounds committed within 2.7 s.

**Rejected: choosing machines.** A probe of 10 s found 20-40% withheld on five machines. Two of them then lost 18-19% over the run, and the three others 2-4%, while one that had passed lost 17%.

**What stands in the way** is cores that nobody else uses. A bus has them, and these machines do not.

## Past the limit

On run 1's machines, ever more boxes surged, for 35 s each. The shares of CPU time are means of all 30 machines, of which 3 to 9% was withheld.

| Surging | Offered/s | On time/s | Late | Servers | Generators | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| 30% | 556,000 | 536,000 | 7,104 | 34% | 12% | 31% |
| 40% | 701,000 | 685,000 | 18,662 | 40% | 14% | 26% |
| 50% | 846,000 | 824,000 | 44,230 | 44% | 15% | 23% |
| 60% | 991,000 | 976,000 | 17,322 | 49% | 17% | 18% |
| 80% | 1,281,000 | 1,230,000 | 55,954 | 57% | 21% | 6% |

**Rounds break before serving does.** In the last step the agents, which run below the servers, starved on the fullest machines. The round waited for their announced updates and **committed after 15.4 s**, with 598; 11 more missed it.
The two earlier rounds took 4.0 and 1.5 s. One request was lost, P2 to P4 held, and within 2 s of the overload's end the boxes answered 98.6% on time again. The replicas stayed mostly idle throughout.

## `stadium_exit` in full, with 1,000 boxes

One run of 66d25619 took the whole 960 s, on five of these machines with 200 boxes each and replicas with 4 vCPUs. The links were the same, and trainers were paused at random, as by `--pause-trainers`.
The hypervisor withheld 3,350 vCPU-seconds (8.7%) from the boxes, and 43% from the leader.

- **P1 was broken.** Of 71.5 million requests, 51,479 were late: 20,955 sent late, 27,088 in a stall of the server's own core, and 3,436 neither. None was lost, 402 were `unreachable` and 4.0% were refused. One machine had 83% of the late ones.
- P2 to P5 held, and all 3,870 receipts were checked. Of P5's three comparisons, only the one near capacity was conclusive. The drifted task's error fell from 80% to 14%.
- Eight rounds committed within 4.6 s, and **two after 7.2 and 8.5 s**. Those waited 2.1 and 4.2 s for uploads, and the starved leader then needed over 4 s to close.
- **Round 9 invited only about 11 of the 300 drifted boxes**, for no known reason. After round 10, 39 of them reported 15,883 labels as dropped for the limit of their logs.

## Other findings

- **`merge` took a 202 for a receipt**, as it had been in 0.4.0. It now reads the verdict that a box logs, and checks a 202 by its own rule.
- **The rehearsal** had 1,238 boxes on six machines, 150 to 250 on each. Two lost 31% and 47% of their time, so 1.3 million of 20.6 million requests were late, and their agents delayed the commit after a power cut to 14.0 s.
  The generator there fell 9 s behind, so `load` now starts twice the processes. With nothing withheld, 250 boxes left about 40% idle: 24 dedicated machines should hold the fleet.
- **One drift took several variants.** In round 5 of runs 1 and 2, 15 and 14 of the drifted boxes forked from their variant into three and two more. The 4,200 other boxes raised 230 false alarms in run 1, which founded nothing.
- **A cold start** downloads 12 GB, and 99% of the boxes served after 17 and 22 s. Hundreds repeated their first request, and one download in run 1 took 44 s for no known reason.

## Release 0.3.0

One run of d4db94e, on 48 machines. [The run](#the-run) has the method and the figures.

| Goal | Result |
| --- | --- |
| All start within a minute, and the replicas stay ready | All were ready in 26 s, and no box logged a replica that was not ready. But etcd changed its leader twice, and 2,068 boxes had to repeat their first read. No download failed, where 4,444 had with 0.2.0 |
| No promise is broken | **P1 was:** 174,226 late requests, against 5,975 with 0.2.0 on other machines. P3 and P4 held. P5 was not exercised. For P2, see below |
| No rebooted box refuses for lack of a coordinator | Met |
| Every round with a majority commits within 5 s | **Missed in all six:** 5.6-20.7 s. Release 0.2.0 had 1.6 and 3.7 s to its manifest, and 10.3 s with two replicas |

### What went wrong in the product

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

### What went wrong in the run

The schedule of faults slipped. The power cut came 93 s before a round's end instead of 25 s, so it interrupted
no upload. The third replica was started 143 s after the traffic ended, and the checker waits 60 s for it. `merge`
therefore reports P2 as broken, by `not_recovered` alone. That replica was ready 10 s after its start, on the
others' version. The boxes' logs were copied before round 6 ended, so about 3,400 of its receipts are unchecked.

### Late requests

[Every one is listed](whole-fleet-late-requests.csv.xz), by `benchmarks/late_requests.py`. The machines were
34-52% busy, and the hypervisor withheld 35-1,469 s from each in 540 s. The worst machine had 123,110 of
the late requests, and six had none. The generator sent 42,205 after their deadline, so the check of the load failed too.

The rule for `host_stall` was generous: any one vCPU of the machine stalled for as long as the request was late,
and for at least 10 ms. It does not show that the request's process was on that vCPU. In 165,057 requests
the stall was 50 ms or more. Of the 217 unexplained, 204 came within a second after such a stall.

### The rehearsal

1,000 boxes on eight machines were ready in 8 s. Of 54.8 million requests 4,229 were late, 4,218 of them in a stall. The first
round committed after 5.3 s, and the six others after 2.8-3.1 s.

### Against Flower

The goal was 2.5 times Flower's speed with TLS. In three alternating rounds on 10 Xeon vCPUs, Flower took 10.8, 9.8 and 10.2 s,
0.2.0 took 5.5, 5.0 and 5.3 s, and the workers took 6.7, 5.4 and 5.5 s, for 1.6 times the CPU time of 0.2.0 and three times
its memory. So they gain nothing on three cores a replica. One round on 12 vCPUs took 5.0 s against Flower's 10.9.

### 12,000 emulated boxes

`full_fleet --boxes 12000 --tls --compressed --workers 4`, with 12 Xeon vCPUs for two replicas and 8 for the generator,
counted 9,208 and committed after 72 s; the goal was all, in 5 s. The busier replica's own process used 185 s of CPU time in
about 200 s. Every report, and the verification and summing of every update, still pass through it. That is the next bottleneck.

### The soak

It ran on 8e34b1b, with two workers set in the fleet's plan, since the variable did not exist yet. The boxes were flat.
A replica's descriptors rose in steps, from 574 to about 900, and its memory with them. We suspect the pools of connections
between the workers, the replica and its peers: a burst enlarges them, and aiohttp reuses the oldest connection first, so that
none stays idle long enough to expire. The largest burst would then bound them. That is not confirmed.

### The run

One run, of a release before [gateways](../docs/gateways.md) and cohorts. Each of 48 AMD EPYC machines with 8 vCPUs ran 125 metered boxes and their load, and each replica had such a machine
to itself. All links, also those between replicas, had TLS, a 60 ms round trip and 1% loss. They were tunnels with packets of
up to 60 kB. The scenario was `stadium_exit`, cut to 585 s, with one `surge` and one `drift` of the same name for 38 boxes of each machine from 30 s.

```sh
mirabel init --boxes 6000 --boxes-per-machine 125 --device metered --frozen --second-record-dir DIR \
    --policy dpp,serving.target_latency_ms=90 ...
mirabel box CONFIG...    # 125 files on each machine
```

[`load` and `merge`](../docs/scenarios.md#several-machines) play and check the traffic.

| | Result |
| --- | --- |
| All boxes start within 1 s, with no model | All serve after 26 s |
| Requests | 315 million, up to 564,000/s; 1.6% refused, **174,226 late**, none lost by a running box |
| Error of the drifted task, by version | 66, 41, 26, 19, 17, 16% |
| 500 boxes are killed and started while no replica runs | All answer within 5 s of their start |
| After the traffic, their machines and the replicas lose power | All 500 have the last version loaded 3 s after their start |
| A replica is replaced by an empty machine | Ready 13 s after it first listens |
| A replica's peak memory, with its child processes and etcd | 2.2 GB |

| Round | Event | Updates counted | Commit after the round's end |
| --- | --- | --- | --- |
| 1 | Shortened by the drift; quiet boxes uploaded too, [which they no longer do](whole-fleet.md) | 5,143 | 20.7 s |
| 2 | Shortened; only drifted boxes upload | 1,548 | 5.6 s |
| 3 | The leader loses power during the uploads | 5,996 | 13.3 s |
| 4 | Its replacement joins | 5,999 | 9.7 s |
| 5 | | 5,999 | 10.9 s |
| 6 | Before the uploads all replicas lose power, and two return after 10 s | 5,999 | 5.7 s |

In rounds 2 to 5, every update that a box sent was counted. Within 12 s of each of the first five commits, every box had it.
**About 3,400 receipts of round 6 were not checked**, since the boxes' logs were copied before it ended. `merge` reported
P2 as broken, by `not_recovered` alone: the third replica was started 143 s after the traffic, and the checker waits 60 s.
P5 was not exercised.

The script of that time listed [every late request](whole-fleet-late-requests.csv.xz). One machine had 71% of them.

| Cause | Late requests |
| --- | --- |
| Any vCPU of the machine, not necessarily the server's, was stalled for at least as long as the request was late | 164,007 |
| Otherwise, the generator sent it that much too late | 10,002 |
| Neither | 217 |

### The emulated runs of that time

Commands are `python -m benchmarks.rounds.NAME`. Real replicas share one machine and one disk, and a generator on other
cores runs the boxes' own client over loopback. Each round's manifest is checked against the receipts, and its model against
the expected sum. Updates are 2 MB unless compressed.

`versus_flower --rounds 3` alternates rounds of 1,000 boxes, with 10 Xeon vCPUs for the servers and 6 for the clients.

| System | A round: median (worst) | Against Flower | Memory of all servers |
| --- | --- | --- | --- |
| Flower 1.42.0 `start_server`, no TLS, nothing durable | 10.2 s (10.8) | | 11.3 GB |
| Mirabel, fsynced on two replicas of three | 4.5 s (5.5) | 2.3x | 2.8 GB |
| The same with TLS | 5.5 s (6.7) | 1.9x | 3.2 GB |

Each of these is one run.

| Command | Replicas' vCPUs | Counted | Time |
| --- | --- | --- | --- |
| `flood --boxes 6000 --tls`: all at once | 20 EPYC | All | 24.5 s, which is 2.6 times the `roofline`, here the disk's |
| `power_cut --workers 2`: all replicas are down for 10 s during the uploads | 4 EPYC | All; **4,977** on a slower machine | Commit 19 s late; 32 s |
| `history`: a start with 90 days of manifests (3.0 GB) | 8 EPYC | | 0.74 s |

When the leader dies while 1,000 real boxes at peak traffic upload 2 MB each, [on the replicas' own machine](../docs/performance.md#many-boxes-on-one-machine),
0.3.0 counted all 1,000 updates in three runs, after 10-17 s. **In one run of a later release, on a saturated host, that round counted none.** With the directories in memory, two such rounds counted 996 and 1,000.
[Publishing](../docs/publishing.md) has the times of `publish`.

## An hour with 200 boxes

```sh
MIRABEL_WORKER_COUNT=2 python benchmarks/resource_growth.py --boxes 200 --rounds 228 --period-s 20 \
    --drift-interval 12 --tls --second-record &
python benchmarks/faulty_clients.py results/growth/cluster --seconds 4400  # once the fleet is ready
```

One run of 76 minutes on 8 EPYC vCPUs created 48 variants. Beside it, 132,000 connections sent bad requests or vanished.
P1 to P5 held, and none of 35 million requests was late. Each cell is a median.

| Rounds | 1-30 | 31-60 | 61-90 | 91-120 | 121-150 | 151-180 | 181-200 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Box: memory (PSS), MB | 54 | 60 | 63 | 63 | 65 | 66 | 67 |
| Box: descriptors | 91 | 91 | 92 | 92 | 91 | 88 | 87 |
| Replica: memory (PSS), MB | 261 | 288 | 278 | 301 | 313 | 324 | 306 |
| Replica: descriptors | 630 | 675 | 686 | 678 | 655 | 628 | 626 |

Descriptors level off, and a replica's memory stays near 310 MB. **A box's memory was still rising.** Its server remembers a million
request ids, which take 13 MiB and 14 hours to fill at 20 a second. With nine boxes and rounds of 2 s, a box stayed at 71 to 73 MB
from round 400 to round 660.

**The surges saturated these eight cores.** Only 200 of the 228 rounds were decided, and the slowest commit took 62 s.
In two paired runs of 14 rounds, 937 and 1,521 updates counted, against 1,758 and 2,314 with 0.3.0.
In the second pair the boxes' servers took 20% more CPU time than those of 0.3.0.
