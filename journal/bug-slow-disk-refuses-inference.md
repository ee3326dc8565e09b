# With stored frames, a slow disk made the box refuse every request

**Found by.** Independent test of the box (a model).

**Symptom.** After 45 s of labels whose clients gave up, 200 of 200 requests got `refused: connections`.

**Cause.** A label waited for the disk with no timeout, on a paused connection that did not see its client close.

**Fix.** A label request no longer pauses its connection, and gets 504 once the disk has made no progress for 2 s.
Waiting labels have their own queue, so their bytes cannot refuse an inference request.

**Cost.** Waiting label bodies may take `buffered_bytes_max` of their own.

**Test.** `test_abandoned_label_requests_release_their_connections` in tests/box/serving/test_label_durability.py.
