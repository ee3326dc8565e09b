# Intact webcam frames got 400

**Found by.** An independent test of the serving fixes (a model), before any release had the bug.

**Symptom.** A real Motion JPEG frame, and files with zeros before their end marker, got 400 with "extraneous
bytes before marker". Version 0.3.0 answered them.

**Cause.** [The fix for damaged files](bug-damaged-jpeg-answered.md) took every warning of libjpeg for damage.
Many webcams leave a few arbitrary bytes before restart markers.

**Fix.** Ignoring that warning would hide later damage, since only the first is reported. Two cases of a baseline
file are accepted. Zeros before the end marker are padding if the decoder consumed at most 10 of them. An
`AVI1` frame whose first warning is of at most 32 bytes is decoded again with bytes added to every restart
interval: equal pixels show that no interval ran out of data.

**Cost.** A padded 960x720 frame took 6.8 ms to 96 px, against 2.1 ms in 0.3.0, and admission predicts three
decodings for every `AVI1` frame. Small damage to such a frame can pass: of 300 random deletions of each size,
133 of 16 bytes were accepted, with at most 0.6% of the pixel values changed, and none of 188 to 20,000 bytes.
Other files with non-zero unused bytes are still rejected, because a flipped bit looks the same.

**Test.** `tests/learning/test_jpeg.py`: `test_unused_bytes_after_complete_pixel_data_are_accepted` and
`test_unused_bytes_hide_no_missing_pixel_data`.

**A stricter check failed.** The real frame's only padding is one more byte of 1 bits, so a later attempt had libjpeg
count the unused bytes of every restart interval, and allowed only such fill bytes. It took 14.8 ms against 5.8, and
still accepted 133 of 300 deletions of 16 bytes, against 149. Huffman codes resynchronise, and those files have exactly
the right number of blocks. So do all four that the known issue's test finds, for which libjpeg gives no warning. Each
is a valid encoding of a slightly different picture, so no decoder can reject it. The attempt was dropped.
