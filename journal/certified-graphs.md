# A module is served as it computes each row alone

## The problem

Up to 0.4.0, PyTorch's TorchScript exporter made the graph, and 600 lines patched its operators and
probed for its mistakes. Each independent test found more:

| Kind | Example | Effect |
| --- | --- | --- |
| A wrong operator | `//`, `%`, `atan2`, `logsigmoid`, `>>` | 128 of 300 answers differed with `x // 0.5` |
| A branch or loop that the trace fixed | `if torch.equal(...)`, `range(len(x))` | Wrong on inputs unlike the probe |
| A lost write | Through a view, a mask or `out=` | The same |
| A weight that became a constant | `night_bias.data` | Probabilities off by 0.47 after a publish |
| Rows that affect each other | `x - x.min()` | 0 of 64 wrong alone, and 27 beside a black camera |

A probe sees only what it triggers. `log1p` of tiny values, a comparison that wraps, and a branch on a
batch mean between 0.36 and 0.365 were still wrong. Each patch could also rename the values to which
stored INT8 ranges refer.

## Options

The first five rows are a model's measurements with prototypes.

| Option | Result |
| --- | --- |
| Keep patching | Of 16 cases that were patched or detected, the exporter alone was silently wrong in 15 |
| PyTorch's new ONNX exporter | Right in 10 of those, refused 3, and was wrong for `%`, `atan2` and `log1p`. Its optimiser deleted `+ 1e-9` |
| `torch.export` with a symbolic batch, and no further check | It accepted 7 of 9 functions whose rows depend on each other |
| The same, with the row axis tracked and an allowlist | Refused all nine, and certified 12 of 15 timm architectures |
| Always PyTorch | ResNet-18 took 9.4 ms a row under `vmap`, 11.2 batched and 22.8 row by row, against about 2 in INT8 |
| **Capture one row, and add the row axis in the translation** | Translates all 15, and also `x - x.min()` |

A symbolic capture assumes at least two rows, so it need not be what PyTorch computes for one. A capture
of one row is exactly that. The translation keeps the rows as the outermost axis of every value, so
there is nothing to prove about the graph. It is also quicker: 0.46 s against 0.71 s for ResNet-18.

Training runs the module itself, and needs the symbolic capture after all. Training everything under `vmap`
would have saved that code, but a step of scales then took this long, against 0.4.0's: ConvNeXt-atto 1.00,
ResNet-18 1.02, ViT-tiny 1.12, MobileNetV3 1.37 and EfficientNet-B0 1.65.

## What else it needed

- **Allowed operators can compose wrongly.** ONNX Runtime's `Sigmoid` has an absolute error of 1e-7, and
  `sigmoid(x) / sum(sigmoid(x))` was off by 0.15 near -16. `sigmoid`, `log1p` and `expm1` are now written
  with exact formulas, and only `silu` uses the runtime's. `fit` still compares both runtimes on real rows.
- **Constants that come from weights.** The module is captured twice, with different weights, and the
  captures must be equal. That replaces a recorder of every tensor that a pass read.
- **Changed code.** At first only the probe compared a stored graph with the installed module. It missed a new
  brightening of dark frames: 41 of 60 answers were wrong, even after `export`, `fit` and `publish`, since a process keeps
  its first graph. The certificate now has a digest of the PyTorch calls of one pass, with their arguments and constants.
  That takes 0.05 to 0.12 s. A digest of the source files would miss a setting, and change with every comment.
- **Where the graph is stored.** 0.4.0 refuses an unknown tensor, and loses other metadata when it applies a
  delta. It does pass on `int8.ranges`, and ignores unknown members of that JSON. So the graph is there, 1 to
  13 kB before Base64.
- **Stored INT8 ranges** are never rewritten. The translation names values as the old exporter did, apart from
  the nodes that computed shapes, and stored names are matched by scope, operator and order.

## Measurements

Nineteen architectures with random weights: the 15 of `benchmarks/models/architectures.py`, at 96 px, and the
project's own four. With ranges that 0.4.0 measured, 18 give its INT8 features bit for bit. TinyViT does for
15 of 16 rows, and every one of its ranges is matched. With newly measured ranges, 0.4.0
serves 12 in INT8, the five below among them, and the others in float32.

Both releases ran on one core of a shared AMD EPYC virtual machine, in turns for each batch. The ratio is the
median of this release's time over 0.4.0's, in 300 pairs of one row, 120 of eight and 12 training steps. The
hypervisor withheld 0.03 s of 80 s on the first core. Separate processes in turns differed by up to 48% either way, so
they only give the starts: three runs each, and one without a graph.

| Network | INT8, 1 row | INT8, 8 rows | Training | Start in 0.4.0, s | With a stored graph | Without |
| --- | --- | --- | --- | --- | --- | --- |
| ResNet-18 | 1.00 | 1.01 | 0.97 | 3.3 to 3.8 | 2.0 to 2.6 | 5.5 |
| ViT-tiny | 0.95 | 0.97 | 0.97 | 5.5 to 6.3 | 3.7 to 4.7 | 7.7 |
| ConvNeXt-atto | 0.99 | 0.99 | 1.03 | 4.4 to 5.3 | 3.6 to 4.6 | 6.1 |
| EfficientNet-B0 | 1.01 | 1.00 | 1.06 | 5.5 to 6.6 | 4.1 to 5.1 | 10.8 |
| MobileNetV3-small | 0.99 | 0.98 | 0.95 | 4.0 to 5.1 | 4.0 to 4.5 | 7.7 |

A start is a new process's time until the first version is prepared. ResNet-18's peak memory fell from 597 to
510 MB. Certification took 4 to 55 s on busy cores.

`tests/learning/test_random_modules.py` passed 400 further seeds: 132 modules were served by the graph and
trained in batches, 193 served by it and trained row by row, and 75 served by PyTorch.

## What failed, and what remains

- PyTorch 2.5 cannot decompose a captured attention layer, so ViT-tiny lost INT8 there. 2.6 can.
- Autocast misses a convolution under `vmap`. The pass then fell back to single rows, and silently lost its
  batch statistics. The operands are now cast explicitly.
- A certified batch can still differ from one row, as after `squeeze()`, so a probe compares the two. Its first
  tolerance, 1e-4, refused EfficientNet-B0, whose rounding errors reach 0.9% on noise.
- A capture copies the input of an inactive dropout, which PyTorch returns itself, and so lost a later write to it.
- A module that caught the error of reading a tensor's value was captured, and run under `vmap`, by its `except` branch (5 of 5 forms).
  A guard now raises such an error again. `item()` and masks raise nothing in a capture until their result is tested, so it refuses them at the call.
  A pass under `vmap` takes 1.08 to 1.33 times as long (four timm networks, 4 rows at 64 px, medians of 15 on busy cores).
- Real rows showed a module's state only above a tolerance. For a module with no graph, certification now compares the calls of one pass after two
  histories, exactly. Comparing attributes instead would refuse caches, and maps that are stored for plotting.
- `len(x)` must return an integer, which fixes the row count of a capture. Such a module trains under `vmap`.
- TorchScript modules and operators outside the list lose INT8.
- A backbone in NumPy cannot be captured. It first kept its probes, which missed `8 * rows if 92 < rows.mean() < 93`. Now it is served one row a pass,
  and the probes of extreme rows are deleted. Only the built-in perceptron gets batches.
- The digest missed a changed threshold in a `torch.jit.script` function, which an export inlines: the old graph was served. A dispatch mode now
  shows the recorder those calls. Digests of ordinary modules are unchanged.
- State was checked only at certification, and only on noise. Every load without a graph now checks it, and every call starts from a snapshot of the module's attributes and
  containers. Comparing attributes and PyTorch's write counts, with what the probes wrote exempt, missed four forms: a write through `.data`, one through NumPy,
  a list four levels deep, and an attribute that every pass writes and only a bright frame reads. Tensors are now compared by CRC-32C after each pass (6 ms for
  45 MB; zlib's CRC took 19 and BLAKE3 11), and after a write each row gets a fresh module. A cache is filled again in each pass. In all, a pass of four 64 px rows took 0.96 to 1.37 times as long (15 timm networks forced onto PyTorch, one run on busy cores).
- A compiled C++ extension that wrote to an activation got the wrong graph in two cases: it was added after certification, or the module caught its error in the capture.
  A checksum of each activation would miss a write that the probe does not trigger. The trace marks activations copy-on-write instead, and PyTorch removes the mark whenever it
  gives out a writable pointer. Such a module gets no graph, no `vmap` and no batches. None of the 15 networks is one.
- A server still imports PyTorch, to compare each version with the module. `runtime/certificates.py` runs a stored
  graph without it.

## NaN

A probe put one NaN at each of 192 positions, before each of 41 functions. ONNX Runtime's `ReduceMax`, `ReduceMin` and `MaxPool` dropped 75 to 100% of them,
and so did masked attention, through its maximum. Activations, normalisations and fused convolutions kept all. Rounding to INT8 turns NaN and infinity into numbers.

`runtime/onnx_nans.py` rewrites a graph when its session is built, after INT8 has chosen its values. So stored graphs are covered, and no range changes its name.
It checks only what follows a root, logarithm, power, division by a row's values, infinite constant or possible overflow.
`runtime/onnx_bounds.py` finds the last by upper bounds of each value's magnitude, from the version's weights and inputs of up to 1e12; larger ones are refused.
Before that, 8 of 8 overflowing cases got an answer. ResNet-18, MobileNetV3, EfficientNet-B0, ViT-tiny and
ConvNeXt get no node, in either precision. ConvNeXt V2 in INT8 goes from 539 nodes to 590; its speed was not measured. The pass takes up to 15 ms of CPU time a session.

Of 300 random chains of operators on inputs of up to 1e12, seven still got an answer where PyTorch had NaN. In each, the variance of a layer or group normalisation
overflowed, and the runtime returned zeros. Such a normalisation's rows now get a check of their sum of squares, which the counts above precede.

| Option | Why not |
| --- | --- |
| Check every maximum and every rounding | Not built. It would also catch an overflow, but every network would pay, and a second reader of a layer's output prevents its fusion into an integer kernel |
| Refuse a row at the source of its NaN | `where(x > 0, x.log(), 0)` discards it. Only INT8 refuses the whole row, since it has no value for NaN |
| Return NaN for a fully masked `MultiheadAttention` | PyTorch does so only in its fused kernel for inference. With gradients, or without `batch_first`, it computes what the graph does |
