# PNG files with many bytes per pixel took far longer than admission predicted

**Found by.** An independent test of the serving fixes (a model), which timed the decoder on 36 kinds of file.

**Symptom.** A 16-bit RGBA file of 1280x720 took 66 to 75 ms, against a prediction of 21. Its batch waits for it.

**Cause.** The prediction counted pixels, but decompression and filtering cost time for each byte.

**Fix.** The prediction grows with the bytes per pixel beyond 8-bit RGB.

**Cost.** Such files are refused at a smaller size.

**Open.** Files of noise still take up to 1.8 times their prediction, and nothing interrupts a decoder.

**Test.** `tests/box/serving/test_decode_prediction.py`.
