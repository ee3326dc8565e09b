# An overloaded real-time box on one core loaded no new version

**Found by.** An independent test of the fixes to serving (a model).

**Symptom.** A metered box at real-time priority had one core, 250 requests a second, and a model that takes 7 ms of CPU time a row.
After a `rollback` it answered with the replaced version for the remaining 19 s of the load (4 of 4 runs). The answers were on time,
and named their true version. A native box, which is not real-time, swapped in 6.1 s.

**Cause.** `lower_priority` puts the loader one real-time level below the server, and those levels are strict.

**First fix, since replaced.** During a load, the server compares CPU times every 0.1 s. If the loader got under 5% of a core and the process over 40%,
it leaves the device idle for 25 ms, in a reservation that admission counts. One of 30 servers on a core uses too little for that,
and a replayed device does not monitor its loads.

The same case now swaps in 2.5 s, or in 1.3 s without a change of precision. In three runs at 250 and 500 requests a second,
all 18 rollbacks took effect, and none of 45,207 requests was late.

**Cost.** Until the load ends, reservations take up to a quarter of such a box's time.

**Limit.** An idle device does not help if other real-time processes, or refusals alone, fill the core. At 1,500 requests a second
the box still swapped.

**What it left.** Two such boxes on one core still starved a loader, since one takes the time that the other leaves idle. In each of three runs,
a box served the replaced version until the load ended, 14 to 22 s after the `rollback`. In two of them the other box sent over 100 refusals
late, after up to 0.9 s, while it loaded. Probably its loader was preempted while it held the GIL; before this fix, a box was late for 14 s.
With three servers, none reached 40%.

**Fix.** A server whose row takes over 1 ms of CPU time leaves real-time priority at its first load, as a native one never has it. Any other raises a starved
loader above all servers for 15 ms in every 0.1 s. The servers' own level would not do, since a turn can end while the loader is still in line.

| Three boxes on one core, 7 ms a row, 300 requests/s each; one run | Swapped after | Late refusals of the worst box | 504s of two boxes |
| --- | --- | --- | --- |
| First fix | Not within 8.5 s | At least 220 | 27 and 16 |
| Now | 2.6 s | 0 in the two boxes whose counts were kept | 51 and 32 |

Beside a real-time thread that fills the core, 60 ms of work in the loader took 0.56 s.

**Cost.** Boxes with a slow model that overload a shared core have more 504s, as unprivileged ones do.

Late requests on two cores have [another cause](bug-metered-calibration-mixes-limits.md).

**Test.** `tests/box/serving/test_starved_loader.py`.
