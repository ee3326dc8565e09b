# The second chaos test committed nothing in half of its runs

**Found by** an independent run of the test suite (a model): 7 failures in 13 runs.

**How it showed.** The faults hold round 1 open for 20 s. Boxes 2 and 3 get labels for round 2, crash, and boot
about when the replicas recover. If they reported `nothing_new`, round 2 had too few contributors.

**Cause.** A race exposed [the loss of labels' weight](label-use.md). A rebooted box that first heard
of round 2 counted its stored labels. One that still heard of round 1 started it, ran no step since its update was
stored already, and cleared the counts when round 2 began.

**Fix.** That bug's. The test is unchanged, and round 2 now has all four updates.

**Tests.** `test_promises_hold_under_chaos[2]`, and without the race
`tests/box/training/test_trainer.py::test_labels_outlast_one_round_with_no_step[rebooted_after_the_upload]`.
