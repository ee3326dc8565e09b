# A PNG that lacked most of its rows got an answer

**Found by** an independent test of the clients (a model).

**Symptom.** 40 files had valid checksums, but their zlib streams ended after one row of 16. All got 200, over half of the answers were
wrong, and their labels were accepted. `convert-dataset` accepted such a file too.

**Cause.** Pillow takes the stream's end for success, and leaves the other rows zero.

**Fix.** If the last row is zero, or the file is interlaced, the stream's length is compared with the header's size.

**Cost.** Those files are decompressed twice: 27 to 36 ms instead of 15 to 20 at 1280x720. Admission predicts 3 ns more for each byte of any PNG.

**Test.** `test_png_whose_stream_ends_a_row_early_is_rejected`.
