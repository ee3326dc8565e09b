# Without the `[restore]` table, `status` advised another restore

**Found by.** A lead from an independent test of the coordinators (a model).

**Symptom.** The table was removed from all three configurations of a restored fleet. Each replica said `no replica has any data; restore a
backup`. That would have discarded every later round, although the fleet ran again once the table was back.

**Cause.** The table selects the names of the metadata files, and a replica looked at no others.

**Fix.** A replica that cannot start, and has the files of a later restore, names the table and its `first_version`. That applies to SQLite too.

**Cost.** None.

**Test.** `test_missing_restore_table_is_named`.
