# An intermittently full disk evicted accepted labels

**Found by.** An independent test of the durable labels (a model), before their release.

**Symptom.** While another program filled and freed the disk in turn, 1,470 of 2,500 accepted labels were deleted
from a log at a fifth of its size limit. One label that was `dropped` and posted again was stored twice.

**Cause.** Each failed write ended its segment, and the log keeps 256 segments. Closing the buffered file also
retried the failed write, which could then succeed.

**Fix.** Records are written unbuffered, at an explicit offset. After a lack of space the writer keeps its segment,
and the next record overwrites the partial one.

**Cost.** A failed write no longer frees space by evicting the oldest segment.

**Test.** `test_intermittently_full_disk_evicts_nothing` and `test_failed_record_is_not_completed_when_space_returns`
in tests/box/storage/test_label_log.py.
