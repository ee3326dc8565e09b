# Ctrl-C during `publish` did not stop it

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** The command exited during the gate, and the model was committed 10 s later.

**Cause.** A handler outlived its connection.

**Fix.** A command's handler is cancelled when its client disconnects, also in a worker, which then closes its
connection to the replica.

**Cost.** A command that is cancelled after its fence leaves the round closed to uploads, as a crash there does.

**Test.** `tests/coordinator/api/test_command_lifetime.py`: `test_command_ends_when_its_client_disconnects`.
