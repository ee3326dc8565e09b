# The relay exited at a colour matrix that FFmpeg's scaler lacks

**Found by** an independent test of the clients (a model), and the comparison with specifications.

**Symptom.** `[Errno 95] Operation not supported` at the first frame of YCgCo or constant-luminance BT.2020.

**Cause.** The scaler's error ended the relay.

**Fix.** NumPy converts those two, and a matrix derived from common primaries is looked up. Any other frame that cannot be
converted is dropped, with one message.

**Test.** `test_matrix_that_the_scaler_lacks_is_applied` and `test_frame_that_cannot_be_converted_is_dropped`.

**Cost.** None for other matrices. ICtCp is still not converted.
