# A restarted agent sent a refused update again

**Found by** an independent test of [the fix for held rounds](bug-update-not-resent-after-round-end.md) (a model).

**Symptom.** A revoked box's upload got a final 401. The box restarted with a new credential while the round was held open,
and that update counted.

**Cause.** The refusal was only in memory. That fix extended the time in which a restarted agent sends its stored update.

**Fix.** The agent records a final refusal beside the update.

**What remains.** A crash before that write, or a failed write, equals a refusal whose reply was lost. The replicas then judge the repeat.

**Cost.** One fsynced file per refusal. A box that restarts with a new credential contributes from the next round on.

**Test.** `test_refused_update_is_not_sent_after_a_restart`.
