# The dashboard cancelled a rollback after 30 s

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** With 55 kB/s between the replicas, the page said `this replica does not answer` and the version stayed. `mirabel rollback` succeeded in about 40 s.

**Cause.** The page aborted every command after 30 s, and a replica abandons the command of a client that has disconnected.

**Fix.** A rollback's 30 s restart at each renewal of its lease, for up to 10 minutes, as long as the command line waits.
A replica that stops answering is still reported after 30 s.

**Cost.** If the replica answers but the rollback hangs, the page waits for up to 10 minutes.

**Test.** `test_rollback_waits_while_the_replica_renews_its_lease`.
