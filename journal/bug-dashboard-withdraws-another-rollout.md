# The dashboard's Withdraw aborted another rollout, and its card named the wrong version

**Found by.** An independent test of the dashboard in a browser (a model).

**Symptom.** Withdraw, pressed on one rollout and confirmed after another had started, aborted the second. A completed "Rollout of version 43" never said that its model is version 44,
so a rollback to 43 gave the model from before it. The card also claimed that every box had the model.

**Cause.** Only Next stage named its target. The card's text was fixed.

**Fix.** Withdraw sends the version that published the canary, and the command refuses another when it commits. A completed rollout's record names the version that has its model,
and both the card and the rollback's question say what the older number holds.

**Test.** `test_withdrawal_of_one_canary_spares_its_successor`, and the browser tests of `test_dashboard_operations.py`.
