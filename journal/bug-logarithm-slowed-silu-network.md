# One logarithm made a SiLU network four times slower

**Found by.** An independent test of the fixes to models (a model).

**Symptom.** A residual SiLU network ended in `log1p`. At the upgrade its median latency went from 1.7 to 7.9 ms.

**Cause.** A regression of [the rewrite of logarithms](bug-wrongly-exported-operators.md). The search for a logarithm's `Sigmoid`
passed residual sums and SiLU's product, and replaced the `Sigmoid` of every block.

**Fix.** The search passes only values that are computed from sigmoids and constants alone.

**Cost.** The logarithm of a sigmoid times another activation has ONNX Runtime's error far below 0, as in 0.3.0.

**Test.** `test_logarithm_keeps_the_sigmoids_of_activations_and_gates`.
