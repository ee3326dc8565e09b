# A slow CPU made valid PNG files invalid

**Found by** an independent test of the box's inputs (a model), before any release had it.

**Symptom.** Beside a real-time thread that woke every 20 us on the box's core, 26 of 180 valid 640x480 files got 400, 11 of them from Pillow's default encoder. A second run, at 10 us, had none. On an idle core, files with zlib's smallest blocks (`memLevel` 1) and a black last row were refused too.

**Cause.** The [time budget](bug-padded-png-makes-others-late.md) was twice the prediction, at the CPU speed that the process had measured once. An ordinary file takes 0.9 of its prediction, and a thread's CPU time also counts interrupts, a lower clock rate and the host's stalls. A file that is interlaced, or ends in a black row, is inflated twice.

**Fix.** Before it refuses a file, the budget measures the CPU's speed again, and scales with it. A step counts for at most what its bytes can cost, so a stall adds 2 ms. Each inflated byte adds 10 ns to the budget. Eight runs then refused none of 1,440 files, and two of three had refused one without those 10 ns.

**Cost.** A padded file is stopped after about three times its prediction, and not two.

**Limit.** The verdict still depends on time. A file with the smallest blocks that is inflated twice uses up to 0.9 of its budget. Counting the blocks would be exact, but Python's zlib does not report them.

**Tests.** `tests/box/serving/test_decode_prediction.py`.
