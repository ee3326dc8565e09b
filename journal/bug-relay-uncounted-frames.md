# Frames vanished from the relay with no count

**Found by** an independent test of the clients (a model).

**Symptom.** Three lost RTP packets of H.265 removed 132 of 430 frames, with `0 dropped`, and every later `frame` was too low.

**Cause.** The relay numbered the pictures that the decoder returned.

**Fix.** After a loss, the timestamps give the count of missing frames. After other damage, the packets with no picture do.

**Test.** `test_frames_without_their_reference_are_dropped_and_counted`.

**Cost.** With a variable frame rate the count is an estimate.
