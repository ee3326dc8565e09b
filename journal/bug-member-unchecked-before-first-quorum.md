# A member that was damaged before its first quorum overwrote the only intact database

**Found by.** An independent test of the rebuild of damaged databases (a model).

**Symptom.** After a power cut one replica started alone. While it waited, its database and that of a stopped replica were
damaged. When the others started, it overwrote the intact database of the third, which was a snapshot behind. The fleet
needed a restore, which lost a confirmed tag.

**Cause.** [The check of a running member](bug-running-damaged-member-overwrites.md) began only after its first quorum.
Without the second record the member waited stopped, and then started on a check of any age, with the same result. A member
that restarted inside a replica that had once joined was not checked either.

**Fix.** A peer's start causes a check in every state of the member. A running one is monitored from its start. A stopped
one that had to wait is checked again before it starts. The check of a stopped member no longer depends on whether the
replica has joined before. Damage after the last check, or behind a cut link, remains a known issue.

**Cost.** While the others have no quorum, a member's start can take one more check of a copy, about 1 s. Every restart of
a member with 1,000 entries first polls the peers, which takes 1 s if one is silent.

**Test.** `test_member_that_is_damaged_before_its_first_quorum_does_not_overwrite_the_intact_database`.
