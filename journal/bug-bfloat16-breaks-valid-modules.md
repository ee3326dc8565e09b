# A module that is valid in float32 never learned on a CPU with bfloat16

**Found by** an independent test of the clients (a model).

**Symptom.** With a logit of `sigmoid(x).clamp(1e-4, 1 - 1e-4)`, rounds committed but no tensor changed. With an
`assert` on an activation's dtype, the trainer crashed in every round.

**Cause.** In bfloat16, `1 - 1e-4` is 1. A training pass fell back to float32 only after a `RuntimeError` or
`TypeError`, and the optimiser skips a step that is not finite.

**Fix.** A forward pass is repeated in float32 after any exception, or a result that is not finite, and the rest of the
round stays in float32. A gradient that is not finite causes the same switch, and costs at most that step. Both of the
tester's modules then reached 100% (one run each).

**Cost.** Such a module trains at the speed of float32. A finite result that bfloat16 makes imprecise is not detected.

**Test.** tests/learning/test_bfloat16_fallback.py, which forces bfloat16 on any CPU.
