# Concurrent changes of a box left a replica's tags stale

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** With packet loss between replicas, one of two acknowledged tags was missing from a replica's list,
and from its backup.

**Cause.** A write stored its entry in the cache when it returned, which could follow the refresh that had read
a later write.

**Fix.** Only a refresh writes the cache, and the backup reads the store.

**Cost.** One read after each change of a box.

**Test.** `tests/coordinator/api/test_command_lifetime.py`:
`test_late_reply_of_a_write_keeps_a_later_tag_in_the_cache`.
