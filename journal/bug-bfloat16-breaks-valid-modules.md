# A module that is valid in float32 never learned on a CPU with bfloat16

**Found by** an independent test of the clients (a model).

**Symptom.** With a logit of `sigmoid(x).clamp(1e-4, 1 - 1e-4)`, rounds committed but no tensor changed. With an
`assert` on an activation's dtype, the trainer crashed in every round.

**Cause.** In bfloat16, `1 - 1e-4` is 1. A training pass fell back to float32 only after a `RuntimeError` or
`TypeError`, and the optimiser skips a step that is not finite.

**Fix.** A forward pass is repeated in float32 after any exception, or a result that is not finite, and the rest of the
round stays in float32. A gradient that is not finite causes the same switch, and costs at most that step. Both of the
tester's modules then reached 100% (one run each).

A finite result can be imprecise too: `(x + 300) - 300` rounds most of `x` away. So a model's first pass compares two rows with float32. A plain limit of 5% was tried first, but
sound pretrained networks exceed it, and learn well. They are as sensitive to a camera's noise, so the error must also be four times the effect of noise in the inputs' lowest bit.
The largest of 16 pairs of photographs, at 96 px, with noise of one level either way:

| Network | Error by day, at night, in fog | Times the effect of noise |
| --- | --- | --- |
| ResNet-18 | 4%, 13%, 9% | 0.4, 0.2, 0.2 |
| ResNet-50 | 8%, 26%, 23% | 0.7, 0.5, 0.4 |
| MobileNetV3 | 17%, 50%, 46% | 1.6, 1.2, 1.3 |

**Cost.** Such a module trains at the speed of float32. The comparison refused none of those networks in 288 trials. With ResNet-18 at 96 px it takes 0.1 to 0.2 s of a busy core,
once in a process for each published model, frozen and with the batch's statistics. Doing so in every round would take much of an overloaded box's training time.
Imprecision that only other frames meet is not detected.

**Test.** tests/learning/test_bfloat16_fallback.py, which forces bfloat16 on any CPU.
