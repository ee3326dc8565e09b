# One flipped bit in a stored frame's index refused a whole body of labels

**Found by.** Suspected in an independent test (a model).

**Symptom.** The body got 400 `1 labels for 3 rows`, however often it was posted.

**Cause.** The label was validated against the record's task and row count before the record's checksum was read.

**Fix.** A label is invalid only if its stored answer passes the checksum. Otherwise it is `unknown`.

**Cost.** An invalid label for a frame that was not kept is `unknown`, and no longer 400.

**Test.** `test_damaged_row_count_loses_only_its_label` in tests/box/storage/test_frames.py.
