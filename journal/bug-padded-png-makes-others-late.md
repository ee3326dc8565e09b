# A padded PNG took 20 times its predicted time

**Found by** an independent test of the box's clients (a model).

**Symptom.** A valid 28x28 PNG of 3 MB was admitted on a prediction of 18 ms, took 400 ms, and made 99 of another client's 1,101 requests late.

**Cause.** The prediction is 6 ns a byte. zlib builds its tables for each block, so empty Huffman blocks of 11 bytes take 70 to 130 ns a byte. No header states the number of blocks, and Python's zlib cannot count them.

**Fix.** Pixel data of over twice the rows' size plus 64 KiB is refused before admission. Within that, a large image or many files could still be slow, so Pillow reads a request's PNG files through an object that stops at two to three times the predicted CPU time. It [allows for a slower CPU and for stalls](bug-slow-cpu-refuses-valid-png.md). 24 ordinary 720p files used at most 0.9 of their prediction. Inflating the stream ourselves would separate the two cases more sharply, but repeats work for every file.

**Tests.** `tests/box/serving/test_decode_prediction.py`.
