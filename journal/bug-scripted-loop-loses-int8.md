# `%` in a TorchScript loop lost INT8

**Found by** an independent test of the fixes to models (a model).

**Symptom.** After an upgrade, an INT8 fleet was served in float32.

**Cause.** A regression: the corrected `%` reads a constant from outside the loop. The INT8 graph dropped the nodes
that only a subgraph reads.

**Fix.** The reads of subgraphs count.

**What remains.** The exact `%` is slower than the wrong one. On every pixel of a 96 px frame, it raised the median
latency from 0.57 to 0.90 ms, and in a loop of three from 0.87 to 1.71 ms.

**Test.** `test_loop_that_reads_an_outer_constant_is_served_in_int8`.
