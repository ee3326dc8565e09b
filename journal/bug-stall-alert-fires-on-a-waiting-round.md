# `MirabelRoundStalled` fired on a round that was waiting for uploads

**Found by.** A comparison of the documents (a model)

**Symptom.** The critical alert fired 90 s after the end of a round that may wait for 120 s, while `status` called it
healthy.

**Cause.** The limit of the wait had risen, and the rule had not.

**Fix.** It fires after 150 s. A round that nothing waits for still fires `MirabelRoundsBlocked` after 90 s.

**Test.** The healthy case of `test_each_rule_fires_on_its_fault_and_on_no_other` is now such a round.
