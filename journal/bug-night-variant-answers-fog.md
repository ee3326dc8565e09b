# The night's variant answered fog

**Found by** an independent test of models and learning (a model).

**Symptom.** A bus that drove from night into bright fog was 36% right, against 70% with version 1.

**Cause.** A camera that matched no variant kept its own if it was much nearer to that signature than to normal frames. Both drifts lower the contrast.

**Fix.** Outside the signature's radius, a camera stays only along the signature's own direction. It follows from [one rule](camera-evidence.md).

**Test.** `test_night_variant_ends_with_the_night`.

**Cost.** A fading drift leaves its variant sooner.
