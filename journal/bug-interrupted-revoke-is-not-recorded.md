# A restore revived a credential whose `revoke` was interrupted

**Found by** an independent test of the operator's tools (a model).

**Symptom.** With one replica down, `revoke` printed nothing for 5 s, and was ended with Ctrl-C. The box was revoked.
After a restore from the same directory its credential worked again.

**Cause.** A regression. The replica waits for its peers between the write and the reply, and the command recorded the
change only after the reply.

**Fix.** While a box's command waits, it reads that box's entry every 0.2 s and records it. That covers any signal.

**What remains.** A command that dies between the write and its next read has recorded nothing, as in 0.3.0. An
interrupted `viewer-credential` has printed no credential, and is recorded when it is repeated.

**Cost.** Five reads a second during a slow command.

**Test.** `test_change_is_recorded_while_the_command_waits`.
