# Training only scales, shifts and heads

## The problem
With a pretrained ResNet-18, a box moved 6 MB a round, a step took half a second, and rounds could not
change batch-norm statistics, which are the cheapest gain under a drift. From fine-tuned weights the
whitened optimiser lost to a tuned FedAvg on four architectures out of four.

Figures are percent wrong, as the mean of three tasks, from `benchmarks/scales/recovery.py`: four boxes
with their own camera and class mix, 12.5 labelled frames a second, 96 px mosaics and synthetic drifts.
Each is one run on 1,600 test frames; differences under 0.5 are noise. Settings were chosen on night,
rain and fog. Snow, infrared, interference and EfficientNet were run only after that.

## What the prototypes had found
| Option | Result |
| --- | --- |
| Training each norm's own scale and shift | Diverged on ConvNeXt and MobileNetV3 under some drifts |
| The same in units of anchors, with batch statistics | Matched or beat tuned FedAvg on all four, with 7 to 90 times fewer bytes |
| Without anchors, from ImageNet weights | 41.8 against 28.5: ImageNet's statistics are not those of the frames |
| Frozen statistics | 3.6 points worse on night and rain, and diverged at a rate of 0.03 |
| Ridge or discriminant heads alone | 37 to 39, against 24 |
| Scales on the 0.5 M perceptron | 29.1 against 19.7 for all weights, hence the threshold of a million |
| Distilling to protect clean cameras | 31 to 37 there, against 17 for the stable model, hence a variant per camera |

## The design
The model file lists the scaled layers, and `Model.parameter_shapes` has only four vectors and the
heads. Updates, sums, deltas, variants and the gate therefore did not change. The alternative, a key in
the fleet's configuration, could not have differed between versions, so an upgraded fleet could never
have switched. Statistics are stored in units of the anchors, and deviations as logarithms, so that
they start at zero, average linearly and stay positive.

The folded weights match the training pass to 0.1% on ten more timm architectures, but for MobileViT
(0.7%) and EdgeNeXt (0.12%), with random weights.

Layers are found as calls of `torch.nn.functional`. Module hooks would see the output of timm's
`BatchNormAct2d` after its activation, where a scale cannot be folded.

`fedavg-adam` runs the same pass with the base weights trained too, and only batch norms scaled. So it
has bfloat16, one pass per frame, the interval loss and averaged statistics.

## Each ingredient by itself
ResNet-18, mean of night, rain and fog, 81 s into the drift, with a quarter of a core.

| Change | Error | Against |
| --- | --- | --- |
| Learning rate 0.01 / 0.04 / 0.08 | 26.0 / 28.7 / 38.5 | 25.6 at 0.02 |
| The rate halved after 5 / 200 steps | 26.3 / 26.6 | 25.6 at 20 |
| Batches of 8 / 32 | 26.0 / 26.3 | 25.6 at 16 |
| 3 / 4 / 32 bits, which is 21 / 28 / 112 kB a round | 26.1 / 25.9 / 25.3 | 25.6 at 5 bits, 35 kB |
| Hinges of 0.3 of the interval | 25.0 | 25.6 at 0.1 |
| The Huber loss for the count | 26.6; the count alone 30.5 | 25.0 |
| Independent draws in place of strata | 25.0 | 25.0 |
| Averaging the iterates | 25.2 | 25.0 |
| A server rate of 1.4 | 25.9 | 25.0 |
| Statistics with a momentum of 0.3 | 25.5 | 25.6 at 0.1 |

- **Strata** gain nothing with counts up to 4. They stay for large counts: among 0 to 50, the mean of 16
  independent frames varies by 3.7, which batch statistics subtract from every estimate. On a small
  synthetic problem they lowered that count's error from 27-31% to 25-26%.
- **Rebalancing** matters for the first commit only. Over night and three crowds, with 9 steps a box,
  it gave 26.7 against 30.3; by the third commit, 22.9 against 23.1.
- **The heads' rate** was 0.003 in the prototype, which needed a second rule for a changed meaning. One
  constant is enough. With two pairs of classes swapped (26.0, from 14.4), rates of 0.003, 0.05 and 0.15
  gave 24.2, 21.8 and 16.2 after 81 s, and 0.15 cost other drifts 0.6. At 0.06 the swap is at 15.6 after
  204 s, other drifts lose nothing, and frozen ViT gains 2.6.
- **A covered lens** on one box of four took fog from 19 to 65, although its update was clipped. A
  frozen frame took it to 22. So the box compares the variation between its frames with the anchors'.

## The time of a step
16 frames on one core of a Xeon with AMX, in ms:

| | ResNet-18 | MobileNetV3 | ViT-tiny | ConvNeXt-atto | EfficientNet-B0 |
| --- | --- | --- | --- | --- | --- |
| Scales | 160 | 97 | 210 | 185 | 315 |
| All weights, Adam | 490 | 240 | 280 | 400 | 690 |

Two kernels were slow: the backward pass of fused attention (ViT took 345), and that of a strided
depthwise convolution in bfloat16 (MobileNetV3 took 190). A third of ResNet's step is its last stage,
probably in repacking weights. That was left, since 15% more steps changed the error by 0.1.

## Against FedAvg-Adam
`benchmarks/scales/compare.sh`; docs/learning.md has the table. Adam's rate was tuned per file among
three to five values, and it then got the better of two server rates on the test drifts. With 8 s of CPU
time a round the means are equal, 46.1 and 46.2. With 30 s, on snow and fine-tuned weights, Adam is
ahead on three of the four: 26.8 against 27.5. So the gain is in bytes and in the first seconds.

## Against central training
After the commit at 204 s. Central training has the same labels, every weight and scale, and 4 epochs.

| | night | rain | fog | blur | glare | snow | infrared | interference | mean |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Version 1 | 75.9 | 67.7 | 52.3 | 68.0 | 29.3 | 46.5 | 68.8 | 67.7 | 59.5 |
| Scales, at 20 s | 34.2 | 36.9 | 20.6 | 29.4 | 27.2 | 35.4 | 39.8 | 30.8 | 31.8 |
| Scales | 25.6 | 27.6 | 18.5 | 24.1 | 22.2 | 29.5 | 29.9 | 23.2 | 25.1 |
| Central | 21.7 | 22.7 | 15.3 | 20.0 | 18.6 | 24.1 | 26.2 | 20.8 | 21.2 |

The gap is 3.9 points. Only two central rates were tried: a better tuned one, on the labels of a real
run, put night's gap at 5.8. The count ends at 26.9, from 15.1 before the drift, and central training's
at 23.7: these drifts destroy detail that the count needs.

Central training of scales alone reaches 24.7 on night and rain, against 22.2 for every weight and 26.6
for the boxes. None of these gained more than 0.2: five times the extra epochs, a slower decay, batches of
32, a store for 2,000 frames, a lower rate in later rounds, and statistics frozen from the second or third
round (0 to 2 points worse). Federated Adam on all weights ended at 24.3 against 23.6 at 45% of a core, so
no rule that widens the training was built. A tilt of 20 degrees goes from 54.9 to 29.5.

Without a drift, four boxes' average is 1.4 points worse than version 1. The gate keeps such a step out
of the stable model.

## Low-rank changes to the first kernels
About 4 of the 6 points to central training were the capacity of scales, and a box used half of its
150 kB. A plain PyTorch loop compared what else to train: four boxes, 10 and then 70 steps each. Cells
are night / rain after the second round; repeats of the first row differed by 0.4.

| Beside the scales | Added values | Error | Remark |
| --- | --- | --- | --- |
| Nothing | 0 | 26.8 / 29.5 | |
| The kernel that reads the pixels | 9,400 | 26.0 / 29.2 | Night is at **59** after the first round, not 33 |
| That and the first stage | 157,000 | 25.0 / 28.5 | The same failure |
| Every other kernel, whole | 11.2 million | 26.4 / 27.2 | One rate tried. A step takes 3.5 times as long |
| Two stages: each filter mixes with 15 neighbours | 14,300 | 27.8 / 29.0 | Two rates tried, perhaps both too high |
| **Two stages: 16 principal directions** | 14,300 | 25.3 / 28.1 | No gain on blur and fog after so few steps |
| The same with 32 | 28,700 | 25.0 / 27.6 | Would leave no slack under 150 kB |

The first guess was the kernel that reads the pixels, since these drifts change pixels. Measuring the
statistics again after the average took its 59 to 30. So the averaged statistics do not fit the averaged
kernel: in a dark frame a small change of a filter's mean moves its output by many deviations. Hence
the rule that a kernel needs 16 inputs.

The directions are fixed, unlike those of LoRA, because the average of two products of factors is not
the product of their averages. With fixed directions, updates, sums and deltas needed no change.

In the product, `recovery.py --commits 19 31 67 175 --cpu-share 0.4`, at equal CPU time, as the mean of
night, rain, fog and blur, one run each:

| Length of a direction | 19 s | 31 s | 67 s | 175 s | Steps in the last round | kB a round |
| --- | --- | --- | --- | --- | --- | --- |
| No low-rank change | 29.1 | 27.0 | 25.1 | 23.8 | 351 | 35 |
| 0.06 | 28.4 | 26.5 | 24.5 | 23.1 | 285 | 54 |
| **0.12** | 30.4 | 26.2 | 24.3 | 22.8 | 283 | 54 |
| 0.2 | 29.9 | 26.6 | 24.5 | 22.7 | 280 | 54 |

With the same constant, at 67 s on night and rain, MobileNetV3 gained 1.3 points and ConvNeXt 0.7.
ViT-tiny lost 0.3: the limit of filters ends within its first block. Each moves 16 to 21 kB more a round.
A server rate of 1.5 lost 0.5 to 3.7 points.

## Five architectures

[compare.sh](../benchmarks/scales/compare.sh) trains four boxes for two rounds of 8 s of CPU time, on
one core of an AMD EPYC, with 5% of a surge labelled. The table has the percentage of wrong answers, as
the mean of three synthetic drifts on which nothing was tuned. `fedavg-adam` is tuned for each row.
It is for scales without the low-rank change, which [gains up to 1.3 points](scales.md#low-rank-changes-to-the-first-kernels) and adds 16 to 21 kB.

| Model | Version 1 | Clean | Drifted | Scales | `fedavg-adam` | kB a round | `fedavg-adam` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ResNet-18 | fine-tuned | 15.1 | 60.7 | 30.2 | 32.6 | 35 | 8,200 |
| MobileNetV3 | fine-tuned | 21.8 | 64.7 | 36.5 | 36.0 | 63 | 1,200 |
| | ImageNet | 59.2 | 74.4 | 60.2 | 59.8 | | |
| ViT-tiny | fine-tuned | 19.3 | 59.0 | 37.6 | 36.3 | 109 | 4,000 |
| | ImageNet | 65.7 | 78.8 | 70.0 | 66.8 | | |
| ConvNeXt-atto | fine-tuned | 10.6 | 53.8 | 22.9 | 23.8 | 66 | 2,500 |
| | ImageNet | 53.4 | 75.5 | 54.2 | 57.1 | | |
| EfficientNet-B0 | fine-tuned | 13.0 | 63.5 | 28.5 | 30.4 | 160 | 3,000 |
| | ImageNet | 57.9 | 76.1 | 59.1 | 59.1 | | |
