# A restore undid a tag that was set during an upgrade

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** A replica of 0.3.0 answered `tag` and `backup`. After the restore, the box had its previous tag.

**Cause.** Such a replica returns no record of the box, so the directory kept an older one. Its backup has no
revision, so that record counted as the later.

**Fix.** The command applies its tags to the older record. It also warns that a restore from an earlier backup may
not repeat the change.

**Cost.** None.

**Test.** `test_tag_that_a_replica_of_0_3_0_answered_is_not_undone_by_an_older_record`.
