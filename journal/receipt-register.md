# A register of receipts

**Problem.** Two faults had one cause: the close decided from the replicas' disks alone, and the
disks do not say which uploads have receipts.

- A box's update A was on replicas 0 and 1 and had a receipt. Its different update B was refused, but
  only after replica 2 had stored it. A fence of replicas 1 and 2 sees one copy of each, and the
  lower digest won. A restart made it worse, because recovery copied B.
- An update was on replicas 0 and 1. With 1 down, replica 0 restarted on a trusted disk with a damaged
  record, dropped it from its list, and the round committed without it.

With majority quorums and one of three replicas silent, the first tie cannot be decided: either
update may have a second copy on the silent replica. The protocol simulation and the harness's checker
both excused it ("either may count").

| Option | Verdict |
| --- | --- |
| Write a tombstone for B before answering 409 | Not built. B's handler can crash first, or get 503 with a peer down, and B is on a disk by then |
| Reserve the digest in a majority's memory before storing | Not built. A restart forgets reservations, so it needs ballots in the stored record, and old replicas would not know the message |
| Treat a damaged segment's list as incomplete | Not built. It cannot tell a torn write from corruption, so a power cut would skip a round, and it misses a truncated or deleted segment |
| One etcd key per box | Not built. One write per upload is about 1.5 ms of etcd's CPU by estimate, and one fsync each on SQLite, in a flood of 3 s per 1,000 |
| One shared log key, appended by compare-and-swap | Not built. The replica nearest to etcd's leader would win every race in a flood |
| Each replica appends batches to its own pages, ordered by the store's revisions; the close appends a seal | Chosen |

The register fixes both faults, and any other way in which a disk loses an upload: the close knows
every receipt, so a missing one skips the round while a replica is silent, and is listed as rejected
if all have answered. Registration comes after the fsyncs. Before them, a crash in a flood would leave
registered uploads that no disk has, and the round would be skipped.

The seal is needed too. Without it, a paused replica registers an upload after the close has read the
register. The planted bug `receipt_ignores_seal` shows that at seed 312.

Uploads already needed a linearizable read of etcd for the revocation check, so availability is the
same. A receipt waits for one write and one read, and under load for up to 50 ms more, outside the
memory budget.

**Cost.** `benchmarks.rounds.flood --boxes 1000 --rounds 2` on one 8-vCPU EPYC guest, alternating, six
rounds each. The figure is the time for 1,000 uploads of 2 MB, as median (range).

| Build | First series | Second series, on a noisier host |
| --- | --- | --- |
| 0.1.0 | 2.65 s (2.43-2.81) | 2.98 s (2.72-4.76) |
| Register, with a new buffer for each running sum's term | 3.14 s (2.85-3.31) | |
| Register, with one buffer (chosen) | | 3.14 s (2.82-4.42) |
| The same, writing every 150 ms | | 3.01 s (2.55-3.23) |
| The same, without registering | | 2.76 s (2.42-4.20) |

So the register costs about 0.4 s of such a flood, and the whole change 5-18% against 0.1.0. The
longer interval's gain is within the noise and would delay every receipt under load, so it stays at
50 ms. In the second series one round of 0.1.0 and one without registering overran the grace period.

The register is a second defence behind the fence, so the simulation finds fence bugs later: one took
4,942 seeds, and a recovery that forgets the fence was not found in 5,000. That bug and one other rare
recovery schedule now have scripted tests instead. 10,000 seeds with every fault had no violation, and
nor had the 12,375 runs of the sweep.
