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

**A failed attempt at the rest.** A member that had received a damaged database moved its retained one back, truncated its log before the
received snapshot, and rejoined as unproven. `test_fleet_recovers_from_damage_that_a_leader_sends_before_its_next_check` then passed (one run).
But the member forgot what it had acknowledged. In a second experiment its log fell from 1,115 entries to 9, and its term from 5 to 4, with its vote.
After one more restart it formed a quorum with the third replica, which reused term 5 and lacked a key that etcd had committed (one run; the key was
written to etcd directly). That breaks Raft, so the change was dropped. A safe version must keep the vote, stay unproven across restarts, and
change three files atomically. That was not tried.
