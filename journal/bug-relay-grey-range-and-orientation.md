# The relay ignored a grey video's range, and turned only keyframes

**Found by** an independent test of the clients (a model).

**Symptom.** Black and white reached the box as 16 and 235. 48 of 50 frames with an orientation message were sideways.

**Cause.** The scaler takes grey as full range. FFmpeg attaches the message only to the frame that carries it.

**Fix.** The relay expands the range, and keeps an orientation until the next keyframe.
For H.264 it lasts one frame more, since FFmpeg's own filter writes the message after the keyframe.

**Test.** `test_range_of_grey_video_is_applied` and `test_orientation_message_applies_to_the_following_frames`.

**Cost.** Where H.264 drops its orientation at a keyframe, that one frame keeps the old one.
