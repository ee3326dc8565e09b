# A round's deadline after every replica restarts

The head holds the round's duration and no time of day, so after a full restart the round began again. With
6,000 boxes, a power cut of 10 s, 25 s before the end, made the commit 118 s late.

| Option | Outcome |
| --- | --- |
| Put the deadline in the head | Rejected on paper: another replica's clock would have to agree with the writer's |
| Close at once after a restart | Rejected on paper: the boxes that had not uploaded would miss the round |
| Always allow the whole upload window again | Rejected on paper: that is 60 s at full size, even if every box has uploaded |
| Each replica saves the deadline by its own clock, and allows time for the boxes that have not uploaded | Chosen |

`python -m benchmarks.rounds.power_cut` plays that case. These runs had 60 ms added to the round protocol's
calls between replicas.

| vCPUs for replicas, boxes | Copies at a time in recovery | Ready after | Updates counted |
| --- | --- | --- | --- |
| 2, 2, on a busy machine | 8 | 7 to 13 s after joining etcd | 4,112 and 3,783 of 6,000, in two runs |
| 4, 4 | 64 | 16 s after the start | 6,000, committed 36 s late |

The rows differ in two ways, so the gain of 64 copies is computed, not measured: about 1,700 uploads at 60 ms
each take 13 s eight at a time. In the second row the replicas' event loops were saturated from the start, while
6,000 boxes reconnected, and the last upload arrived 21 s before the close. The first row is the price: a host
too slow to take the remaining uploads at 100 a second commits without some of them, where a whole new period
would have had them all. Those boxes have no receipt, so no promise is broken.

## The estimate was replaced

The allowance of 10 ms a box was too long on a fast host and too short on a slow one. Now the round ends no
sooner than one report interval after the replicas are ready, and [the grace](overloaded-rounds.md) lasts
while the backlog drains. Each row is one run of `power_cut` on 4 + 4 vCPUs, with no added delay.

| Guest | Build | Counted | Commit, s late | Of which after the last receipt |
| --- | --- | --- | --- | --- |
| A | The estimate, one process | 6,000 | 36.9 | 21.6 |
| A | The grace, one process | 5,998 | 22.9 | 3.4 |
| B | The grace, 2 workers, a backlog of 48 uploads | 3,411; 2,882 | 26; 28 | |
| B | A backlog of 512 | 4,501 | 30 | |
| B | The backlog in bytes, and rarer probes | 4,977 | 32 | |
| C | The same | 6,000 | 18.9 | 4.4 |

On guest B the generator's four cores were full from the restart on. The price remains: a backlog that
outlasts the grace's 20 s is left out of the round.
