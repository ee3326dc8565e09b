# One update erased the others' running statistics

**Found by.** An independent test of suspected faults (a model).

**Symptom.** An update with zero parameters and 2^40 examples left the committed means near 0, although the manifest
gave it little weight.

**Cause.** The running sum holds each update times its unclipped score. The guard against cancellation in float32 looked
only at the parameters' norm.

**Fix.** The guard applies to the parameters and to the statistics separately.

**Cost.** Such a round reads its updates from disk.

**Test.** `test_an_update_of_only_statistics_does_not_drown_the_others_in_rounding_error` in
tests/coordinator/test_running_sums.py.
