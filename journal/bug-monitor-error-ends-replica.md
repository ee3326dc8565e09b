# An exception in a replica's monitoring ended its process

**Found by.** The developers of earlier fixes (models).

**Symptom.** An injected error in the list of warnings stopped the replica. Every replica computes that list from
the same reports.

**Cause.** All background tasks shared one task group.

**Fix.** The tasks for the status, the last reports and releasing memory log an exception and start again. Those of
the protocol and the controller, and the one that follows manifests, still end the process, because their state is
unknown after an error.

**Cost.** A lasting error logs a traceback each second, and leaves the status's warnings stale.

**Test.** `test_replica_survives_an_exception_in_its_monitor`.
