# `MirabelModelWorse` missed a drift while no round committed

**Found by.** An independent test of a pilot (a model)

**Symptom.** An hour after the last commit, 5 minutes at 80% wrong did not fire it. `status` never gave that warning,
and the page gave it only for the stable model.

**Cause.** The newest window was a whole version, so the current error was the mean of its lifetime.

**Fix.** A version that lasts starts a new interval every two round periods, and the trend takes intervals as it took
versions. A fleet that commits has one for each version, as before. One function gives the warning to `status`, the page
and `fleet_warnings`.

**Test.** `test_model_worse_alert_fires_on_a_drift_an_hour_after_the_last_commit`.
