# A run with faults could end before any round had followed them

**Found by** repeated runs of the chaos tests (a model).

**How it showed.** The first chaos test committed nothing in one of seven runs. Its last round held updates from
second 11, and closed at second 22. Both drifted boxes had alarms by then, but the runner froze the fleet.

**Cause.** The runner waits for the close of whichever round is open once all replicas are ready. A round that the
faults held open closes at about that moment, so a race decided whether it or its successor was the last.

**Fix.** If the open round is due already and rounds are short, the runner waits for its successor, as it did whenever
it lost the race. The test's assertions, scenario and seed are unchanged.

**Cost.** Such a run lasts one more round.

**Tests.** `tests/harness/test_recovery.py::test_a_round_that_faults_held_open_is_not_the_last`.
