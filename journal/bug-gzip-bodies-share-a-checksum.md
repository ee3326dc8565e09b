# Different gzip bodies had one checksum

**Found by** an independent test of the fixes to stored frames and ids (a model).

**Symptom.** With reused ids and gzip bodies of one stored block, the labels of 258 refused frames were stored with
earlier frames.

**Cause.** The checksum was CRC-32, which is constant for data that ends with its own CRC-32, as a gzip member does.

**Fix.** It is 32 bits of Python's keyed hash. No checksum leaves the process.

**Cost.** None measured: 38 µs for 224x224x3, against 41 µs.

**Test.** `test_refusal_of_a_compressed_body_allows_only_a_retry`.
