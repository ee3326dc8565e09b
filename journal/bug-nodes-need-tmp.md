# A gateway or replica did not start without a writable /tmp

**Found by.** An independent pilot deployment (a model).

**Symptom.** `No usable temporary directory found`, as in a pod with a read-only root.

**Cause.** The certificates and keys for child processes were copied to temporary files.

**Fix.** They are copied to memory files.

**Test.** `test_replicas_and_their_gateways_need_no_temporary_directory`.
