# A restarted agent resends a refused update, which then counts (open)

**Found by.** An independent test of [the fix that resends stored updates](bug-update-not-resent-after-round-end.md) (a model).

**Symptom.** After `revoke` and `enroll`, an upload got 401 and the box logged `refused`. The box restarted with its new credential
after the round's end, while the round was still open. It sent the same update, got a receipt, and the next version counted it once.

**Cause.** The refusal is only in memory, so a new agent resumes any stored update. That fix extended this past the round's end.

**Not fixed.** No fix has been tried. The `update` file could record the refusal.

**Test.** `test_restarted_agent_does_not_resend_a_refused_update` restarts the agent before the round's end, and is expected to fail.
