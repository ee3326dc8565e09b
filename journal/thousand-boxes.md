# 1,000 boxes on 32 cores

**Problem.** 0.4.0 leaves almost no idle CPU time in a surge of 1,000 real boxes, and collapses when the hypervisor withholds some.
[The manual](../docs/performance.md#1000-boxes) has the command. This entry has every series, the latest first.

## 0.8.0 and 0.5.0

[The manual](../docs/performance.md#1000-boxes) has the series of 85e2937a, which precedes the space reserve and the gate's new tolerance. Server and agent took 87, 88 and 90% of 0.5.0's time for an answer, against 86 to 92% in 0.7.0.
The whole runs took 3,242, 3,271 and 3,163 s of CPU time, against 3,757, 3,406 and 3,369; 0.5.0's first was also the first on its virtual machine. The six late requests of the second run had no stall of a core, and came in the seconds of two commits.
In the first run, one round committed 5.2 s late without 80 uploads. The third round of the second run counted 123 of 350 drifted boxes, with under 1% withheld in the surge.

In an earlier series, the host happened to withhold more from the new build:

| | 3241040b | 0.5.0 |
| --- | --- | --- |
| Withheld in the surge, % | 6.1; 10.8; 1.8 | 1.5; 0.1; 1.3 |
| Bad answers, % | 40.2; **55.3**; 33.3 | 47.1; 35.8; 45.5 |
| Refused, % | 5.8; **21.7**; 2.8 | 3.6; 2.8; 2.8 |
| Late; none was lost | 226; 909; 6 | 540; 0; 0 |
| Updates counted | 858; 336; 1,440 | 701; 1,436; 831 |
| Server and agent, µs an answer | 186; 232; 173 | 191; 169; 195 |

The new builds had late requests in five of these six runs, and 0.5.0 in two. The withheld time differs too much to tell whether the fixes caused that.

## c1ab1cc3 and 0.5.0

| | 0.7.0 | 0.5.0 |
| --- | --- | --- |
| Bad answers, % | 33.8; 33.5; 31.8 | 46.8; 45.5; 36.3 |
| Refused, % | 2.8; 2.8; 2.8 | 3.0; 2.8; 2.8 |
| Late | 0; **3**, in a stall of a core; 0 | 0; 0; 0 |
| Lost | 0; 0; 0 | 0; 0; 0 |
| Updates counted in five rounds | 1,426; 1,427; 1,444 | 583; 794; 1,432 |
| Server's µs per answer in the surge | 150; 142; 129 | 151; 151; 137 |
| Agent's | 30; 27; 24 | 45; 43; 40 |
| Idle CPU in the surge, % | 7.6; 13.0; 19.0 | 4.6; 5.5; 11.4 |
| Withheld by the hypervisor in the surge, % | 2.3; 0.1; 0.0 | 1.3; 1.1; 0.0 |

**The goals were 60% of 0.5.0's server and agent time, and a third of the machine idle. They are missed:** the three pairs gave 92, 87 and 86%, and 8 to 19% idle.
The whole runs took 3,236, 3,259 and 2,991 s of CPU time, against 3,782, 3,442 and 3,245; 0.5.0's first was also the first on its virtual machine. What stands in the way is [the server](answer-cost.md#what-stands-in-the-way).

Most of the gain in bad answers is that trainers no longer starve: two of 0.5.0's runs had rounds with over 250 `trainer_late`. In the calmest pair it is 4.5 points.
The second drift's first round still counted 45 to 53 of its 150 updates in the stable model, for no known reason. The first drift's counted 0 to 4 there, against 106 to 119 of 200.

Earlier single runs of d7967e82, with seed 11: 38.8 and 34.4% bad answers and none late, against 46.7% for 0.5.0. With faults and `--stall 0.1`, and nothing else withheld, 5.3% were refused and **0.058% late**, where the goal is 0.01%.

**The host's share and the product's.** With faults (c27f13ec), the run with 0.1% withheld had none late. In the two with 5 and 7%, 83% and 38% of the late requests overlapped a stall of a core that covers their excess.
With `--stall 0.1` and 0.8% withheld, 4,691 of 5,011 did not: those queued behind other servers on a machine that was 7% idle, which is the product's cost. Even the calmest run's first four early rounds counted only 71 to 95% of the drifted boxes; most others reported `no_compute`.

## 66d25619, 0.4.0 and 0.1.0

The manual of 0.6.0 had this for `uneven_surges`.

| | 0.5.0 | 0.4.0 | 0.1.0 |
| --- | --- | --- | --- |
| Bad answers, % | 42.5; 44.4; 38.8 | 69.9; 55.5; 48.9 | 45.1; 46.1; 45.5 |
| Refused, % | 2.8; 2.8; 2.8 | 19.2; 18.1; 6.5 | 3.6; 3.7; 3.7 |
| Late | 0; 0; 0 | 590,644; 19,868; 17,697 | 7; 58; 77, all sent late |
| Lost | 0; 0; 0 | 1,805,721; 0; 0 | 0; 0; 0 |
| Commits | 5; 5; 5 | 1; 3; 2 | 1; 1; 1 |
| Server's µs per answer in the surge | 143; 159; 140 | 352; 264; 203 | 157; 180; 170 |
| Idle CPU in the surge, % | 7.7; 3.5; 9.9 | 3.9; 3.1; 2.7 | 16.1; 6.8; 9.7 |
| Withheld by the hypervisor, % | 0.8; 1.3; 0.1 | 2.3; 0.4; 0.4 | 0.1; 0.6; 0.6 |

**The surge nearly fills the machine, so trainers can starve:** in 0.5.0's second run, the last two
rounds counted only 5 and 1 updates. Twice that rate is [beyond its
peak](thousand-boxes.md#beyond-the-peak). `stadium_exit` has run with 1,000 boxes only [on
five machines](../docs/fleet-performance.md#6000-real-boxes).

In three later pairs of runs, 0.6.0 had 46.5, 37.4 and 37.2% bad answers, and 0.5.0 had 44.8, 37.8 and
36.2%, for the same CPU time. None was late or lost, except for **2,861 late** in 0.6.0's first run, which
had 2.3% withheld. [The journal](cost-of-0.6.0.md) has each process's share.

**A host that withholds more makes it collapse.** Shortly before 0.5.0, a run with 26% withheld lost 1.6
million requests. An independent test of 0.5.0 added a flood and a crash to two uneven surges. Its three
runs had 6.5 to 9.9% withheld, and of 23 million requests 231,429, 93,559 and 14,086 were late, 7,498,
482 and none were lost, and 38, 21 and 20% were refused. One round committed 80 s late. In its run of
another workload, with 0.3% withheld, 69 of 36 million were late, and two floods committed 35 and 10 s late.

0.4.0's first run was also the first on its virtual machine. Each release brings its own generator.

- **The gain over 0.1.0 is small:** 1.7 to 6.7 points of bad answers. The run lasts 110 s, so most of its drifted answers precede the second commit.
- The server takes 82 to 91% of 0.1.0's time, but agents take 40 to 50 µs an answer against 12 to 15, since every box installs five versions and not one. So the machine is less idle than with 0.1.0.
- Commits came 0.5 to 3.4 s after their rounds' ends. The first two rounds counted 184 to 200 of the 200 boxes of the first drift.
- `upload_flood` counted 1,000 updates in each of four rounds, within 1.2 to 2.8 s. Its six late requests came in second 30, with no stall of a core and no lag of the generator.
- `make demo` failed twice on 32 vCPUs, with 282,575 and 197,082 late requests, mostly sent late. In the second run the hypervisor withheld up to half of the CPU time; in the first that was not measured.

1e345d41 preceded the generator's fix and the earlier shedding. These are its single runs, with seed 11:

| Scenario | Withheld | Result |
| --- | --- | --- |
| `uneven_surges`, the machine's first run | 26% | A collapse: 10,090 of 105,298 requests/s on time, 2.9 million late and 1.6 million lost |
| `peak_rate` | 8% | 98 of 201,469/s on time, and 18.8 million lost. The generator took 73% of the machine |
| `upload_flood` | 0.02% | P1 to P5 held for 45.3 million requests. Four rounds each counted 1,000, within 1.6 to 2.8 s |
| `stale_reports` | 0.02% | P1 to P5 held for 53.9 million. One commit of seven took 6.6 s, in a round in which one box had no compute |

8899f03d ran `surge_and_flood` (9.45 million requests) alternately with 0.4.0. At 201,000/s it answered 117,000/s, with 0.6% late, and failed the checks of P5 and of the load.

| | Late | vCPU-seconds withheld | Server's µs | Idle | Updates counted in each round |
| --- | --- | --- | --- | --- | --- |
| 8899f03d | 85; 0; 0 | 48; 18; 12 | 166; 168; 161 | 9; 9; 14% | 235, 19; 300, 24, 700; 300, 147 |
| 0.4.0 | 2,979; 3,454; 258 | 68; 34; 18 | 219 to 229 | 3 to 4% | None; 73; 1, 1 |

## Beyond the peak

**The target was 95% of the peak's goodput at 1.5 times the load, with under 0.3% late and none lost. It is missed.** 1,000 real boxes ran on 32 EPYC vCPUs without AVX-512,
as `dense_host.py --scenario benchmarks/serving/host_overload.toml --pause-trainers`, in this order. 29ba8857 has [bounded connections](load-generator.md#the-generator-sustained-a-collapse), the cheaper refusal and the warm-up.

| Commit | vCPU-seconds withheld | On time/s of 201,000 | Of 302,000 | Late there | Lost, of 14.3 million | Recovery |
| --- | --- | --- | --- | --- | --- | --- |
| 29ba8857, first in its virtual machine | 172 | 15,000 | 231 | 39% | 2.6 million | 8 s |
| 1e345d41 | 14 | 103,000 | 607 | 1.3% | 9.9 million | None in 20 s |
| 29ba8857 | 1 | 142,000 | 70,000 | 1.4% | 1,117 | 1 s |
| 1e345d41 | 1 | 174,000 | 2,700 | 7.9% | 8.1 million | Over 14 s |
| 29ba8857 | 1 | 162,000 | 89,000 | 1.0% | 618 | Under 1 s |
| 1e345d41 | 2 | 162,000 | 391 | 1.6% | 9.2 million | Over 14 s |

The goodput at 201,000 did not improve. **What stands in the way:** each offered request takes the generator 36 µs, and a refusal takes a server about 37 (derived), of the 99 that 30 cores have at 302,000/s.
An answer takes about 110, so under a third can be answered. Where the hypervisor or first page faults take a quarter, even refusing everything does not fit, and requests are late or lost until that ends.

### 0.7.0 beside 0.5.0

The same scenario ran with `--generator-cores 10` and seed 23, three times for each build, alternating. The fleet then has 22 cores, so 302,000/s is about twice its peak.
The generator's cores were 94% busy, which confounds the late requests. Under 1% of the CPU time was withheld, apart from one interval with 3.2%.

| Build | Peak on time/s | On time/s of 302,000 | Late, of the whole run | Lost |
| --- | --- | --- | --- | --- |
| ae872d0e | 116,000 to 171,000 | 16,000 to 57,000 | 40.2, 33.8 and 38.5% | 793, 1,098 and 782 |
| 0.5.0 | 102,000 to 163,000 | 3,000 to 29,000 | 57.5, 44.4 and 49.1% | 3,700, 652 and 1,032 |

ae872d0e had not recovered 10 s after the overload. The goal of 80% of the peak, with none lost and a recovery within 2 s, is missed.

### The kernel's 50 ms

With nothing withheld, those runs had about 1,200 stalls of a core, mostly of 50 ms, and two thirds of the late requests overlapped one. The kernel gives that time to normal threads that got under 5% of a core,
and a real-time thread that wakes there stays there. A busy box shed only at nearly twice the wait of a quiet one, and the servers then filled the cores. It now sheds at up to 1.3 times.

| Host | Factor | vCPU time withheld | Stalls over 20 ms | Late | On time/s at the first rate; at 1.5 times that |
| --- | --- | --- | --- | --- | --- |
| 160 boxes, six cores, 32,000/s | 2 | 0.1-0.8% | 24 | 0.50% | 29,900; 20,600 |
| | **1.3** | 0.1-2.0% | 1 | 0.01% | 27,400; 17,600 |
| 1,000 boxes, 201,000/s | **1.3**, first in its virtual machine | 637 s | 2,291 | 15%, and 69% lost | 120; 6 |
| | 2 | 382 s | 1,089 | 3.5%, and 0.3% lost | 60,000; 17,000 |
| | **1.3** | 84 s | 547 | 3.2%, and 1.4% lost | 96,000; 21,000 |
| | 2 | 7 s | 1,115 | 2.2%, and 0.1% lost | 129,000; 64,000 |
| | **1.3** | 50 s | 558 | 0.8%, and 0.06% lost | 103,000; 31,000 |
| | 2 | 35 s | 955 | 4.5%, and 1.6% lost | 104,000; 27,000 |

The large runs had a drift, and 10 s of the usual surge first, in which both factors refused about 0.1% unless 5% was withheld. Most of their late requests came at 302,000/s, where the factor made no clear difference.
At 201,000/s, apart from its first 10 s and the first two runs, 730 and 960 were late with 1.3, and 4,700 and 11,200 with 2. We chose fewer late requests over up to 15% of the goodput, since P1 allows a refusal.

### P5 on a full host

One run of `peak_rate` had failed the check of P5, and its details were not kept. None of these twelve failed or passed it. Their comparison of busy and idle trainers found from 44 points fewer to 66 points more unserved requests.
Refusals idle the metered device, whose idle time goes to the trainer, and a trainer runs when the host has time, so each follows the other's cause. That is the probable reason for the failure.
Pausing trainers at random, which is free of that, moved the latency of 29ba8857 by -0.8 to +0.3 ms, with errors of 0.3 to 0.4. Its refusals were too noisy for a verdict.

**On a full host the processes that learn do delay requests,** through the stalls above, which that check cannot see. With 150 boxes on six cores and the factor 2, stopping every agent and trainer took the stalls from 47 and 43 to 6 and 2,
and the late requests from 5,802 and 5,321 to 198 and 826. The agents had used over ten times the trainers' CPU time.

### The first second

A server with a latency target now answers four requests in a private copy of its path before it is ready. Page faults in its first second fell from 190 to 45, with both builds in one run. With memory that was touched before, that saves only 3% of that second's CPU time.
Two runs were the first in their virtual machines. One had 38 late requests in its first 10 s, against the 826 to 1,394 below, with 2.8% withheld. The other had 6,757 and refused 95%, with 12% withheld and most of the CPU time
outside the fleet's measured processes. Requests through the real listener were rejected on paper, since they would count as demand and as a camera.

## Floods, and memory that was never touched

The manual has the series of 8899f03d against 0.4.0, and the six floods of 4a46f38b. These single floods, with the leader killed, came before them.

| Commit | Change since the row above | Run in its virtual machine | Counted | Commit, s | Late | Withheld in the surge |
| --- | --- | --- | --- | --- | --- | --- |
| 3645439e | `surge_and_flood` without early commits | Second | 836 | 17.0 | 0 | 0.6% |
| b1888277 | A starved agent uploads after the round's end | First | 1,000 | 16.5 | 1,607 | 2.5% |
| b1888277 | conda-forge's Python 3.13 | Second | 1,000 | 14.4 | 0 | 0.2% |
| d95ea3ec | Python 3.11, every directory in memory | After other benchmarks | 1,000 | 47.3 | 105,952, and 16,783 lost | 4.4% |
| a25399e1 | On disk; four gateway processes a replica, and copies only to a majority; a profiler on 20 agents | First | 1,000 | 11.5 | 998 | 1.9% |
| a25399e1 | No profiler | Second | 1,000 | 3.6 | 0 | 0.9% |

**Two wrong guesses.** I blamed the CPU, but with Python 3.13 a fifth of it was idle and the commit was as late. Then the disk, which writes 1.8 GB/s.
A replica on loopback had one process, which takes 50 to 100 uploads a second.

**A virtual machine's first run is slower,** probably since the host backs each page at its first touch. Agents took 72 to 83 µs per answer before the round's end
in a first run, and 29 to 32 in the second. Their profile was mostly lines that fill a new array. Encoding a late trainer's step in place, quantising in blocks and storing the update without
a copy took 5,113 page faults to 1,803, and 27 ms to 22, for the same bytes. The next first run committed in 4.0 s; other changes came with it.
The first second of each first run had 826 to 1,394 late requests. A server's first request takes about 140 page faults and 2.8 ms, against 1.3.

**The interpreter matters.** This Python 3.11 has no profile-guided optimization. In second runs, servers took 160 µs with it and 16% of the CPU was idle; with 3.13, 134 µs and 31% (different commits). 0.4.0 would gain too.

**Confining each box to a group of cores** was tried within one run, for 10 s at a time, while 1 to 7% was withheld. It saves under a tenth, and refuses more, so it was not built.

| Cores in a group | 32 | 8 | 4 | 2 | 1 |
| --- | --- | --- | --- | --- | --- |
| Server's µs per answer | 181-205 | 171-192 | 172-188 | 177 | 195 |
| Refused, % | 0.1-3.2 | 0.7-2.1 | 1.6-5.7 | 13 | 31 |

**Other workloads, on 3645439e, once each.** `uneven_surges` had none late of 10.0 million and 2.5% refused; servers took 146 µs, 8.5% was idle and 0.25% withheld. `peak_rate` offered 201,000/s,
and goodput fell from 143,000/s to 93,000 with under 0.1% withheld. The servers and the generator took 140 µs for each offered request, of the 160 that the machine has.

## 30856649 and 0.4.0

`surge_and_flood` ran with 1,000 real boxes and 9.45 million requests on 32 EPYC vCPUs, in this order. eedcd8e is 0.4.0. 30856649 lost no request.
CPU figures are over the surge, in µs per answer.

| Commit | Late | vCPU-seconds withheld | Server | Agent | Generator | Idle | Rounds and refusals |
| --- | --- | --- | --- | --- | --- | --- | --- |
| eedcd8e | 281,305, and 32,960 lost | 817 | | | | | |
| 30856649 | 520 | 223 | 186 | 38 | 55 | 6.9% | Round 1 counted 51, with 286 late; round 2 was skipped |
| eedcd8e | 3 | 19 | 218-225 | 22 | | 3-4% | Two were skipped; the third counted 234 |
| 30856649 | 3 | 86 | 181 | 39 | 53 | 4.9% | Round 1 counted 255, with 55 late; round 2 was skipped |
| eedcd8e | 17,024 | 118 | | | | | 14-35% of the surge's requests were refused |
| 30856649 | 0 | 11 | 172 | 39 | 50 | 8.9% | They counted 300 and 97, and committed after 2.5 and 2.8 s |

The withheld time differs too much between runs for the late counts to compare the commits alone.

## 94e1c9be and 0.4.0

Real boxes on 32 shared EPYC vCPUs get 9.5 million requests in 110 s: 92,500/s in the surge, with a drift and a flood of 2 MB uploads in
which the leader crashes. The two releases ran alternately. The ranges are over the surge's intervals of 20 s.

| Release | Late | Refused | Server's µs per request | Idle CPU | vCPU time withheld | Updates counted in the first commit |
| --- | --- | --- | --- | --- | --- | --- |
| 94e1c9be | 6 | 0.1-1.0% | 192-223 | 0-3% | 1.0-1.9% | 21 |
| 94e1c9be | 0 | 0.1-0.7% | 192-217 | 0-3% | 0.6-1.0% | 107 |
| 94e1c9be | 0 | 0.1% | 170-185 | 3-11% | 0-0.4% | 228 |
| 0.4.0 | 20,339 | 16-21% | 216-221 | 2-3% | 4.1-5.2% | 148 |
| 0.4.0 | 625 | 0.1-1.5% | 218-228 | 3-4% | 0.3-1.2% | 91 |
| 0.4.0 | 17,166 | 2-36% | 223-227 | 0-3% | 1.0-2.2% | 395 |

**The surge fills the machine, so trainers and agents starve.** Every run committed once and skipped its other rounds, and with 94e1c9be,
175 to 733 updates were late for the first round. While the hypervisor withheld 10% or more, both collapsed.

## An intermediate commit, a6a6d28c

It had the shorter request path, the new close and the cameras' statistics. The runs alternated with 0.4.0, on a host that was often busy.

| Order | Build | vCPU seconds withheld | Late, of 9.45 million | Lost or unreachable, in the first 100 s |
| --- | --- | --- | --- | --- |
| 1 | 0.4.0 | 1,027 | The generator fell 30 s behind, and the run ended | |
| 2 | a6a6d28c | 938 | 2,341,428 | 159,531 |
| 3 | 0.4.0 | 494 | 950,951 | 680,629 |
| 4 | a6a6d28c | 374 | 541,130 | 521 |
| 5 | 0.4.0 | 123 | 96,171 | 538 |
| 6 | a6a6d28c | 1 | **394,610** | 4,101 |

**The last run is unexplained.** Nothing was withheld, and no request was late before second 57. Then a core stalled for 834 ms, and
the generator lagged by 1.5 s.

| Guess | Check |
| --- | --- |
| 1,000 swaps at once | Not reproduced with 648 swaps on 250 boxes, or 300 in 5 s on full cores. A load takes 3 ms in both releases |
| A generator shard had 9,000 requests/s, up from 5,000 | Shards now get 6,000. The next three runs had no such stall, which does not show that this was the cause |
| Page migration | The later runs migrated 0 to 31,000 pages each, with no stall over 108 ms |

An agent took 35 to 72 µs a request, against 21 to 34 with 0.4.0. A tick of the cameras' statistics then fell from 3.5 to 1.4 ms in a
microbenchmark, but at 94e1c9be agents still took 56 to 71 µs in the first 40 s, and 24 to 42 afterwards. That uses up the server's gain.

## 0.4.0 and 0.3.0

The manual of 0.4.0 said this, where "this release" is 0.4.0.

**This release broke P1 in each of four runs** of `benchmarks/serving/dense_host.py --scenario NAME` on 32 shared EPYC vCPUs, which the surges nearly filled.
P2 to P5 held, and no update counted twice. The hypervisor withheld up to 18% of 40 s. The floods ran before the last fixes to the grace period and to resent uploads.

| Scenario | Requests | Refused | Late | Lost or unreachable | Updates sent | Dropped, with no receipt | Uploads in flight at each fault |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `stadium_exit --pause-trainers --seed 1` | 71.5 million | 0.4% | 3,818 | 0 | 6,517 | 111 | |
| `stale_reports` | 53.9 million | 1.5% | 3,914 | 0 | 5,916 | 80 | |
| `upload_flood` | 45.2 million | 8.1% | 74,913 | **1,170,229** | 2,654 | **665** | 570; 0, since that round was overdue |
| The same with SIGSTOP for each crash, and every directory in memory | 45.2 million | 9.3% | 58,426 | 77 | 4,000 | 6 | 721; 723 |
| For comparison, 0.3.0: the first 280 s of `upload_flood` | 23.7 million | 5.7% | 226 | 0 | 2,000 | 0 | 489 |

**0.3.0 did far better on that machine**, in one run. In the surge its servers took 158 to 176 µs a request, against 187 to 215 outside overloads.
In the full rounds of `stadium_exit`, the surging boxes had 84 to 85% of the requests and 81 to 85% of the weight, and their error fell from 62% to 12%.
One early round was skipped. With stale reports, the task weights, sampled every 20 s, did not oscillate. The journal has what is known of
[the stalls](bug-page-migration-stalls-boxes.md) and [the dropped updates](bug-full-host-drops-updates.md).

Three more runs of `upload_flood`, on the final source, also broke P1. Each had 45.2 million requests, and two faults of the leader.

| Fault, directories | vCPU time withheld, per 40 s | Refused | Late | Lost or unreachable | Updates sent | Dropped | Uploads in flight at each fault |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Crash, in memory | 15% at first, then under 3% | 1.3% | 2,413, all in the first 32 s | 0 | 4,000 | 12 | 459; 721 |
| SIGSTOP, in memory | 4-27% | 26% | 56,275 | 13 | 3,798 | 21 | 720; 926 |
| Crash, on one disk | **34-50%** | 11% | **9.0 million** | **31.1 million** | 515 | **515** | 0; 0 |

P2 to P4 held in the first two, and P5 in the first; the rest was untested. In the last, the boxes and the load generator collapsed before any fault,
and no round committed. 0.3.0 was not run under those conditions.

The rest of this section describes 0.3.0.

    python benchmarks/serving/dense_host.py --scenario stadium_exit --interval-s 120 --pause-trainers --seed 1

The machine has 32 vCPUs of a 2.1 GHz Xeon. In one run, none of 71.5 million requests was late or lost, 0.17% were refused, and 15.3% of the
answers were bad. P2 to P5 held, and all nine rounds committed within 1 s. In the surge, a server took 163 to 185 µs a request, and the
hypervisor withheld up to 7% of two minutes' vCPU time.

    python benchmarks/serving/dense_host.py --scenario benchmarks/serving/surge_and_flood.toml --seed 0 --policy dpp,early_commits.enabled=false

On the same machine, this has 9.5 million requests in 110 s, 92,500/s in the surge, a drift, and a flood of 2 MB
uploads in which the leader crashes. None was lost. Shares and CPU times are means over the surge.

| Late | Refused | Server's µs per request | vCPU time withheld by the hypervisor | Updates counted | Commit after the round's end |
| --- | --- | --- | --- | --- | --- |
| 0 | 0.12% | 174 | 5.5% | 1,000 | 9.8 s |
| **17**, all in measured stalls of a core | **10%** | 161 | 14% | 1,000 | 17.2 s |
| 0 | 0.47% | 171 | 7.8% | 1,000 | 11.1 s |

Boxes [shed load](../docs/scheduling.md#many-boxes-on-one-machine) once the hypervisor withholds about a tenth. The flood runs in the CPU time that the
servers leave, and its grace period ends at 20 s.

## Everything but the servers

**Problem.** A third of 32 cores must stay idle at 105,000 requests/s, and 200,000/s must fit. `uneven_surges`, shortened to 70 s with both surges from
second 10, ran with 250 real boxes on eight Xeon cores. Each row is one run, in µs per answer over the surge, with under 0.1% withheld and none late.

| Build | Server | Agent | Trainer | Generator | Coordinators | Runner and supervisors | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 142 | 38 | 40 | 39 | 20 | 3.4 | 8% |
| 9fee7888, with cheaper camera statistics and pushed directives too | 118 | 25 | 34 | 30 | 16 | 2.7 | 27% |

A sampler of Python stacks in every process found a flat profile. These were the exceptions.

| Change | Its own gain |
| --- | --- |
| The launcher imports `numpy.ma`, which each agent's first `median` did as traffic started | 6% of the agents' samples |
| A whole model's trainer no longer polls and copies frames, which only scales use | 5% of the trainers' samples |
| A [longer tick](load-generator.md#a-third-attempt) in the generator | 4 µs |
| A box with no drift skips an early round before it trains. It had trained, encoded, discarded the update and repeated the steps | Trainers 34.3 to 30.8 µs, both builds at once |

Supervisors take 0.4 µs and the runner 2 to 3, so they were left alone. No request of the first second took over 103 ms.
Snapshots take 11% of a trainer. Writing fewer was rejected on paper, since a starved box would then upload an older step.

### Without real-time priority

We expected that normal priority would give agents and coordinators more time, and cost nothing. Same workload, before those changes:

| Real-time | Late, of 1.6 million | Refused | Updates in the two early rounds | Their commits, after |
| --- | --- | --- | --- | --- |
| **Servers and generators (kept)** | 0 | 2.5% | 83, 88 | 2.2 s, 2.0 s |
| Generators | 1,051 | 4.1% | 85, 88 | 1.4 s, 0.8 s |
| Neither | 1,665 | 4.8% | 87, 88 | 1.8 s, 0.6 s |

Nearly all late requests came at the two commits, when every agent has work. Updates were counted either way once some CPU time was idle.

### Beyond the host's capacity

These ran with 250 boxes on eight cores, before the server's one-loop request path. That is the density of 1,000 on 32.

| Load | On time/s | Late | Lost | Rounds |
| --- | --- | --- | --- | --- |
| `peak_rate`, 50,600/s | 50,200, with no idle time | 1 | 0 | One commit, of 17 updates, 13 s late |
| `host_overload`, 75,400/s | 34,300, then 18,000 with 8% withheld | 3.7% | 3,171 | One commit, of 1 update |
| Its last 20 s, at 50,600/s with 4 to 6% withheld | 36,500 | 0.1% | 0 | |
| `peak_rate` with `--steal 0.25` | 23,100 | 0.4% | 0 | None |

A refusal still costs the generator what an answer does, and took a server about 40 µs (derived from the first 10 s of the overload), so shedding frees little.

With the one-loop path and under 0.1% withheld, `host_overload` answered 58,900 and then 46,200/s on time, with 0.9% late and none lost.
Its second second after the overload had 99.8% on time. `uneven_surges` again left 27% idle: the server took 111 µs, but agents 31, and 43 to 52 around the commits.

### Overloads of 0.3.0

`host_overload.toml` then peaked at 153,000 requests/s.

    python benchmarks/serving/dense_host.py --scenario benchmarks/serving/host_overload.toml
    taskset -c 0-1 python benchmarks/serving/dense_host.py --boxes 90

These are three runs each of 0.3.0 on EPYC vCPUs. None was lost. **0.4.0 needed more CPU time per request:** on two slower
vCPUs, 120 boxes were 1.9% late, and [150 answered nothing in time](bug-dense-host-collapses-sooner.md).

| Boxes, vCPUs | Offered/s | On time/s, in each 10 s | Late, in the worst run |
| --- | --- | --- | --- |
| 1,000, 32 | 153,000 | 141,000-153,000; once **90,000**, with 17% withheld | 0.03% |
| 90, 2 | 8,340 | 7,580-7,950 | 0.011% |
| 120, 2 | 11,100 | 7,280-8,370 | 0.005% |
| 150, 2 | 13,900 | 5,340-6,770 | 0.075% |

`--hog-at-s 20` takes half of the cores for 2 s, which makes about 6% of those seconds' requests late with 1,000 boxes. In the second after it, 94% are
answered on time, and then over 99%. With 65 boxes on two vCPUs, the worst of three runs had 3% late, then 87% and over 99% on time.
