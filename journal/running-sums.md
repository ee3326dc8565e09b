# Summing updates as they arrive

**Problem.** The commit should follow the last upload within 1 s at 1,000 boxes, and within 3 s at
6,000 with a replica down. With holders reading their uploads back at the close, it took 0.93-1.11 s
and 6.7 s. Going from 4 to 6 cores changed nothing.

**Where the time went.** One process, 800 updates of 2 MB, in ms per update:

| Work | 1 thread | 4 threads | 8 threads |
| --- | --- | --- | --- |
| Read with `O_DIRECT` | 0.66 | 0.55 | 0.57 |
| Read and verify | 1.23 | 0.76 | 0.71 |
| Read, verify and add | 1.68 | 1.04 | 0.95 |

Reading 6,000 updates takes 3.3 s by itself, so no amount of tuning the close could reach 3 s.

| Option | Verdict |
| --- | --- |
| Keep the updates in the page cache | Not built. It needs 12 GB, and buffered writes were slower in a prototype |
| Fix each box's weight on arrival | Not built. Normalisation and clipping depend on the whole round |
| Keep one sum per task, weighted by scores known on arrival, and correct the rest at the close | Chosen |

The replica fits the map from scores to final coefficients instead of being told it. The weighting
was still being tuned, and a formula copied into the coordinator
would have given wrong models silently. With a fit, any mismatch is a residual that is read from disk.

A clipped update is subtracted again, which is where precision can go: one update of norm 1e18 would
erase all others from a float32 sum. If the subtraction exceeds 100 times the result, the running
sums are ignored and the close reads everything. So a faulty box can slow a close to the old speed.

| 1,000 x 2 MB, replicas and generator sharing 4 cores | Uploads s | Commit after the last upload s | CPU s |
| --- | --- | --- | --- |
| One multiply and add per task and update (56dcb41) | 3.9-4.1 | 0.23-0.27 | 15.6-16.5 |
| One matrix product per 8 updates (81ba307) | 3.1-3.6 | 0.25-0.33 | 12.9-15.3 |

With 6,000 boxes and a replica down the commit now takes 0.91 s instead of 6.7 s, and after an
unpaced flood of 6,000 it takes 0.52 s instead of 5.2-6.1 s (one round each).

Allocating the arrays anew for each round made the replicas' RSS grow by about 115 MB a round in the
benchmark; reusing them cut that to 10-40 MB over the three rounds measured.

The cost is 28 MB per replica. Of what remains of the close, 0.14 s is the server step and the gate.

**The fit is gone.** With variants an update has one coefficient, not one per head, and within a
variant it is proportional to one score. A replica keeps one sum per group of updates, and the factor
is the median of coefficient over score. That needs no least squares, no batch of 8 and no limit of 8
tasks, and a mismatch is still a residual that is read from disk. The flood's figures before and after
are in [receipt-register.md](receipt-register.md).

**One lock was a flood's bottleneck**, once the closer summed every update. Threads now add to separate partial sums, of which at most about eight are
spare, and [take updates in batches](close-and-receipt.md#where-a-floods-time-goes).

**Limits.** The benchmark's updates have equal norms, so none is clipped; a real round reads its
clipped updates. The sums of a replica that crashes are lost, and its share is read from its peers'
disks.
