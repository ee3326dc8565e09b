# A restore replaced a tag of its backup with an older one

**Found by.** An independent test of the fixes of the operator's tools (a model).

**Symptom.** In a rolling upgrade, a box was tagged through a new replica and then through an old one. A restore
of a later backup brought the first tag back.

**Cause.** Records were ordered by a counter in the box's entry, which a replica of 0.3.0 drops when it writes.

**Fix.** Records and backups name the last restore and the metadata store's revision, which every writer
advances. The counter is gone.

**Cost.** A backup from a replica of 0.3.0 has no revision, so every record counts as later.

**Test.** `test_tag_that_an_earlier_release_wrote_outranks_an_older_record` and
`test_records_are_ordered_across_restores`.
