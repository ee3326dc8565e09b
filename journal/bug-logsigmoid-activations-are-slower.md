# A network with `LogSigmoid` activations is three times slower than with 0.3.0

**Found by** an independent test of the fixes to exported operators (a model).

**Symptom and cause.** The [accurate export](bug-wrongly-exported-operators.md) of that operator costs more, and such a network has it in every layer.

**Kept as a cost.** The faster export gave wrong answers far below 0. No test measures the speed.
