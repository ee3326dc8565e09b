# A disk that hung for 100,000 requests emptied the stored frames

**Found by** a review of the frame store (a model).

**Symptom.** After the hang, labels for all earlier frames were `unknown`.

**Cause.** An id that did not fit in the queue was forgotten, and might repeat any stored one.

**Fix.** Such ids go into a bitmap of their hashes, which has no false negatives. After the queue has been written,
every record that matches is marked as repeated. Until then, a restart empties the store.

**Cost.** Up to 8 MiB. By calculation, each 100,000 ids past the queue make 0.15% of the other frames `ambiguous`.
The frames of the requests during the hang are still not stored.

**Test.** `test_earlier_frames_survive_a_hang_that_fills_the_queue` and
`test_id_that_does_not_fit_in_the_queue_is_ambiguous`.
