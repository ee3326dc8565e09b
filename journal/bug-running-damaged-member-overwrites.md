# A running damaged member overwrote the only intact database

**Found by.** An independent test of the rebuild of damaged databases (a model).

**Symptom.** Two databases of three were damaged, one of them while its member ran without a quorum. The intact replica
was so far behind that it needed a snapshot. When it returned, all three databases had the damaged value, no replica became
ready, and `backup` found no intact database (2 of 2 runs). If both damaged replicas restarted first, they were rebuilt.

**Cause.** A member checked its database before its process first joined, and later only with a quorum. The intact member's
return gave it that quorum, and as the leader it sent its database before the next check.

**Fix.** A running member verifies its checksums with a serializable read whenever a peer's process starts, and that peer's
member waits for the result. That read alone missed the damage in 3 of 4 runs, because etcd still returned the old value
while it sent the damaged file. So without a quorum the member also checks a copy of its files. It repeats the read
every 5 s while it has no quorum. Damage that arises after the last check, or a cut
link that heals before the next one, can still reach the intact member. `backup` can then save its
[retained database](bug-rebuild-overwrites-intact-databases.md).

**Cost.** A starting replica waits for one read of each running peer's database, and about 1 s more if they have no quorum.

**Test.** `test_running_damaged_member_does_not_overwrite_the_only_intact_database`.
