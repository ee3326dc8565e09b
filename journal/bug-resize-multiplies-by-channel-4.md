# Resizing erased the colours of a 4-channel image where its last channel was 0

**Found by** an independent test of the clients (a model).

**Symptom.** A model for RGB and a motion mask answered at chance for PNG files of twice its input size.

**Cause.** Pillow resizes RGBA with the colours multiplied by the fourth channel, in 8 bits.

**Fix.** Each channel is resized alone.

**Cost.** A 4-channel model that was fitted on resized transparent images now sees the colours under the transparent pixels.

**Test.** `test_resizing_keeps_four_channels_independent`.
