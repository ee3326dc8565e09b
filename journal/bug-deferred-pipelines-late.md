# Bursts on several pipelined connections were refused late

**Found by.** An independent check of clients' histories (a model).

**Symptom.** Eight connections that each sent 24 JPEG frames at once, beside 250 frames a second, got 36 to
321 refusals after their deadline.

**Cause.** The loop resumed one deferred pipeline, for 0.5 ms, per batch.

**Fix.** Deferred pipelines get half of each time slice, and count as a backlog: see [the starving
connections](bug-new-connections-starve.md).

**Cost.** As there.

**Test.** `tests/box/serving/test_input_backlog.py`: `test_deferred_pipelines_share_a_time_slice`.
