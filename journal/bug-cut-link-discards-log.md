# A cut link made a replica discard its intact etcd log

**Found by.** An independent test of the coordinators (a model).

**Symptom.** A replica restarted while it could not reach the etcd leader. After 30 s it removed its own
voter. One lost disk of three then left no replica that served any version.

**Cause.** Two failures to catch up counted as damage. So did any two exits whose output matched none of ten
phrases. A crash between the removal and the new member's first write also made the removed files current
again.

**Fix.** A member that does not catch up is only restarted. An exit counts if it is a panic or a removal, if a
file is unreadable, or if it repeats on a copy run alone while an empty member runs. Files are marked before
their member is removed. Asking the member whether it has heard from a leader was rejected on paper: etcd
serves no client before it has joined a quorum.

**Cost.** A member that hangs on damaged files needs [a check of its own](bug-hung-member-never-replaced.md).

**Test.** The first three in tests/coordinator/consensus/test_replacement.py, and
`benchmarks.membership.random_faults --partitions`.
