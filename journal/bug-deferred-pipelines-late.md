# Bursts on several pipelined connections were refused late

**Found by.** An independent check of clients' histories (a model).

**Symptom.** Eight connections that each sent 24 JPEG frames at once, beside 250 frames a second, got 36 to
321 refusals after their deadline.

**Cause.** The loop resumed one deferred pipeline, for 0.5 ms, per batch.

**Fix.** Deferred pipelines get half of each time slice, and count as a backlog: see [the starving
connections](bug-new-connections-starve.md).

That still left late refusals in five of seven runs. The time that admission left for the backlog was not applied
when a request joined an older one's batch, so the plan was repaired, the older request expired, and the refusals
behind it were late too. With that corrected, four runs had no late refusal. Two had 3 and 5 replies of
`late: slowdown` on a heavily loaded host, as the same bursts had without pipelining.

**Cost.** As there.

**Test.** `tests/box/serving/test_input_backlog.py`: `test_deferred_pipelines_share_a_time_slice`.
