# A replica's restart forgot a dead gateway and a worse model

**Found by.** An independent test of the limits, and a reading of the journal (both models)

**Symptom.** `MirabelGatewaySilent` resolved once one replica had restarted, and `MirabelModelWorse` once all had, as in
an upgrade.

**Cause.** Both tables were only in memory, and no later report brings them back.

**Fix.** They are saved with the boxes' last reports, and a starting replica also gets them from its peers, after the
frame's header, which older releases ignore. Every replica counts every label, so two states of the live error cannot be
added: the one with more recent labels wins. A gateway that was not silent gets 5 s from the replica's readiness, so a
restart raises no warning.

**Test.** `tests/coordinator/monitoring/test_restarts.py` and `test_model_worse_alert_fires_again_after_a_restart`.
