# Resizing erases the colours of a 4-channel image where its last channel is 0 (open)

**Found by** an independent test of the clients (a model).

**Symptom.** A model for RGB and a motion mask answered at chance for PNG files of twice its input size.

**Cause.** Pillow resizes RGBA with the colours multiplied by the fourth channel, in 8 bits.

**Failed attempt.** Resizing each channel alone fixed that case, and was undone. An independent test (a model) showed that a stored model for
transparent images then went from 0% to 17-22% wrong, within one version. A model file does not state what its fourth channel means.
Send such frames as tensors, or as PNG files of the input's size.

**Test.** `test_resizing_keeps_four_channels_independent` is expected to fail.
