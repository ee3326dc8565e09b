# What is served is the named weights

**Problem.** A module was reused for every version, so one that caches a tensor in evaluation mode
(timm's LeViT, TinyViT and EfficientViT) kept the initial weights' cache. The ONNX graph was compared
with PyTorch once, on the first weights, so an adapter that starts at zero could be missing from it.

## A fresh module for every pass

| Option | Result |
| --- | --- |
| Call the user's factory | Always right, but it initialises 11 million weights, and may read files |
| Reuse a module, and switch it to training mode and back | Clears timm's caches, and no others |
| **Copy a template that has never run, and point its tensors at the weights** | About 1.2 ms more for each pass of a small convnet: its step went from 3.4 to 4.7 ms |

A copy is wrong if the module reaches a tensor through a closure or an alias. So at start a copy is
compared with the real module on perturbed weights, and if they differ every pass calls the factory.
That and the check at one row add about 0.2 s to a start of 3.5 s, of which importing PyTorch is 2.

## The check of every version

The float graph is compared with a fresh module on one row. For INT8 that graph runs unoptimised,
which takes 17 ms to build in place of 90. Comparing the INT8 session with the module directly would
miss any fault smaller than its own error of 6 to 20%. The integer kernels are compared with the same
quantised graph in float arithmetic.

- EfficientNet-B0 with random weights failed the first version of the check. On noise its features
  reach 2,000, and PyTorch differs from itself in float64 by 1%. After a mismatch, a row now passes if
  changing the input by 1e-5 moves the module's features as far.
- The probe matters. Saturating kernels, under an emulated CPU without VNNI, were 56% off on
  photographs, 0% on dim noise, 7% on bright noise and 41% on blocks of 8 pixels. Correct kernels were
  at most 4.6% off in 120 perturbed versions, and 15% for a model whose INT8 error was 35%.

`benchmarks/models/architectures.py` puts 15 timm architectures with random weights through `fit`, a
real box and a round. With whole-model training in float32, every probability was within 3e-6 of a
new timm module's, before and after the round. With scales and `--precision auto`, the eleven that
stayed in float32 were within 4e-6, and the four in INT8 within 0.02 to 0.3, on frames of which half
lie between two classes.

## The cost of a version

ResNet-18 in INT8 at 96 px, on a busy Xeon core, in ms of CPU time:

| Step | |
| --- | --- |
| Rounding the weights | 35 |
| Building the session | 43 |
| The quantised graph in float arithmetic | 36 |
| The float graph | 37 |
| The fresh module and its pass | 55 |

The checks are 60% of it. At one version in 12 s the whole is under 2% of that core, so the integers
of unchanged kernels are not cached, which would save 28 ms. The server's memory was 604 MB after 80
swaps and 615 MB after 320.

The load's priority decides whether requests are late. On that core, with a swap every few seconds:

| Niceness added | 300 frames/s: refused of 7,500 | 600/s: late of 15,000 | Time to serve, at 600/s |
| --- | --- | --- | --- |
| 0 | 97 of 3,750 at 250/s | 116 of 9,000 | 0.7 s |
| 5 | 110 | 3 | 1.1 s |
| 5, and a GIL switch interval of 1 ms | 142 | 1 | 1.1 s |
| **10** (two runs) | 9, 0 | 0, 0 | 2.6 s |

On two cores the runtime's pool inherits that niceness. Its late requests at 900/s were still fewer
than at niceness 0: 68 against 183 of 18,000, with a client that was itself near its limit.
