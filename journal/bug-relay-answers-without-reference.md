# The relay answered pictures that lacked their reference

**Found by** an independent test of the clients (a model).

**Symptom.** 68 answers for differences on a grey picture after connecting to an MPEG-4 camera, and wrong regions after a lost
H.264 packet.

**Cause.** No first keyframe was required, and only the picture's own flag counted, which a missing reference does not set.

**Fix.** A picture is intact only if no packet since its keyframe was damaged or lost. FFmpeg's log supplies RTP losses and gaps
in H.264's frame numbers.

**Test.** `test_frames_before_the_first_keyframe_are_dropped` and `test_frames_without_their_reference_are_dropped_and_counted`.

**Cost.** One lost packet drops the frames up to the next keyframe.
