# A majority confirmed stale reads

**Found by.** An independent test of the coordinators (a model).

**Symptom.** With one flipped bit in `consistent_index`, a member applied no entry and was never replaced. Its
replica served a revoked box.

**Cause.** Peers confirmed a result at the requester's own revision, which shows only that it was once true.

**Fix.** A confirmation carries the peer's newest revision, and counts only if the member reaches it. A read
is then repeated at that revision, which also covers a stale read from a paused leader. A record with a lower
revision than its checksum's is now damage too.

**Cost.** One field in a confirmation. A read that overlaps a write costs two local reads, and a second
confirmation if its result changed.

**Test.** `test_member_that_applies_no_entries_gives_no_stale_read_and_is_replaced` in
tests/coordinator/consensus/test_damage.py, and the last test in
tests/coordinator/consensus/test_etcd_client.py.
