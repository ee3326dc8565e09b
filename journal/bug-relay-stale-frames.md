# The relay sent frames that were seconds old, under the present time

**Found by** an independent test of the clients (a model).

**Symptom.** After a stall of 3 s on a link with twice the bitrate, 115 of 249 frames were up to 3 s older than their `time`. On a
slow link the lag grew without limit. None was dropped.

**Cause.** A frame counted as fresh if its read had waited 2 ms. On a link of finite speed every read waits.

**Fix.** With timestamps, lag is measured against the frame with the least delay, and that origin moves later by at most 0.2%.
Without them, frames after a stall are a backlog while they arrive faster than before.

**Test.** `test_backlog_keeps_its_capture_times`, `test_growing_lag_of_a_slow_link_is_not_forgiven` and
`test_pictures_have_their_true_index_and_time`.

**Cost.** A camera whose timestamps run over 0.2% slow looks like a slow link: it is reconnected whenever it has been 0.5 s behind
for `--timeout`. A slow link stays invisible without timestamps.
