# The dashboard kept box ids on the page after a sign-in as the viewer

**Found by** an independent test of the operator's tools (a model).

**How it showed.** The operator looked up a round, and then signed in with the viewer's credential. "Who took part" still listed the boxes.

**Cause.** A sign-in cleared that table's message, but not its rows.

**Fix.** It clears both.

**Test.** `test_sign_in_removes_the_participants_that_another_credential_read`.
