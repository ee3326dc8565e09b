# A stream of labels kept the agent from its rounds

**Found by.** An independent test of the fixes of labels (a model).

**Symptom.** A box with one core was sent 600 labelled frames of 224 pixels a second, for 30 s. Its agent sent no report and
heard of no round for 32 s, in 0.5.0 too. At 250 a second the longest gap was 8 s, and on crowded cores 18 s.

**Cause.** A flush observed labels until the server's ring was empty, on the agent's event loop, and the server kept filling it.

**Fix.** A flush ends with the labels that were there at its start.

**Cost.** One subtraction for each flush. A flush of a full ring still takes seconds with such frames.

**Test.** `test_labels_that_arrive_during_a_flush_wait_for_the_next`
