# The round protocol and recovery

**Problem.** A receipt must be in its round's manifest exactly once, and a committed version must
survive, although any replica may be killed, paused or restarted from an old or empty disk. etcd
holds only one small record, so uploads and models need replication of their own.

## Decisions

**One record, one compare-and-swap.** The head names a catalog, which names every retained manifest,
model and delta. A chain in which each manifest names its predecessor was considered first. Catch-up
and pruning would then decode up to 720 manifests of 700 kB; with a catalog each is a set difference.

**No leader in the safety argument.** Any replica may close any round. That makes failover a question
of speed alone: when the leader misses a heartbeat, the first responsive replica stands in without
waiting for a lease. A flag in the heartbeat keeps a second replica from duplicating a close.

**Acknowledgements from an earlier boot.** Replica B acknowledges a write, loses its disk, and
recovers from A and C before A has the write. A then acknowledges: a "majority" with one copy.

| Option | Verdict |
| --- | --- |
| The entry replica writes first, then forwards | Enough for 3 replicas, not for 5, and it serialises two fsyncs |
| Wait out every timeout before recovering | Rests on clocks, and a paused process outlasts any timeout |
| Random boot ids | Unordered, so a reply cannot say which is newer |
| Incarnation numbers from etcd, echoed in every reply (crash vectors) | Chosen: about 30 lines, and no extra round trip or fsync per upload |

**Who may vouch for a disk.** "A majority of the others" is too weak for 5 replicas: two wiped ones
would each count the other's empty answer. Only recovered peers count, unless every peer answers.

**A fenced replica refuses duplicates too.** It may have got the upload through recovery after its
inventory was taken. The box's retry instead waits for the manifest, and gets its receipt from that.

**Rollback takes two round numbers.** A committed round must count its receipts, and a rollback
cannot. So one swap skips the open round and commits the next, which was never open.

**A corrupt update.** If an unreachable replica may hold a good copy, waiting would stall the fleet
and dropping it would break the receipt. The round is skipped.

## The deterministic simulation

It runs the product's `Replica` on an event loop with virtual time. Checking only the final manifests
would need a second fault to turn a missing copy into a loss, so the checker also counts durable
copies at every receipt, commit and recovery.

It found two defects in its first 400 seeds. A blob write whose caller was cancelled left a file that
was never pruned. And `close_round` relied on its caller to check that the fleet was not frozen.

Seed 1523 later found a real hole in recovery, with 5 replicas. A holder listed an upload and was
wiped before it could send it. Its "not stored" looked like "pruned", so the recovering replica went
on without a copy, and one more recovery could have lost the receipt. An item is now skipped only if
every peer has answered. It was the only violation in 6,000 seeds, so the 200 seeds of the test suite
would not have found it.

After that fix (8d0a065):

| Run | Runs | Faults | Receipts checked | Violations |
| --- | --- | --- | --- | --- |
| `--seeds 3000` | 3,000 | 45,374 | 52,102 | 0 |
| `--sweep`: 9 kinds at each of 872 steps | 7,848 | 7,848 | 121,521 | 0 |

Each of the 17 planted bugs has been caught: eleven by seed 17, and the hardest at seed 1988.

Five planted bugs survived 1,000 general seeds at some point, among them committing without an
unreadable update and counting a superseded acknowledgement. Each needs particular faults close
together. Faults now come in bursts, and the search for those five uses only the relevant kinds. Any
change to the code reshuffles the schedules, so the hardest may need a higher `--seeds`.

## Successive disk losses during one recovery

A review of 0.4.0 found that recovery combined inventories from different moments. With five replicas
and never more than two lost disks, A hears from an empty B, B recovers from C, C is wiped, and A then
hears from an empty C. Every peer has answered, and A has copied nothing. A script that forces this
schedule ended with one copy of an acknowledged blob.

The random faults had missed it in 6,000 seeds, since it takes three losses in ring order within one
delayed message. A new kind of fault empties the next disk as soon as the limit of a minority allows.

| Delayed message | Violations on 0.4.0, of 300 seeds | After both changes, of 600 |
| --- | --- | --- |
| `Recover` | 12 | 0 |
| `ReadUpload` | 17 | 0 |
| None in particular | 3 | 0 |

The first column predates a change that restarts these replicas within 10 ms, which makes the race more likely.
The second row is a second hole, which the review had not seen: C lists the item, and is wiped before
it sends it. The fix for seed 1523 skipped an item once every peer had answered, but B may have
recovered the item since its answer.

| Option | Verdict |
| --- | --- |
| Collect twice, and count only peers whose boot did not change | Chosen. It costs one round trip at boot. By itself it leaves the second hole |
| Compare incarnation numbers instead of random boot ids | A replica answers before it has one, so two boots would look equal. Counting only peers that have one would make recovery wait for a peer that cannot join etcd |
| Skip an item if the failing holder's boot did not change | A file can also be damaged under a running replica, after another has copied it |
| Skip an item only if each holder's boot failed to read it in an earlier attempt | Chosen. A pruned item costs one retry of 0.1 s |

Each change is a planted bug when removed, and the simulation catches both.

## What the simulation omits

The simulation does not cover the HTTP layer, and missed a bug there that a check on a real cluster
found: a paused replica executed an operator's abandoned rollback when it woke up. Commands now carry
the count of earlier commands.
