# A PNG with a zeroed tail was answered, and its label accepted

**Found by.** An independent test of clients and models (a model).

**Symptom.** Of 100 files whose last 20 to 85% were zeros, all got 200, and 74 another answer than the intact file.
`convert-dataset` read them too.

**Cause.** Pillow verifies no CRC of the pixel data, and stops inflating before the stream's own checksum.

**Fix.** Requests and datasets verify the CRC of each IDAT chunk. A request's IDAT chunks must also be consecutive,
since one with a damaged type would be left out as metadata.

**Cost.** 0.3 ns for each byte of a PNG; admission predicts 1 ns. A file that ends within its last CRC is refused.

**Test.** tests/box/serving/test_damaged_png.py.
