# A running damaged member overwrites the only intact database

**Found by.** An independent test of the rebuild of damaged databases (a model).

**Symptom.** Two databases of three were damaged, one of them while its member ran without a quorum. The intact replica
was so far behind that it needed a snapshot. When it returned, all three databases had the damaged value, no replica became
ready, and `backup` found no intact database (2 of 2 runs). If both damaged replicas restart first, they are rebuilt.

**Cause.** A member checks its database before its process first joins, and later only with a quorum. The intact member's
return gives it that quorum, and as the leader it sends its database before the next check.

**Not fixed.** No fix has been tried. A member could check its checksums with a serializable read while it has no quorum, or
a lagging member could keep its files until the new database is verified.

**Test.** tests/known_issues/test_running_damaged_member.py is expected to fail.
