# JSON frames were refused after their deadline during a surge

**Found by.** Two independent tests, of the box's clients and of their histories (models).

**Symptom.** Beside 250 binary frames a second, JSON frames of 224 px were refused after up to 490 ms.

**Cause.** A job got 1 ms per batch. Its deadline was checked once, when it reached the head of the queue.

**Fix.** Every queued job, running or not, is refused once it has used 75% of the deadline, or 60% if a batch
is waiting. The stricter limit of a saturated box still applies only before a job starts, since it would
otherwise discard most work half done. A runnable job counts as a backlog: see [the starving
connections](bug-new-connections-starve.md).

**Cost.** A body that takes over 75% of the deadline to decode is refused, also on an idle box.

**Test.** `tests/box/serving/test_input_backlog.py`:
`test_bodies_that_are_decoded_between_long_batches_are_refused_in_time`.
