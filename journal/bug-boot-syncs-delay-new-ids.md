# A boot's fsyncs kept new ids from the disk

**Found by** an independent test of the fixes to stored frames and ids (a model).

**Symptom.** With 128 segments and 30 ms per fsync, a box that was stopped 2 s after its start lost all new ids. The
labels of 20 reused ids were accepted for the earlier frames.

**Cause.** A regression: the store synced every segment before its first write, which outlasted the drain.

**Fix.** A boot syncs the newest two segments. Each periodic sync then takes one more, after the new records.

**Cost.** If a killed server wrote to more than two segments in its last second, the others become durable later.

**Test.** `test_boot_defers_the_sync_of_older_segments`.
