# A flipped bit in the SQLite schema crashed a single replica

**Found by.** An independent test of the replicated store (a model).

**Symptom.** The replica exited at every start with a `UnicodeDecodeError`, which named neither the file nor the remedy.

**Cause.** SQLite's message quotes the damaged text, which `sqlite3` cannot decode. Of 11,664 flips in the used bytes of a small database, 211 did that. Another 293 gave
`no such column`, `unsupported file format` or `readonly database`, which also ended the start.

**Fix.** Each of these counts as damage, so the replica waits with `lost committed writes`. The same flips now give that 5,481 times, and the right entries 6,183 times.

**Cost.** None.

**Test.** `test_damaged_schema_or_header_names_the_remedy` in `tests/coordinator/consensus/test_sqlite_store.py`.
