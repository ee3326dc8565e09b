# A box that got its canary back did not serve it

**Found by** an independent test of the fix for withdrawn models (a model), before any release had the bug.

**Symptom.** A box lost its tag and got it back within one version. It announced the canary, but served the stable model until its next
directive: for 2.6 s with a link, and for the whole of an outage.

**Cause.** Only a directive cleared the withdrawal in shared memory, and the directive that returns a canary comes before its selection.

**Fix.** The installer also updates the withdrawal after each selection, before it announces it.

**Cost.** One more call of `is_withdrawn` for each selection.

**Test.** `test_canary_that_returns_is_not_held_at_its_announcement`.
