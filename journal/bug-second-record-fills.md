# etcd's log outgrew the documented 256 MB

**Found by.** An independent test of earlier suspicions (a model).

**Symptom.** Every member exited with ENOSPC at the log's third rotation.

**Cause.** Two retained segments, one that awaits the purge and a preallocated one are 256,000,000 bytes. A
replaced member's preallocated segment also stayed beside its successor's two.

**Fix.** etcd retains one segment, and a replacement deletes the preallocated one first.

**Cost.** A member whose newest snapshot file is damaged can less often fall back on an older one, and is then
replaced.

**Test.** tests/coordinator/consensus/test_log_size.py.
