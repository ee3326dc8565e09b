# A single replica never became ready with SQLite before 3.35

**Found by.** An independent test of earlier suspicions (a model).

**Symptom.** It waited with `near "RETURNING": syntax error`.

**Cause.** The compare-and-swap used that clause.

**Fix.** It reads the revision with a second statement in the same transaction.

**Cost.** None.

**Test.** `test_no_statement_has_the_returning_clause_of_sqlite_3_35` in
tests/coordinator/consensus/test_sqlite_store.py.
