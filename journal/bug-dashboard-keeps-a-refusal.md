# The dashboard kept a refusal beside the next canary

**Found by.** An independent test of the dashboard (a model)

**Symptom.** "Not confirmed: version 28 has no canary" stayed for 30 s beside a new canary.

**Cause.** Only a command that succeeded had a state to compare later figures with.

**Fix.** After a refusal the page reads the state again, and removes the message once the canary or the freeze differs.
Its last figures would not do: they can be from before the change that caused the refusal.

**Test.** `test_refusal_of_a_withdrawal_ends_with_the_next_canary`.
