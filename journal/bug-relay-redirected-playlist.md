# A redirected HLS playlist never played with `--source-ca-file`

**Found by** an independent test of the relay's fixes (a model).

**Symptom.** The relay reconnected without end, with no line.

**Cause.** Python follows the redirect, so FFmpeg resolved the segments' URLs against the former location.

**Fix.** A redirected playlist's URLs are made absolute.

**Test.** `test_segments_are_relative_to_the_redirected_playlist`.

**Cost.** None.
