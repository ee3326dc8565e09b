# INT8 by default, where it pays

**Problem.** In float32, ResNet-18 at 96 px needs 5 to 9 ms a frame, and a surge brings one every
4 ms. INT8 was a switch, and had faults: ranges from dark images gave all bright images the same
features, a transformer had 1 of 49 layers quantised, and nothing said what was gained.

Figures are for the fine-tuned ResNet-18 on 96 px mosaics, unless stated. The drifts are night, fog,
glare, rain and blur; the held-out ones were not measured. "Error" of features is relative to their
norm. Two machines were used, both with VNNI: a shared EPYC, and a busy Xeon at about half its speed.

## What goes wrong in a drift is the weights, not the ranges

We expected trained scales to outgrow the ranges, and planned headroom. After 240 steps of scale
training the activations were at most 1.4 times their ranges, and ranges measured on the drift
itself changed the error from 0.271 to 0.270 at night. Headroom only cost precision:

| Ranges, on version 1 | Clean | Fog | Points lost in fog |
| --- | --- | --- | --- |
| Clean frames | 0.078 | 0.168 | 4.1 |
| With varied lighting | 0.081 | 0.168 | 4.4 |
| Times 1.5 | 0.096 | 0.189 | 4.6 |
| Times 2.5 | 0.139 | 0.252 | 6.7 |

Rounding the first convolution's weights alone gave 0.26 of that 0.27. A night frame is a large
constant with a little contrast. An edge filter's taps sum to zero, their rounding errors do not, and
trained statistics then amplify the result.

| Rounding of the weights | Clean | Fog | Night | Night, trained | Fog, trained |
| --- | --- | --- | --- | --- | --- |
| To the nearest level | 0.083 | 0.175 | 0.170 | 0.262 | 0.220 |
| **Each tap's error carried to the next, kernels up to 131,072 values** | 0.063 | 0.102 | 0.088 | 0.095 | 0.092 |
| The same, all kernels | 0.061 | 0.092 | 0.077 | 0.089 | 0.088 |
| Flipping the taps nearest to a tie until the sum is right: first layer | 0.076 | 0.154 | 0.110 | 0.109 | 0.101 |
| The same, small kernels | 0.063 | 0.096 | 0.082 | 0.096 | 0.090 |
| Error feedback through an assumed covariance of neighbouring pixels, small kernels | 0.064 | 0.096 | 0.088 | 0.098 | 0.090 |

Carrying the error is one cumulative sum. Large kernels hold 97% of the weights and gain little, so
they are left alone. The loss in fog fell from 4.4 points to 1.5 (on other frames), and once scales
are trained INT8 loses nothing on any of the five drifts (-0.6 to 0.0). The rule changes the
integers, so it is calibration format 2. Format 1 keeps its rule, and 0.2.0 serves format 2 in float32.

## Ranges

Ranges are the widest over the frames and four copies: at full contrast, brighter, darker and foggy.
That fixes dark calibration, and widens this model's ranges by at most 1.26.

A second, briefly fine-tuned ResNet-18 then got only 11 of 20 layers. In fog its float32 activations
grow 14.5 times, and it is near chance.

| Its ranges, all 20 layers | Error, clean | Accuracy: clean (65.9 in float32) | Fog (18.7) | Glare (49.3) |
| --- | --- | --- | --- | --- |
| Every lighting | 0.28 | 65.2 | 18.8 | 46.6 |
| Capped at twice the clean ranges | 0.12 | 67.0 | 22.6 | 48.3 |
| **Without the lighting that diverges** | 0.08 | 66.8 | 24.8 | 48.6 |

A fixed cap would bring back the dark calibration's fault, where ranges must grow tenfold. So a
lighting is left out if activations grow over three times as much as the inputs do.

The error of the features is a weak guide to accuracy: 0.28 cost 0.7 point there. Its limit went from
0.12 to 0.2, and the gate decides. The frozen ImageNet ResNet-18 now gets all 20 layers, where it got
17, and loses 0.1 point in fog. A limit of 1 point on each task would fail by chance, since the paired
standard error on 500 rows is about 0.8. It applies to the mean, and a task may lose 2.

## Other architectures

A dense layer on tokens is a `MatMul` with a transposed stored matrix. Its input is rounded, and its
output stays in float32. ViT-tiny is then 1.7 times as fast. ConvNeXt, MobileNetV3 and EfficientNet
gain nothing. Leaving their depthwise layers in float32 did not help (Xeon, ms per row):

| | float32 | All layers | Without depthwise |
| --- | --- | --- | --- |
| ConvNeXt-atto | 4.06 | 4.57 | 4.03 |
| MobileNetV3-small | 0.92 | 1.04 | 1.04 |
| EfficientNet-B0 | 4.19 | 4.76 | 4.96 |

So `auto` times both precisions, in CPU time, alternately.

## The roofline

A loop of `vpdpbusd` reached 393 to 412 GMAC/s on the EPYC core. ResNet-18 has 333 million
multiply-adds at 96 px and 1,814 million at 224, so the limits are 0.83 and 4.5 ms. Medians of 25
interleaved calls, in ms per row at batches of 1, 2, 4 and 8:

| | 96 px | 224 px |
| --- | --- | --- |
| Before | 1.94, 1.73, 1.51, 1.46 | 8.18, 7.70, 7.66, 7.62 |
| The input's constants expanded to whole rows | 1.69, 1.38, 1.33, 1.28 | 6.98, 6.59, 6.38, 6.37 |
| Large kernels convolve the batch at once | 1.92, 1.60, 1.48, 1.39 | 8.13, 7.46, 7.22, 7.28 |
| **Both** | 1.64, 1.33, 1.19, 1.19 | 6.60, 6.37, 6.15, 6.22 |

That is 70% and 73% of the limit at a batch of 4.

- `(images - mean) / deviation` broadcasts over three channels, with one call for each pixel.
- `QLinearConv` takes one row at a time, so the last stage read its 8 MB of weights for every nine
  pixels. With the batch as the depth of a 3-D convolution, such a layer went from 242 to 155 µs at a
  batch of 4 (Xeon). Earlier stages got slower that way: 122 to 176 µs in the first.

What is left, on the Xeon's profile: the first convolution takes 17% of the time for 7% of the
multiply-adds, the sums and pooling 5%, and transposes and rounding the input under 1%. A single row
waits for 11 MB of weights. These gained too little, or nothing:

| Tried (Xeon, batch of 4) | Result |
| --- | --- |
| First convolution: four input channels; space to depth; pixel pairs as channels | 324, 271 and 456 µs against 293 |
| A non-zero weight offset, which selects the GEMM kernels | 8-55% slower. They reach 130 to 170 GMAC/s, so they do not use this CPU's AMX |
| Pixels as `uint8` into the graph | Not built: rounding the input takes 11 µs |

## ONNX Runtime's own quantiser

It took 2.6 s of CPU time for one version with a single calibration row, against 35 ms for
`onnx_int8.py`. A subprocess would free the GIL, but not the box's only core, and a coordinator that
ran it would have to send 11 MB of integers in place of kilobytes of scales. It also cannot carry
rounding errors or convolve a batch at once. The rewrite stays.

## Without VNNI

Under `qemu-x86_64 -cpu Haswell`, the test for overflow fires, and with the runtime's remedy the
features equal those of the VNNI machine exactly. Without the remedy they were 56% off.

## What `auto` chooses, and what it costs

What `auto` chooses for fine-tuned networks at 96 px, on one core of a shared AMD EPYC virtual
machine with VNNI (`python benchmarks/models/int8_drifts.py`, one run, 2,000 frames for each of the
synthetic drifts):

| Network | ms per row: float32, INT8 | Layers in INT8 | Points lost: clean | Night, fog, glare | The same, once scales are trained |
| --- | --- | --- | --- | --- | --- |
| ResNet-18 | 4.9, 1.3 | 20 of 20 | 0.3 | 0.3, 1.5, 0.1 | -0.2, -0.4, 0.0 |
| ViT-tiny | 3.7, 2.1 | 49 of 49 | 0.4 | 2.0, 0.5, 0.6 | 0.4, -0.6, 1.3 |
| ConvNeXt-atto | 2.2, 2.1 | None | | | |
| EfficientNet-B0 | 2.3, 2.7 | None | | | |
| MobileNetV3-small | 0.65, 0.73 | None | | | |

ResNet-18 on the same machine. Each figure is the worst of two or three runs.

| What | Measured | Script in `benchmarks/models` |
| --- | --- | --- |
| A row in a batch of 8, on one core: PyTorch, ONNX Runtime, INT8 | 8.5, 5.2 and 1.6 ms at 96 px; 28, 25 and 7.3 ms at 224 px | `runtimes.py` |
| A new version until it is served, in INT8 at 96 px on one core | 0.15 s when idle; 2.4 s at 250 frames/s, with none refused or late | `swaps.py` |
| The gate on 1,000 frames of 224 px, on four cores | 15.6 s in float32; 5.8 s in INT8 | `gate.py` |
| That round's end until its commit, in INT8 | 7.0 s, in 0.83 GB of memory | `gate.py` |
