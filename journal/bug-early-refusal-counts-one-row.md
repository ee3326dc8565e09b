# A request that was refused before its decoding counted as one row

**Found by** an independent test of the clients (a model).

**Symptom.** With JSON requests of 8 rows, a client had 47% of its rows refused, and the box reported 10%.

**Cause.** Only a decoded request had a row count.

**Fix.** A refusal reads the row count from a `shape` in the first or last 2 KiB of the JSON, or the first 2 KiB of compressed JSON. In the rerun, the box and the client both counted 1,080 of 2,336 rows. A `shape` elsewhere, as after the data in compressed JSON, still counts as one row, because the time to find it would grow with the body.

Since 0.5.0 a refusal inflates up to 32 KiB, and past that takes the row count of the route's last compressed request.

**Cost.** 1 to 4 µs for such a refusal, and up to about 0.1 ms if the body is compressed.

**Test.** `tests/box/serving/test_refused_rows.py`.
