# A revoked or dead box prevented a small fleet's early commit

**Found by** an independent test that followed leads from the code (a model).

**Symptom.** Of three boxes one was revoked and two alarmed. The round ended after 112 s, not 12 s.

**Cause.** `EarlyCommitRule` never forgot a box.

**Fix.** It excludes the revoked and silent boxes, and then checks again for an onset. Silence is the
monitor's, so an outage of the replicas does not shrink the fleet.

**Cost.** None.

**Test.**
`tests/coordinator/monitoring/test_outages.py::test_small_fleet_commits_early_without_its_inactive_boxes`
