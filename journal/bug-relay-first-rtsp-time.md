# An RTSP connection's first frame had a late time

**Found by** an independent test of the relay's fixes (a model).

**Symptom.** At one frame a second, the first line's `time` was 4.8 s after its capture, and the others' 0.8 s.

**Cause.** FFmpeg gives the first packet no timestamp, so it counted as arriving at the end of the opening.

**Fix.** It takes the next packet's timestamp.

**Test.** `test_first_frame_of_a_slow_rtsp_camera_has_its_true_time`.

**Cost.** If that frame is fresh, its `time` can still be one frame interval late.
