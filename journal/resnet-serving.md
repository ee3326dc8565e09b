# Serving ResNet-18 on one core

**Problem.** The goals were 90% of the runtime called directly, five times release 0.1.0 and twice a
tuned mosec, with nothing late at twice the peak or during a swap. docs/performance.md has the final figures.

## Late answers

The first runs at 96 px had 504s at twice the peak, and at every swap. A trace of the six batches before
each showed three causes. Each row adds to the one above; runs of 6 s on a busy host.

| Change | 504s at twice the peak | In runs with a swap |
| --- | --- | --- |
| None | 16 in 3 runs | 11 in 4 |
| No lazy batching when a row costs more than a batch's overhead; a load starts one deadline after the margin widens | 0 in 3 | 9 in 4 |
| In overload, a batch stops growing once its overhead is small | 1 in 2 | 0 in 6 |

- With 1.5 ms of overhead the box batched lazily, idled for 15 ms between batches and kept no slack.
- The margin for a load protected only later requests, while those already queued ran at half speed.
- The overload rule left slack for the newest request of a batch, so a batch grew until its oldest had none.

The last row also had the agent's disk thread at a lower priority. A later series with JPEG frames had
no late answer without that, so it was left out.

## Twice mosec is missed

The goal assumed that PyTorch takes 1.8 times as long as ONNX Runtime, as it did through
`TorchBackbone`. A plain module with channels last and `inference_mode` comes within 10-30% of it on
this CPU, and a frozen one is nearly level at 96 px. With one pass for all heads on both sides, and the runtime
at about 90% of the core, a server has nothing left to win. INT8 gives 1.7-1.9 times mosec with PyTorch.

The worst run reached 75% of the runtime, and the others 90-102%. The runtime is timed for a second
before a search of half a minute, and its own speed moved by more than that gap between runs.

## A saturated box took itself for a stopped one

After the rules for stopped hosts, the perceptron's peak fell from 18,000 to 3,500 requests/s in most
steps. A loop iteration that ran a batch inline lasted over 14 ms, which counted as a stall, and its
repetition as a CPU quota. The end of a batch now restarts that measurement.
