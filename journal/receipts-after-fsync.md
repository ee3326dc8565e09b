# Receipts after an fsync, or from memory

**Question.** A receipt waits for an fsync on a majority. Acknowledging from memory, with the box
resending after a loss, should shorten floods. What does the fsync cost?

Commit 13280c8 acknowledges an append as soon as it is queued, unless 64 MB are waiting for the disk.
The next commit reverts it. The resending was not built, so these figures are the variant's best case.

`python -m benchmarks.rounds.flood`: 1,000 x 2 MB at once, three replicas on 4 cores, the generator on
5. The builds alternated twice, with three rounds each time.

| Receipt | Uploads s | Median receipt ms | Commit after the last upload s | Round s | Peak RSS MB |
| --- | --- | --- | --- | --- | --- |
| After the fsync | 2.0-2.6 | 1,103-1,388 | 0.21-0.28 | 2.9-3.5 | 815-876 |
| From memory | 2.1-2.5 | 1,168-1,376 | 0.52-0.66 | 3.2-3.8 | 953-1,042 |

**Decision.** Receipts follow the fsync. The flood is bound by CPU, and group commit overlaps the
disk with it, so memory gains nothing. Its close is slower, probably because an update that is not
yet on disk at its receipt misses the running sums; that could be fixed, which would make it a tie.

It would also break the promise: the simulation's `receipt_before_fsync` bug is this design, and is
caught at the first seed.

The virtual disk writes 3-5 GB/s and its host may cache what the guest syncs. On a slower disk the
flood would be bound by bandwidth, which 64 MB of memory cannot hide, but a lone upload's receipt
would come one fsync sooner.
