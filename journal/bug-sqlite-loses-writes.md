# One flipped bit in SQLite's log undid confirmed writes

**Found by.** An independent test of the coordinators (a model).

**Symptom.** A single replica became ready without a revocation, or with a lower version.

**Cause.** SQLite takes a frame with a wrong checksum for the end of its log. Its database pages have no
checksums at all.

**Fix.** The highest revision is saved in a separate file before any result is returned, and each entry has a
checksum in a second table. Both are verified at start, and the checksums at each read. `journal_mode =
DELETE` would have covered only the log.

**Cost.** Two more fsyncs for each write of a single replica, a new file and a new table. Earlier databases
get both at their first start.

**Test.** `test_one_flipped_bit_stops_the_store` in tests/coordinator/consensus/test_sqlite_store.py.
