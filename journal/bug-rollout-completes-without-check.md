# `rollout advance` gave every box a model that `promote` had refused

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** After `gate-data` showed the canary to be near 0% right, `promote` refused it. `rollout advance` to 100% committed it, with no `--force`.

**Cause.** The check was built by the HTTP routes of `publish` and `promote`. The last stage called the promotion without it, from the command and from the leader's driver.

**Fix.** `coordinator/api/change_checks.py` has the check, and `advance_rollout` cannot be called without one. A rollout whose promotion is refused waits, shows the cause in `status`,
and measures again once a round period.

**Rejected.** Remembering that `publish` was forced. That consent was for a share of the fleet, and for the gate's data of that day.

**Test.** `test_last_stage_is_refused_like_a_promotion`, `test_rollout_that_passed_waits_if_its_promotion_is_refused`.
