# `//`, `%` and `atan2` were served wrongly

**Found by** an independent test of the clients (a model). A comparison of about 90 expressions then added `%`,
`div(rounding_mode="floor")` and the operators under point 2.

**Symptom.** With `x // 0.5` on signed inputs, 128 of 300 answers differed from the module's. With `atan2` on integer
readings 178 did, and with the default `--precision`, `up` ended with a traceback.

**Cause.** PyTorch's exporter translates these operators wrongly for negative values or zeros. The probe had neither,
and nothing compared the graph with the module on real rows. NaN ranges left INT8 calibration with no condition.

**Fix.**

1. `torch_operators.py` corrects the four operators, so their modules keep ONNX Runtime.
2. Each export is also checked on noise with zeros, an offset and negative values. That sends `>>` and `softplus` with
   a low threshold to PyTorch. Rows on which the module raises or is not finite are skipped. Constant rows are not
   used, since a normalisation would amplify their rounding errors.
3. `init`, `up` and `fit` compare the answers of both runtimes on up to 256 real rows.
4. Activations that are not finite give no INT8 candidate.

Stored INT8 ranges refer to the exporter's names, so its nodes stay in the graph. Only the output's name changes, and
is mapped.

**Cost.** Two more passes in each runtime at a process's first export, or four for FP32. For ResNet-18 at 64 px, the
first `prepare` took 0.84 s of CPU time against 0.62 s (one run). Sixteen timm architectures kept their runtime and
node names. A stored INT8 model in which one of the four operators feeds a rounded layer directly is served in float32
until `fit --precision int8` measures it again.

**Outside the probes.** A later comparison of about 90 expressions, at magnitudes from 1e-8 to 1e8, led to these changes:

| Operator | Error | Now |
| --- | --- | --- |
| `logsigmoid`, and any logarithm of a sigmoid | 0.8 at -17, and infinite at -200: ONNX Runtime approximates `Sigmoid` | `onnx_rewrites.py` uses `Softplus` |
| `cosine_similarity` | Too small if the norms' product is under `eps` | Each norm is bounded, as in PyTorch |
| `softplus` with a threshold under 8, `binary_cross_entropy_with_logits` | Wrong above the threshold, or for large logits | PyTorch serves the module, in float32 |

The first two keep ONNX Runtime and their stored INT8 ranges.

**Integer operators.** A comparison of 54 expressions in five datatypes, on 361 pairs of operands, found four more errors.
The export now refuses each by its operands' types, whatever the probes show:

| Operator | Error |
| --- | --- |
| `>>` on a signed tensor | Rounds toward zero |
| A shift whose count is not a constant from 0 to 30, unless both operands are `uint8` | Overflows, or divides by zero |
| `any` on numbers other than `uint8` | Wrong for negative and fractional values |
| `clamp` of integers with a float bound | Truncates the bound |

PyTorch serves such a module, in float32 and several times slower, even if its values never reach the error, or it
was stored in INT8. Shifts of sizes and of `uint8` values keep ONNX Runtime. So does a `clamp` of `int64` values to a constant
whole number, as in `mask.sum().clamp(min=1.0)`, which an independent test (a model) found to lose INT8 needlessly. Its result is cast to float32,
since another found that a later `masked_fill` with 0.9 gave 0.

The export also refuses a comparison of an integer tensor with a constant outside its datatype's range, at the same
cost: PyTorch reads `== -1` on a `uint8` tensor as `== 255`, and the exporter does not. That covers [only `int64` constants](bug-comparison-operand-wraps.md).

**What remains.** No probe covers all inputs, so other operators may be wrong. One more constructed case is known: `log1p` of 2.55e-7 is about 7% too small,
and is served if no probe reaches it (`test_log1p_of_a_tiny_value_is_right_outside_the_probed_range`).

**Test.** tests/learning/test_exported_operators.py.
