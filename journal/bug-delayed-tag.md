# A delayed attempt of `tag` overwrote a later one

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** A paused replica continued and applied the request of a command that had failed over and ended.

**Cause.** The handler ignored the command's revision and id.

**Fix.** `BoxCommands` checks them for `tag`, `enroll` and `revoke`. The revision of a command that sets tags
covers the registry's entry.

**Cost.** Two or three more reads of the store for each request. A command that fails over between a 0.3.0
replica and a newer one may get 409.

**Test.** `tests/coordinator/api/test_command_lifetime.py`: `test_delayed_attempt_of_a_tag_keeps_a_later_tag`.
