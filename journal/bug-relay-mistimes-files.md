# The relay played some files at under half speed

**Found by** an independent test of the clients (a model).

**Symptom.** The last frame of 3 s had the position 7.2 s in AVI with B-frames, and 9 s in an MPEG program stream.

**Cause.** PyAV invents presentation times that are out of order, and a missing timestamp counted as 0.

**Fix.** Positions follow FFmpeg's best-effort timestamps, from the last known one.

**Test.** `test_intact_file_has_every_frame` and `test_position_includes_a_long_gap`.

**Cost.** None. FFmpeg's own timestamp in a program stream can be one frame early.
