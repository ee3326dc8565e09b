# The receipt follows the commit

**Problem.** In 0.4.0 a receipt meant that a majority had fsynced the update and etcd had registered it. With 1,000 real boxes and a
crash in the flood, a commit took 15 to 19 s, and one run of three counted 908 updates. The close could not know what was still coming, so
four modules and six heartbeat fields guessed. Each fix of the guess left a case: a backlog of 70 s, a returned quorum, two slow boxes.

**Cause.** The replicas were made responsible for data that the box already had on its own disk, and nobody told them whom to expect.

## The design

- The box's outbox is the durable copy. Replicas hold updates unsynced, and the receipt is the manifest's entry.
- Only the close of an update's own round can count it, and one swap decides that round. That replaces the fence and the register.
- Boxes announce their updates, so a round with nothing missing closes at once, even after a crash. 0.4.0 always waited 8 s then.

This supersedes [receipt-register.md](receipt-register.md), [receipts-after-fsync.md](receipts-after-fsync.md), the fence and the summation of
[round-protocol.md](round-protocol.md), and the notes on the grace and on a command's fence.

The closing rule's thresholds [have since changed](bug-slow-boxes-delay-a-round.md), and no update is [rejected for the gate](bug-timely-update-rejected-after-gate.md) any more.

## Options

The figures in this table are a simulation's or a prototype's, in added points of bad answers unless stated.

| Question | Options | Choice |
| --- | --- | --- |
| A late update | Dropped: +2.4 and +0.5 with 30% late. Applied unchanged in the next round: +2.5 and +0.2, and with ResNet-18 41.9% wrong against 38.3% dropped, since it repeats a correction. With the missed step subtracted: 0.3 to 0.7 better than dropped | Never applied. Its labels count in the box's next update. It is not sent again either: the announcement lists it as late with no bytes. Subtraction [tied with that](cohorts.md#late-updates-are-dropped) |
| How long to wait | A commit after 2 s: +0.6 and -0.1. After 10 s: +2.7 and +2.2 | 2 s for stragglers. A flood or a crash would lose far more than 30%, so it gets up to a period |
| Who sums | Each holder, as before, or the closer. Two partial sums that share a resent update cannot be merged | The closer. Every live replica holds and presums everything, so a new closer starts with nothing to do |
| What a box of 0.4.0 is told | 200 on arrival, which it takes for a receipt; or 102 until the commit | The second, since the first breaks the receipt's promise. Its planner takes the wait for transfer time; [see below](#boxes-of-040) |
| How copies travel | Pushes alone fail across a one-way cut and after a restart. Fetches alone bypass the workers, and miss a replica that nobody can call | Push on arrival, and fetch what has been missing for 2 s. With 0.5 s, a flood of 1,000 made 218 fetches, although only 17 pushes were given up |
| When 202 is sent | After the local copy: the box would need up to a report interval to notice that replica's death | After a majority, so that one failure needs no box |
| Revocations | A linearizable read for each upload, as before; or a comparison in the swap | The swap. It also withdraws an update that arrived before the revocation. Only `revoke` writes the compared key, so enrolling a fleet cannot starve a close |
| A command | A fence with timeouts of 25 s and 10 minutes, or a competing swap | The swap. A close that wins commits one more version, which the rollback then replaces |

## The flood

`python -m benchmarks.rounds.leader_crash --cases 2 --tls`: 1,000 emulated boxes with the real client send 2 MB each in the last 5 s. Three
replicas share 6 cores of an EPYC guest, and the boxes have 2. Every run of both versions counted all 1,000 once. Seconds from the round's end to the commit:

| Leader | Fault before the end | 0.4.0 | Now | Replicas' CPU s, 0.4.0 and now |
| --- | --- | --- | --- | --- |
| Killed | 4.8 s | 4.8 | 2.2 | 45, 43 |
| Killed | 1.2 s | not run | **5.04** | 60 now |
| Killed | 0.7 s | 6.3 | 4.5, 4.8 when instrumented, and **5.6** under `perf` | 50, 56 to 62 |
| Stopped | 4.7 s | 6.3 | 4.1 | 47, 40 |
| Stopped | 4.2 s | 6.2 | 4.1 | 46, 44 |
| Stopped | 2.7 s | not run | 4.1 | 52 now |

The rows for 0.7 s and 4.2 s precede the fetch delay of 2 s. The hypervisor withheld 0.03% of the machine's time around the others, and was not measured for those two.

The commit now follows the last upload by 0.2 to 0.4 s, against 2.2 to 4.3 s. The uploads themselves are slower while all three replicas live
(9.2 s against 7.1 s), because the third copy costs CPU time and the six cores are saturated. A late kill therefore misses 5 s by a little.
Sending each update only to the closer and its successor would need 2.3 copies, not 3. That is untried: after a kill the new closer would have to fetch what it lacks, and by estimate under a tenth of the work is saved.

With gateways, kills 0.7, 3.8 and 4.2 s before the end gave 4.2, 3.7 and 2.2 s on the same six cores, at 41 to 52 core-seconds. On four cores, before gateways, all three took 11 s.

### Two copies under saturation

A round of 1,000 x 2 MB over TLS had fallen from 1.9 to 1.03 times Flower's speed, at 47 to 66 CPU seconds against its 10.6. A count of calls showed that a saturated replica gave up the third copy after 0.5 s,
which closed its connection, and that the peer then fetched it through its own event loop. 600 emulated boxes on six shared cores, two rounds each:

| Change | CPU ms an upload | Round, s |
| --- | --- | --- |
| Before | 54 to 59 | 6.3 to 8.3 |
| Once any heartbeat shows a queue, copy only to the replica that `select_closer` names | 49, 65 | 7.5, 10.6. Stale counts of held updates moved the closer, which then had to fetch |
| The same, to the leader if it is healthy, from 16 MB in flight | 38, 42 | 4.7, 6.1 |
| **Only from 48 MB in flight at this replica** | 38 | 4.1, 4.4 |

The last three rows include spool writes with half as many system calls, which were not measured apart. A queue was the wrong signal, since a steady flow that the replicas keep up with also counts as one.
The price is paid if the closer dies late in a flood: its successor fetches a third of the updates. With a kill 0.7 s before the end, the commit came after 3.7 s, against 4.2 s before.
At first both survivors fetched each other's updates. Now only the one that will close does: with a kill at the end, on an overloaded host, 6.6 and 6.5 s against 7.7 and 11.2 s.
On an idle machine, 1,000 boxes then took 7.1 s with TLS and 6.0 s without, against Flower's 9.0 s: 1.27 and 1.5 times as fast, at 41 and 30 CPU seconds. That misses the target of three, and 0.4.0's 1.9.
Larger TLS buffers would save under a tenth, at a cost in memory for every connection.

### Where a flood's time goes

`python -m benchmarks.rounds.flood --tls --server-cores 0-9 --client-cores 10-15`, with 1,000 emulated boxes on idle EPYC guests. The hypervisor withheld under 1 s in each series of rounds.
By `benchmarks.rounds.roofline`, an update needs 7.7 to 9.6 CPU ms: TLS 3.0, sockets 2.1 to 2.6, the spool 1.2 to 2.7, hashing 1.0 and summing 0.4. **The limit is therefore 0.8 to 1.0 s**, and a round takes over five times that.

| Code, each row with those above it | Rounds | Round, s | 50%, 90% and the last upload, s | Then to the commit, s | Downloads, s | Servers' CPU s |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 6 | 5.7 to 6.6 | 2.9, 4.4, 4.5 to 5.1 | 0.4 to 0.5 | 0.9 to 1.1 | 36 to 41 |
| Bodies bypass aiohttp's parser; fewer system calls; aiofastnet in the generator | 2 | 6.8 to 7.0 | 3.6, 5.4, 5.5 to 5.7 | 0.4 to 0.5 | 0.8 to 0.9 | 40 to 41 |
| Threads add to separate partial sums | 2 | 5.3 to 6.1 | 2.6, 4.1, 4.1 to 4.7 | 0.5 to 0.6 | 0.8 to 0.9 | 35 to 39 |
| Sums in batches of four; heartbeats are refreshed once every announced update is held | 4 | **5.1 to 5.4** | 2.5, 3.9, 3.9 to 4.2 | 0.3 | 0.9 | 35 to 37 |

Each row had another machine, and the last three started the flood at a fixed time, so differences of under a second prove little. The second row shows no gain at this size. On a busy host with 600 boxes, the bypass alone
took the gateways from 24 and 29 CPU s to 21 and 25. The refresh alone took the wait before the close from about 0.25 s to under 0.05.

There is no long tail: the last tenth takes 0.2 s. Up to the 90% the servers keep 7.1 of 10 cores busy, the generators' busiest process 0.2, and the busiest gateway's event loop 0.5.
We first blamed the gateways' copies, which a profile on saturated cores put first. A sample of every task's `await` on the idle machine showed the queue elsewhere: 130 updates waited for the closer's running sum.

**What stands in the way is the closer's own process**, which verifies and sums all 1,000. The queue is now 67 copies before its verification and 34 before its sums, while it runs at 1.05 cores, with its event loop at 0.43.
Its threads sleep 14 times for each update, so we believe that handing over the GIL is the limit. These changed a round by less than its noise:

| Trial | Round, s |
| --- | --- |
| Three threads for each kind of file in a gateway, and four for each kind of verification | 5.2 to 5.4, against 5.1 to 5.4 |
| A GIL switch interval of 0.5 ms | 5.8 and 5.3, against 6.0 and 5.3. With one lock on the sums, 6.2 against 6.8 |
| Two copies from 12 MB in flight, instead of 48 | 6.0 against 6.1 |
| 400 MB for updates in flight, instead of 128 | 8.2 against 6.2, with 59 CPU s |

Side by side on a slower machine, 77a4dc82 took 7.1, 6.5 and 6.3 s with TLS and 5.6 to 5.8 s without, against Flower's 9.1, 10.0 and 9.7 s. That is 1.5 times as fast with TLS, at 42 to 45 CPU seconds against 12.

The next step would verify and sum in the gateways' processes, which have no model today. Even with all ten cores busy, the uploads' 29 CPU s would leave a round of about 4.1 s, so three times Flower also needs half of the CPU time to go.
In a profile, the interpreter has 41% of it, the kernel 28% and the ciphers 10%.

### A flood of real boxes

With 1,000 real boxes on the replicas' machine, the commit came 14 to 17 s late, and once omitted 164 updates.

- Those 164 agents were still encoding a starved trainer's step at the round's end. They withdrew their announcements and discarded the result. An agent now goes on while the round is open, and starts earlier in the next.
- We took the delay for starvation too, but it stayed with a quarter of the host idle. A replica on loopback has no gateway process, and one process takes 50 to 100 such uploads a second. Runs of over 300 boxes now have four, as deployments do.
- Two runs in one virtual machine then committed after 11.5 and 3.6 s. In the first, which had a profiler attached and memory that had never been touched, over a quarter of the boxes stored their updates after the round's end. The second counted all 1,000, and no request was late.

## Wrong guesses in the closing rule

- **One threshold for "nearly all".** At 99%, 2% of slow links hold every round until half of them finish. At 95%, the tail of a flood is
  cut: 6,000 uploads in 70 s need 3.5 s for the last 5%. So it is 95% at the round's end, and 99% during a wait.
- **A bound from the round's end.** A quorum that returns after it would close an empty round while every update waits in an outbox. The bound counts only time with a quorum.
- **Waiting for every announced box.** A bus that enters a tunnel would cost the whole bound. Without progress the round closes, and only a replica's failure excuses silence.
- **Any failure excuses every missing box.** With a follower that paused for 3 s of every 10, and one of 8 real boxes switched off, a 60 s round committed 60.1 s late (0.4.0: 31.8 s). A failure now excuses only a box that has reported within one interval and one failover.
- **An announcement that lasts.** A box with a late trainer kept announcing, and so was waited for after a crash. It now withdraws when its upload is due.
- **A replica's return as a failure.** A restarted replica told its peers so, although no box moves then. The demo's round waited 8.5 s for its paused boxes. Only a closer's own return counts now.
- **A box's own limit on an outage.** Boxes stopped their fast retries 120 s after the round's end, but the round waits for a quorum without limit. When two of three replicas returned after 150 s, 4 of 8 real boxes were still in a 16 s timeout on the third, and were late. With fast retries 2 still were: they took the round for overdue, and left the replica that had just answered.
- **Counting boxes.** Ten surging boxes among 310 got 2 s, although they had 29% of the weight. Boxes now announce an expected weight. A claim counts for at most 50 times the median, or one box could close a flood.
- **At most 2 s for an early round.** With 1,000 starved boxes, one committed 21 updates. In the simulator, with uplinks that fall to 0.1 Mbit/s at the onset, it committed none: 28.8, 22.2 and 25.9% bad answers
  for three seeds. Waiting for the first few gave 25.6, 19.0 and 25.6%. Beyond 32 updates a wait costs more than it gains, so 2 s still applies then. A first version wanted half of each group's weight, and waited 10 s in vain for three slow boxes of six.
  No rule helps where trainers get no CPU time, since no upload progresses.
- **A slow ping as a backlog.** Any gateway that took 0.1 s to answer held the round, once for 26 s. It now takes 1 s, and only while an announced update is missing.
- **A failed close that retries at once.** After an election in which boxes backed off, it closed without them. It now counts as a failure, which excuses their silence.
- **One stall timeout.** With 40 s rounds it was 1 s, less than a box needs to leave a congested replica, and two of eight updates were late. An upload that has begun now gets 2 s.

## Boxes of 0.4.0

Such a box starts its upload 1.5 times its slowest recent upload before the end, and that duration now includes the wait for the commit. So the lead grew to its limit of two thirds of a period,
and a drift that began later missed its early round. Three real boxes had 53.3 and 58.1% wrong answers, against 44.6, 45.5 and 45.3% with a coordinator of 0.4.0.

| Option | Why not |
| --- | --- |
| A retriable reply after spooling | The client's clock runs from its first attempt |
| A 4xx after spooling, which it does not measure | It would not send the update again after a restart of the replicas. And the next late upload's doubled duration would never leave its last three |
| A later end, by the wait that it has probably measured | A restarted box has measured nothing, and would miss the round |
| **A lead of a whole period, and an end later by two thirds of one** | Chosen. The limit makes the start independent of any measurement. 44.7 and 47.0% wrong, and every box counted in the early round |

It gets the true end once its update is held, so that it polls in time.

## The stable model's gate

ResNet-18's gate takes 2.7 to 3.5 core-seconds, or 8.4 to 8.7 if it refuses, and a variant's close 0.2. Gating after the commit would apply each step a round late, which is the repeated correction above.
Adding stragglers after the gate would commit bytes that it never saw. So boxes without a drift upload earlier, the closer rehearses their step, and the gate remembers its last three models.
The close must reuse the rehearsal's sum, since another order of additions rounds differently. The gate's duration is the shortest that it has measured, or a busy host would turn this on for a small model.

`python -m benchmarks.rounds.slow_gate`, with ResNet-18 in INT8 on 2,000 rows, and one replica on four cores of a host that other work overloaded. Seconds from the round's end to the commit, with 300 stable updates and a new variant:

| The stable step | Gate in the close | Gate before the end |
| --- | --- | --- |
| Passes | 3.7, 3.7 | 0.9, 0.9 |
| Is refused at every length | 12.8, 15.6 | 2.0, 1.7: the gate was still running, and the variant did not wait |

**A whole model's variants ran the gate's rows too.** We had counted one pass each, to find whether it is harmless. The refit of heads took two more for each task without a drift, and the shards' probes up to 768 rows in unoptimised PyTorch.
The variants now share a budget of 1 s, in passes of the gate's shortest duration. A row that several tasks share runs once. With under three passes, a variant's refit and probes use fewer rows. With under 1.25 it is not measured for harm, so clean cameras stay on the stable model.
At first the refit came first, and three variants of the perceptron, whose pass takes 0.12 s, were then never harmless.
The close of a convolutional network whose pass takes about 2 s, in one process on four shared cores:

| Variants | Before, s | Now, s |
| --- | --- | --- |
| 2 | 12.1 | 1.6 |
| 4 | 21.8 | 1.5 |

Few rows suffice, since the refit's targets are the stable model's logits. The perceptron's other tasks had a held-out accuracy of 94.0%, and after three random perturbations of its layers:

| Refit on | None | 27 rows a task | 134 | All 1,330 |
| --- | --- | --- | --- | --- |
| Accuracy, % | 92.2, 90.6, 73.9 | 93.0, 92.3, 91.2 | 92.4, 92.5, 91.7 | 92.9, 92.8, 92.5 |

Harmless variants gained [about half a point](variant-rules.md), which a slow gate now forgoes; a commit after 10 s costs over 2. The simulator has no budget, so that its results do not depend on the host.

**"No variant waits" was too strict.** An independent test had seven real boxes, three of them drifted and one of 0.4.0, in rounds of 20 s. With a pass of 7 s, above the lead's limit of 5 s,
the stable model's updates were rejected in five of six rounds, and the box of 0.4.0, which spends a label when it trains on it, had 262 of its 1,678 counted. With a pass of 0.5 s, a closer that
was killed 0.7 s before the end cost one round of three the same way, since only its memory held the step. Now only an early round passes over the stable model, which the onset rule
makes rare; any other waits, so the table's last cell no longer holds. An update of 0.4.0 is never rejected for lateness,
nor a box in two successive rounds. After the change no update was rejected in 16 rounds with those faults and a pass of 0.5 or 3.5 s.

**Every replica rehearses.** With only the closer doing so, its death 0.2 s before the end made the commit of 50,000 emulated boxes 8.0 s late, and that of 3,000 on a busy host 5.0 s. With all, 2,000 had 0.9 s.
It costs each follower one gate a round, which matters only where the replicas share a machine.

## A replica on a slow link

With one replica at 400 kbit/s, eight real boxes' commit came 5.6 to 11.9 s late. Its boxes stayed until its heartbeats failed, and the closer then waited 1.5 s for one more heartbeat.
A box now compares the kernel's round trip time on its upload with a probe of the next replica. A busy replica's kernel still acknowledges at once, so a flood moves no box, and on the box's own congested link both are slow.
One box returned when the queue had drained, and took 11 s, so it now stays away. Ten runs on a heavily loaded host then had delays of 0.3 to 4.8 s, and 5.3 s once, and counted every update. In the two longest, an upload had first stalled for about 3 s.
A queue that has just filled delays the first acknowledgement too, so the kernel's estimate was still short. Unanswered retransmissions now count as congestion: eight runs had 0.1 to 2.7 s, against 0.5 to 5.2 s in the eight before.
At 100 kbit/s, with 20% loss, or with either direction cut, the delay was at most 0.2 s, one run each for the leader and a follower.

## A replica that has just died

With 6,000 real boxes and a leader cut off 4 s before the end, a commit took 5.4 s. Three of 602 uploads had begun toward the dead machine, and moved only after 5.2 s.
The rule above ignores a silence of over 2 s, but the kernel counts it from the last acknowledgement, so a pooled connection's idle time was included. And a probe of 2 s, begun after 1 s, outlasted an attempt that had failed to connect.
With packets dropped on loopback, an upload is now accepted elsewhere after 1.0 s on a pooled connection and 2.0 s on a new one, against 3.3 and 3.0 s.
Two such cuts with 6,000 real boxes then committed after 3.5 and 4.7 s. In the second, the wait took 2.1 s, the close of four models 1.7 and their replication 0.8.

## The stress scenarios of 0.4.0

We ran them on this design, with real processes in network namespaces. One fault appeared. With one machine gone, another replica restarted 5 s before the round's end, became the closer, and skipped the round within a second of the quorum's return:
0 of 6 updates counted, in both of two runs. The roster was only in memory, so that replica expected nobody. Restored reports now feed the roster, and both runs then counted 6 of 6, after 5.2 and 3.0 s.

| Other faults of one replica, with six boxes | Updates counted | Longest delay of a manifest, s | In 0.4.0 |
| --- | --- | --- | --- |
| Paused 89% or 96% of the time | 36 of 36 | 2.9 | 6.4 |
| 2 or 0.5 Mbit/s | 36 of 36 | 2.0 | 14.9 |
| 15% or 20% loss | 36 of 36 | 0.3 | 22.4 |
| Round trips of 400 to 900 ms | 54 of 54 | 1.1 | 20.9 |
| Five one-way cuts | 90 of 90 | 0.4 | 7.4 |

A flood of 1,000 from one emulating process counted every update on 32 idle cores, 1.2 s after the end, 5.1 s with the leader killed and 6.2 s with it paused. With that process and all servers on four busy cores, the kill left 707 counted.

## Testing

With no uploads to recover, the simulation stopped catching two planted bugs of recovery, because blobs reach every replica within
milliseconds. A third of its worlds, and those with successive disk losses, now keep blobs on a bare majority while faults last.
`recovery_trusts_recovering_peers` still escaped a search of six minutes, so a fixed schedule in `test_recovery.py` covers it.

Two of 1,500 seeds then found a real omission: a closer whose cache lacked a box's new credential took its update for a revoked one, and
the swap's guard checks only the updates that count. The closer now reads the credentials again before it excludes any.

The first rule took any arriving byte for progress, so three boxes on links too slow ever to finish would have held each round for a period.
