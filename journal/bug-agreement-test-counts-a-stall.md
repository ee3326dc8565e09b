# The simulator's agreement test failed after one stall of the host

**Found by.** Runs of the test suite beside other work, and a run of CI.

**Symptom.** The three drifted boxes served for 20.7 to 21.0 s of their first 15 s each, against the simulator's 19.94 s, with a limit of 3%.

**Cause.** The test compared a real run that had a stall with a simulation that had none. After a delay of over 14 ms that was not spent in the run
queue, a server does not wait to fill its batches for 1.25 s, by design. That costs a box 0.5 s of device time whatever the stall's length, which is why the
figures repeated. In CI's run the load generator and all six boxes stopped for 35 ms at 14.01 s, and the whole excess lies in the second after that.
The simulator also omitted the calibration at boot, 0.077 s a box, which took 0.23 s of the 0.60 s that the limit allows. So one box's reaction failed the test.

| Real serving time, three cores | Before the recent speed work | After it |
| --- | --- | --- |
| No stall, one to three runs at once | 20.04 to 20.20 s (6 runs) | 20.10 to 20.15 s (10 runs) |
| Servers stopped for 30 ms at 5.5 s | 21.71 s | 21.66 s |

One more run took 20.69 s. One box stopped waiting at 2.05 s, and no stalls were recorded in that run to confirm why.
The first guesses were wrong: neither the earlier alarm nor the shared wake-up of two models changed the serving time.

**Fix.** The simulator charges the calibration, and gives 20.17 s. The test omits a box's seconds after a stall from both sums, if a watcher of the cores measured
that stall and the box then took over 15% more than in the simulation. The limit is 3% of what remains, and a third must remain. With no measured stall nothing is omitted.

**Test.** `test_only_the_reaction_to_a_measured_stall_is_omitted` shows that an error of 3.5%, and a slow second with no stall before it, still fail.

**What remains.** A stall of all three boxes during the first round also costs them training steps, and the first variant is worse. The same test's count of wrong answers then failed in
two of three provoked runs (2,045 and 2,059 against 1,756, with a limit of 284), and once in six runs of the older build with no stall, where three runs shared three cores.
A server that blocks while its core runs other work is not excused.
