# The first round of a drift recorded task weights that no box used

**Found by** an independent test of averaging (a model).

**How it showed.** The controller's weights were 0.11, 0.11 and 0.79 throughout a round. Its manifest had 0.30, 0.30 and 0.40.

**Cause.** Re-centring discards a round's steps and their count, but the sum of their task weights stayed. The mean
was then too large, and a clip to 1 hid that.

**Fix.** Both restarts, for re-centring and for scales, go through `_Round.restart_steps`, which clears the sum too.
The clip is gone. An update with no step since a restart is not built; it had no weight.

**Cost.** None measured.

**Test.** `tests/learning/test_recentering.py::test_a_recentered_update_records_the_task_weights_of_its_remaining_steps`.
