# On an ordinary day, learning can be slightly worse than a frozen model (open)

**Found by** the [evaluation of the policies](policy-evaluation.md) (a model).

**Symptom.** These are bad answers in per cent on `ordinary_day`, in which a tenth of the labels are wrong.

| Model, data, boxes and seed | Learning | Frozen |
| --- | --- | --- |
| Perceptron, synthetic, 30, seeds 1 to 3 | 17.10, 17.53, 17.67 | 17.12, 17.46, 17.64 |
| Perceptron, Fashion-MNIST, 12, seed 1 | 18.61 | 18.62 |
| Convolutional network, Fashion-MNIST, 8, seed 1 | 17.51 | 17.27 |

**Cause.** In the last run, every step on those labels loses a little. The gate allows the stable model half a point below its reference on each task. It got there in three rounds, and the gate refused six of the next seven.

**Attempt.** With `variants.stable_gate_tolerance=0.0001`, that run had 17.35%, and still committed every round. The same setting decides whether a variant is harmless on its other tasks, so the default stays.
