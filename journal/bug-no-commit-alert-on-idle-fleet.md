# `MirabelNoCommit` fired on a healthy fleet without labels

**Found by** an independent trial of a first deployment (a model).

**Symptom.** With clean frames and no labels, every round is skipped as `no_updates`, and the alert fired after 30 minutes.

**Cause.** The rule counted every skipped round.

**Fix.** The rule subtracts `mirabel_idle_rounds_total`: rounds with no update, in which no box was absent for a failure such as `trainer_late`.
Excluding every `no_updates` would have hidden a fleet whose uploads all fail.

**Cost.** One series. The new rule ignores a replica of 0.5.0, which does not export it.

**Test.** `test_no_commit_alert_fires_only_if_a_box_had_an_update`.
