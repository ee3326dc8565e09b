# INT8 probabilities differ from the float model's (no bug)

**Found by** an earlier release's known issues, which give a difference of up to 0.3. That figure was not measured again.

**Symptom.** In the test's one-layer model, probabilities differ by up to 0.004.

**The promise.** An answer equals a forward pass of the exported model. In INT8 that is the quantised model, which the gate
measures and `parameters.precision` names. [`auto`](../docs/models.md#int8) bounds the features' error and the loss of accuracy, and no
document bounds the probabilities. A client that tuned a threshold on the float model still gets other results.

**Cause, and why equality is impossible.** An 8-bit activation has 256 levels. Two inputs whose activations round to the same
levels get one answer, although the float model gives them two. A head multiplies that difference by its weights, which
training changes in every version, so a bound that `fit` measures does not hold for later versions or other frames.

**Attempt.** `auto` also required probabilities within 1e-4 on the gate's rows, the tolerance of the float32 graph. Two test
models with every layer in INT8 differed by 0.007 and 0.024, so the check rejects them, and
`test_auto_limits_the_mean_loss_and_each_tasks` failed. That is in effect `--precision fp32`, which exists, and takes 3.8 times as
long per row for ResNet-18 ([measured earlier](../docs/sizing.md#what-to-expect)). The change was undone. A looser bound was not tried.

**Why it is no bug.** INT8 promises features within 20% of float32's, a bounded loss of accuracy under `auto`, and answers that the INT8 model reproduces and that name their precision.
None of those is broken. The expected failure demanded equality to 1e-4, which no document promises and no 8-bit model can give, so it was removed with its known issue, and the manual states the difference.
Features beyond the 20% [were a bug](bug-int8-features-at-night.md).

**Tests.** `test_stated_feature_error_covers_a_tenth_of_the_brightness` and `test_auto_limits_the_mean_loss_and_each_tasks` check the promised bounds.
