# Which faults can still lose a commit, and why

These are the rows of the fault model in docs/promises.md that concern commits.

**One of three is down, and another has lost its disk.** Nothing is lost while the replicas wait, and no rule can end the wait. Take two runs that differ in one thing: in the second, the two
that are now down and empty confirmed a write while the third was cut off. The third has the same disk and hears the same in both. If it resumes in the first, it loses that write in the second.
Writing to all three would remove the second run, and would stop every commit while one replica is down, which P2's minority crash forbids.

**A majority returns with old disks.** A replica with a current disk now [remembers their later votes](bug-votes-forgotten-at-restart.md) across its own restart, so the fleet waits. Before, the three
resumed from the longest copy, which was right only if the current replica had not lagged. This helps only if that replica saw a vote after the copies were taken. This page first claimed it for any current disk, and an independent
test (a model) disproved that: beside a replica that had been down since before the copies, the fleet went back from version 6 to 3, as 0.5.0 does. If no replica that answers has seen a later vote and there is no second record, their disks equal those of a
fleet that lost power at the time of the copies, and that fleet must resume. Only a box can tell, and its report halts the fleet. Delaying the first commit until some boxes have reported was not built:
a round's updates already come from boxes that have reported, and a command must work with no box online.

**A majority loses `metadata.copy`.** The last write may have been on those two only, by the same two runs as above. What can change is how likely that is: the check now [reads the
device](bug-copy-check-reads-page-cache.md), so both files must be damaged within a minute, or while their replicas are off or have not joined yet. A second copy in `progress_dir` would cover that case too. It was not built, and would double the bytes of each write.

**One loses it while etcd forks.** [Fixed](bug-fork-beside-lost-disk.md).
