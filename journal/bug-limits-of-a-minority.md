# Four limits of what replicas can know

**Found by.** The developers of earlier releases (models). All four remain, with tests in
tests/known_issues/test_two_faults_of_three.py and test_undetected_old_state.py.

| Symptom | Why it remains |
| --- | --- |
| One of three is being replaced and another dies, so there is no quorum until it returns | The last commit may be on only those two. The third cannot tell, so going on could lose it |
| A damaged log loses an entry that no replica confirmed, and a member diverges and is replaced | etcd acknowledges entries by itself, so any record of ours is later. The only remedy is never to restart on the second record alone, which breaks the promise that any majority resumes. No confirmed write is lost |
| A majority of old copies, with no second record and no box online, reuses version numbers | The state is exactly that of a fleet that was switched off when the copies were taken, which must resume. Numbers from a wall clock would make the promise depend on one |
| Two databases that differ in a revision wait for a third | Narrowed: a revision below its checksum's, or above the database's own, is now damage. One in between is [damage too](bug-slightly-raised-revision.md), unless release 0.2.0 wrote that key. A checksum cannot include the revision, which etcd assigns at the commit, and release 0.3.0 would take another checksum format for damage during an upgrade |

`test_checksum_covers_the_record_that_was_written_with_it` and the next test in
tests/coordinator/consensus/test_agreement.py show the narrowing. It costs nothing.

Each of the first three has two histories that leave the running replicas with the same bytes. The replicas must act
alike in both, so no rule can be right for both.

| Case | One history | The other |
| --- | --- | --- |
| A is empty, B is dead, C is intact | C has every commit | A and B committed one more while C was cut off. Going on would lose it, so they wait |
| A is dead, B restarts beside C | B lost power before it wrote an entry. A majority with second records must resume | B wrote and acknowledged the entry, A applied it, and B's disk then lost that block. Only A knows |
| Every running disk is a copy from one moment | The fleet was switched off then, and must resume | It ran on, and nothing that saw a later version is reachable |

`test_member_that_applied_a_lost_entry_changes_no_confirmed_value` runs the second row's other history.

**A failed attempt.** A member whose database is damaged still has its log, so the first argument does not cover it. With the rule
changed to let it vote beside one intact and one dead replica, etcd had a quorum and committed a write. But all six reads in 30 s failed with
`no majority confirms the etcd member's data`, and the member was not replaced (one run). Every result needs two databases that agree, and
a replacement needs a quorum without the member. The change was dropped.
