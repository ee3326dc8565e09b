# After a gap in coverage, one box's alarm ended the fleet's round

**Found by** an independent test of the fixes of monitoring (a model).

**Symptom.** Five boxes were silent for 30 s. The first to report raised an alarm, and the round ended early.

**Cause.** Silent boxes no longer count as a part of the fleet, so that box was "all of a smaller fleet".

**Fix.** For a quarter of a period after every box was silent, all known boxes count, unless most of them have reported.

**Cost.** If only one or two boxes of a larger fleet return, their early commit can come up to 30 s later.

**Test.** `tests/learning/test_early_commits.py::test_first_boxes_after_a_gap_in_coverage_are_not_the_whole_fleet`
