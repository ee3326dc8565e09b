# `MirabelNoCommit` was silent while no box could reach the replicas

**Found by** an independent test of the fix for idle fleets (a model), before any release had the bug.

**Symptom.** With every link cut, no alert fired in 16 skipped rounds. `MirabelBoxesWentSilent` covers only an outage's first 10 minutes.

**Cause.** `offline` was an idle absence, even if no box reported.

**Fix.** A round is not idle if every unrevoked box is offline.

**Cost.** As in 0.5.0, the alert fires for a fleet whose boxes are all switched off. The replicas cannot tell that from an outage.

**Test.** `test_no_commit_alert_fires_only_if_a_box_had_an_update`.
