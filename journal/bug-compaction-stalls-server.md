# Compacting a large label log made requests late

**Found by.** An independent test of the fixes of labels (a model).

**Symptom.** With 224-pixel frames, one core and `label_log_bytes_max` of 2.5 GB, six replies took 208 to 390 ms, and the server's
peak memory rose from 636 to 1,510 MB. With 1 GB the slowest took 113 ms.

**Cause.** A compaction encoded its whole file in one call and then copied it, and a read copied every record at once. Each of
these holds the GIL, in the server's process.

**Fix.** The file has the same format, but is encoded, written and read a record at a time.

**Cost.** The waiting labels of one segment are still in memory once.

**Test.** `test_compaction_copies_no_whole_segment`
