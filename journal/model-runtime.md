# Serving a user's PyTorch model

**Problem.** `TorchBackbone` served through `functional_call`. ResNet-18 took 44 ms for one 96 px
row on one core, and a box at 224 px exited as too slow. The model also ran before the supervisor
forked, so a module that set a thread count left the server waiting on an OpenMP pool for ever.

All figures are for timm/resnet18.a1_in1k on shared AMD EPYC virtual machines, from
`benchmarks/models/runtimes.py` or a script like it. The machine was noisy: trust the ratios.

## The runtime

The module is exported once per process, with every tensor as an input of the graph. Each version's
session gets those tensors as external initialisers, so ONNX Runtime folds and repacks them.

| One core, ms per row | 96 px, 1 row | 4 rows | 224 px, 1 row | 4 rows |
| --- | --- | --- | --- | --- |
| PyTorch | 44.4 | 19.6 | 51.7 | 31.3 |
| ONNX Runtime, float32 | 9.8 | 7.7 | 24.0 | 23.9 |
| ONNX Runtime, INT8 | 5.0 | 2.8 | 11.0 | 10.4 |

The exporter is the TorchScript one (`dynamo=False`), which needs no further package and takes 0.6 s.
It is deprecated, so PyTorch's version has an upper bound. If it disappears, boxes fall back to PyTorch.
A trace keeps one branch of a condition. Treating its warning about that as a failure sent an LSTM, a
transformer layer and any module with an `assert` on a shape back to PyTorch. So after a warning the
module is run on meta tensors, which have no values, and only if that fails is the export refused.
[served-weights.md](served-weights.md) has the checks of each version.

## The GIL

A swap must not delay the serving thread. These are the longest waits of a second thread:

| Step | Wait |
| --- | --- |
| Building a session, ONNX Runtime 1.20, 1.23, 1.26, 1.28, 1.29, 1.30 | 72 to 668 ms: the whole build |
| The same, 1.31 and 1.32 | 2 to 4 ms, so 1.31 is the lowest version allowed |
| Freeing the old session | 4 to 23 ms, while its pages are unmapped |
| The same, with glibc told to keep freed memory | 1.3 to 2.6 ms, for one more session's memory |
| The export | 39 ms, once, before the box is ready |

A worker process for the runtime would have worked with any version, but adds a copy and two wake-ups
to every batch. It was not built. One wait of 16 to 37 ms remains: it comes once in a process that
builds INT8 sessions, at the same build each time, and is not a garbage collection. Its cause is unknown.

Importing ONNX Runtime 1.32 started a thread. It was the telemetry uploader, which is on by default
on Linux. `ORT_DISABLE_TELEMETRY` removes it.

## No model before a fork

The supervisor and the launcher only import the factory's module, so the children still share
PyTorch's pages, and each child calls the factory. The import runs in a thread that then ends, in
case the module itself computes. The reference perceptron is still built before the fork: it has no
thread pool, and 1,000 boxes share it.

## INT8

This is the first design; [int8-by-default.md](int8-by-default.md) continues it.

ONNX Runtime's quantiser needs the calibration data and 4 to 5 s of Python for each version. Instead
the ranges are measured once and kept in the model file as a constant tensor, and `onnx_int8.py`
writes the graph, in 50 to 220 ms. Nothing else in the system knows about INT8: deltas carry the
tensor like a buffer, and the gate prepares a model as a box does.

| 96 px | Error of the features | ms, 1 row |
| --- | --- | --- |
| All 20 convolutions, ranges from minimum to maximum | 0.28 | 2.5 |
| Clipping 1e-6, 1e-5, 1e-4, 1e-3 of the values | 0.30, 0.27, 0.30, 0.42 | |
| The first convolution in float32 | 0.28 | |
| The last one or two stages in float32 | 0.27 | |
| The first convolution and the first stage in float32 | 0.07 | |
| The worst layers in float32 until the error is under 0.12: 17 of 20 stay | 0.12 | |
| With `session.x64quantprecision` | the same | 5.2 |

The usual advice, to spare the first and last layers, gained nothing: the error came from the first
stage. So calibration measures each layer alone. The option in the last row prevents overflow on x86
without VNNI, but it also halved the speed on a CPU that has VNNI, so it is set only if a small
product overflows. That branch has run only on an emulated CPU.

On the worked example's 1,000 frames, INT8 changed the three tasks' accuracy from 100, 75.4 and 98.6%
to 100, 72.9 and 97.2%. That loss, and ranges that go stale in a drift, are why it was off by default.

## The costs of ResNet-18 in full

ResNet-18 on one core of a shared AMD EPYC virtual machine, in ms per row at batches of 1, 4 and 8. Each figure is the worse median
of two runs of `taskset -c 0 python benchmarks/models/runtimes.py`:

| Runtime | 96 px | 224 px | Error of the features | CPU time to prepare a version, 96 and 224 px |
| --- | --- | --- | --- | --- |
| PyTorch | 27.2, 11.7, 8.5 | 57.7, 33.4, 27.8 | | |
| ONNX Runtime | 6.6, 5.6, 5.2 | 23.5, 24.5, 24.7 | 1e-6 | 84 and 166 ms |
| ONNX Runtime, INT8 | 2.2, 1.6, 1.6 | 8.0, 7.2, 7.3 | 0.06 | 140 and 241 ms |

Preparing a version delays the serving thread by at most 8 ms at a time. A server with the INT8 model
at 96 px, on that core (`python -m benchmarks.models.swaps`, three runs of 20 s):

| Frames per second | From announcing a version to serving it | Refused | Late |
| --- | --- | --- | --- |
| 0 | 0.15 s | | |
| 250 | 0.9 to 1.5 s, at most 2.4 | None | None |
| 800, an overload | 2.0 to 2.3 s, at most 2.5 | 27-33%; 23-34% without swaps | 0 to 25 of 16,000; 0 to 30 without swaps |

With that model at 224 px and 1,000 validation frames, on four cores of the same kind
(`python benchmarks/models/gate.py`, the range of two runs with two repeats):

| What | Measured |
| --- | --- |
| The gate, for one candidate, in float32 | 8.3 to 15.6 s, which is 0.84 to 1.21 times one pass of the runtime |
| The same in INT8 | 2.8 to 5.8 s, or 1.17 to 1.39 passes |
| From a round's deadline to its commit, with 8 updates of scales, in INT8 | 3.2 to 7.0 s |
| From a replica's start until it is ready | 4.7 s |
| A replica's peak memory through those rounds | 0.83 GB |
