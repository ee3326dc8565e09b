# A box missed its client's first pause in a surge

**Found by** an independent test of the [fix for slow cameras](bug-slow-cameras-refused-after-a-surge.md) (a model), before its release.

**Symptom.** A box with a latency target had a surge, 30 quiet seconds and another surge, in which its client paused for 120 ms. It answered 16 frames over 150 ms after they were due. 0.7.0 answered none so late.

**Cause.** The mean since the previous unusual gap replaced the mean gap, although it covered the whole quiet time. The pause then passed for a usual gap.

**Fix.** Only a gap of the last half second counts. None was late.

**Test.** `test_first_pause_in_a_surge_counts_whatever_preceded_the_surge`.
