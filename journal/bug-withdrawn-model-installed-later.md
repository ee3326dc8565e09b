# A box began to serve a model 17 s after its rollback

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** A box with 800 kbit/s was downloading a bad model when `rollback` returned. It finished the download, although it had heard of the rollback, and served that model
for a second whole download: 4% right against 90%. After an outage it resumed the withdrawn file, several commits later.

**Cause.** Nothing ended a fetch in progress. An interrupted one was judged by the newest version's missing delta, which one later commit hides.

**Fix.** One predicate, `ModelPlanner.is_withdrawn`: the file is older than the last command that replaced the models, or is a canary that the box is no longer offered. Each directive ends
the transfer of such a file. The predicate is checked again after the file is written, which deletes it, and just before the announcement.
If the model was already announced, the agent tells the server through shared memory, and the server holds that swap.

**Rejected.** Ending the download of any variant that a later version lacks. On a slow link, merges and evictions could then keep a box from finishing any.

**Test.** `tests/box/agent/test_withdrawn_models.py`; nine of its first ten cases failed before. `test_server_does_not_swap_to_a_model_that_was_withdrawn_during_its_load`.
