# With 1,000 boxes on one full machine, updates miss their round (open)

**Found by** the [runs of the three failures at scale](../docs/performance.md#1000-boxes).

**Symptom.** With no fault of a replica, up to 80 sent updates of a round were not counted. After the leader's crash in a flood, all 654
of one round were not, and it was skipped 128 s late. None had a receipt. One early round of `stadium_exit` was skipped because nearly
every trainer was late.

**Cause.** The real-time servers and generators left the agents under 6% of idle CPU time. Of three sampled uploads, all started over 4 s after
their round's end. In the flood, about 1,000 threads waited for the one disk, which the boxes' fsyncs of labels share with etcd, and the two
remaining replicas were not ready. With the directories in memory, a flood with a stopped leader counted all 1,000 updates of both rounds with a fault.

Two later floods with the directories in memory dropped 12 and 21 updates. In one on the disk, while the hypervisor withheld 34 to 50% of the CPU time,
nearly no answer was on time and no round committed.

This is probably a regression. In one shorter flood on that machine and disk, 0.3.0 counted every update. It left 6 to 19% of the CPU time idle,
since it has no fsync per label request and [cheaper requests](bug-dense-host-collapses-sooner.md).

**Not fixed.** No fix has been tried. A label must be on the disk before it is accepted, and a real box has a disk and a CPU of its own.

**Test.** None; it needs the whole machine.
