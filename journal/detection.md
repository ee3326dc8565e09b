# Detection on the shared backbone

## The problem

Road hazards and door counting are detection problems, and a task could only describe a whole frame. In a model's study, DETR-R50 took
about 320 ms a frame on one core. So detection had to share the pass that the other tasks already pay for. Three things stood in the way:
a backbone returns only pooled features, a label was one 64-bit integer from the request to the gate, and every mechanism for drifts
reads one bit, wrong or right.

## The feature map

| Option | Result |
| --- | --- |
| The user's module returns the map too | A running fleet would need new code on every node before a `publish` |
| A wrapper module | It renames every tensor and INT8 range |
| Convolutions of the head inside the module | They would be in INT8, but the backbone's tensors would differ by task, and each new task would need new ranges |
| **A subclass that appends one submodule's output to the features** | Chosen. Certification, export, INT8, scales and the backward pass see one wider vector, and needed no change |

Only the last was built. The backbone's time is the same with the map: 1.83 against 1.84 ms a row. ResNet-18 keeps its INT8 ranges. A small
network whose last layer is rounded did not, so `fit` measures them again if they no longer apply.

## The head

To choose its shape, we trained heads for 1,200 steps to classify each cell of 6,000 mosaics, on the frozen ResNet-18 of the main job. The map
is `layer3`, with 6x6x256 values. Each figure is one run, in percent of 600 frames' cells.

| Head | Small photographs | Large | Multiply-adds |
| --- | --- | --- | --- |
| Linear, 1x1 | 76.8 | 80.2 | 0.1 M |
| Linear, 3x3 | 81.1 | 81.7 | 0.8 M |
| 128 hidden units, 1x1 | 78.1 | 82.1 | 1.2 M |
| **The same, with the pooled features** | 83.4 | 86.2 | 1.3 M |
| The same, with `layer4`'s map | 82.3 | 84.5 | 1.8 M |
| 64 hidden units, 3x3 | 81.9 | 82.9 | 5.3 M |
| The same, with `layer4`'s map | 83.9 | 84.5 | 5.6 M |

We had expected a second map to beat the pooled features. Up to four cells around a centre are positive, under plain cross-entropy, so that a score is a
probability and 0.5 means the same in every task. A cell is suppressed by a neighbour with a higher score and an overlapping box. Peak finding
alone would also merge neighbouring objects, and comparing all pairs is quadratic. Neither was built.

The fit, as mAP on 600 frames, one run each. Noise is added to the standardised features; the knee is that of the boxes' Huber loss.

| Noise | Weight of the boxes | Knee | 4,000 frames | 300 frames |
| --- | --- | --- | --- | --- |
| 0 | 0.5 | 0.2 | 53.3 | 34.9 |
| 0.5 | 0.5 | 0.2 | 55.7 | 42.2 |
| 0.5 | 0.5 | 0.05 | 56.6 | 43.8 |
| 0.5 | 2 | 0.2 | 57.8 | 45.0 |
| 0.25 | 2 | 0.1 | 59.4 | 45.6 |
| **0.25** | **6** | **0.1** | 60.4 | 46.5 |

Rounds train the output layer and the task's linear columns, 7,000 values. The hidden layer's 98,000 would triple an update, so it is in the base
file. Three learners, averaged over three rounds of 180 frames each, started on snow at an mAP of 47.8:

| The output layer's rate, relative to the other heads' | Weight of the boxes | Of the whole loss | mAP |
| --- | --- | --- | --- |
| 1 | 2 | 1 | 52.9 |
| 0 | 2 | 1 | 54.0 |
| 0.25 | 2 | 1 | 53.8 |
| 0.25 | 2 | 3 | 55.0 |
| **0.25** | **6** | **1** | 55.5 |

We had guessed that the head learned too slowly. At four times the rate, one learner fell to 39.2.

## Labels

A list of boxes is one Python integer with 96 bits a box, as a set of classes is a bitmask. Lists, comparisons and `labels >= 0` work unchanged, in arrays
of objects that only a model with such a task has. A second column for boxes would have changed every structure between the request and the gate.
On disk, a negative 64-bit value gives the length of the bytes that follow. Records without boxes are as they were.

An answer is wrong if its errors are at least as many as its matches. We did not require every object: with six objects, each about 85% right, most
frames would be wrong before any drift, and alarms and the gate would have little to measure. By the chosen rule 83% of the gate's frames are right.

## Boxes of 0.4.0

They refuse the file. Describing the task as a kind that they know would have made them give wrong answers, and a second file for each version would need a second
chain of deltas. So `publish` names them and needs `--force`. Beside one upgraded box, a 0.4.0 box stayed on version 1 and downloaded the file once, and all
4,481 frames to both were answered on time. After a restart such a box cannot reach the current version, and serves nothing.

## Results

All boxes were real processes, on a 32-core Intel Xeon virtual machine whose other cores were overloaded; it reported no stolen time in the one sample taken. The mosaics' objects lie on a
3x3 grid and never overlap, so these figures say little about the mAP on street scenes.

```sh
pip install pycocotools && export PYTHONPATH=examples/resnet18
mirabel compose-frames photographs.npz more --count 8000 --boxes
mirabel compose-frames photographs.npz gate --count 500 --part validation --boxes
mirabel fit --model resnet18:create_backbone --weights v1.safetensors --dataset more/objects.json \
    --task objects=detection --validation gate/labels.csv --precision int8 -o next.safetensors
python -m benchmarks.photographs.detection photographs.npz next.safetensors --drift night --seed 1
```

Three boxes of one core each get 100 JPEG frames a second for two round periods of 60 s. With early commits, that gave two to four versions. The scores are from 2,000
held-out frames. The last column is the change in the other tasks' accuracy, against a run of the same fleet without the detection task.

| Drift, labels, seed | Clean: float32, served | Drifted | After | Recovered | `subject`, `count`, `companion` |
| --- | --- | --- | --- | --- | --- |
| Night, 5%, 1 | 66.4, 66.3 | 45.4 | 60.2 | 71% | -1.4, -0.7, -1.1 |
| Night, 5%, 3 | 66.4, 66.3 | 45.3 | 60.6 | 73% | -0.9, +0.5, -0.4 |
| Night, 5%, 4 | 66.5, 66.3 | 45.3 | 60.8 | 73% | -0.9, -1.0, +0.4 |
| Snow, 5%, 2 | 66.3, 66.3 | 52.2 | 58.9 | 48% | -0.3, +1.6, -0.2 |
| Night, none, 1 | 66.4, 66.3 | 45.4 | 53.2 | 37% | |

Snow misses the goal of one half, although the rates were tuned on it. The other tasks lose 0.4 points on average, and `subject` 1.05 at night, against a goal of 1. A figure's
standard error is about 0.9 points.

`mirabel profile --cores 1` with a 320x180 JPEG frame gave 233 frames a second with the task (211 to 258) and 265 without (235 to 277), in eight runs each, side by side: 12% less.
Three earlier pairs gave 11%. In a batch of eight, the head and its suppression take 0.19 ms a row and the reply 0.08 ms.

| 250 frames/s of all four tasks | Late | Refused |
| --- | --- | --- |
| `benchmarks/photographs/detection_surge.toml`, one box of two cores | 0 of 29,996 | 0.4% |
| Two boxes of one core, which is above their capacity here | 0 of 59,808 | 14.6%; one second fell to 166 answers, which fails the check of P1 |
| One box of one core, while the task is published | 0 of 15,000 | 8.5% |

## Why snow recovers less

We suspected the frozen hidden layer, the noise of the steps, and a detection gradient that drowns the others. It is none of them. Three learners and the close ran in one process, with commits at 20, 60 and 120 s, 600 labelled frames
and 214 steps a box, and a [version 1 of two epochs](augmentation.md#a-version-1-of-two-epochs). The mAP is of 1,500 frames and the accuracies of 5,000, one run each, so about 0.5 point is noise. [The script](alternatives/detection_rounds.py) has the options that gained on some task.

| Snow, seed 1: the mAP is 63.0 undrifted and 45.8 frozen | mAP | `subject`, `count`, `companion` |
| --- | --- | --- |
| No detection labels | | 68.2, 67.0, 74.0 |
| **As built** | 55.7 | 69.0, 68.0, 74.3 |
| Central training of all weights on the same labels, at one rate | 56.1 | 69.6, 70.0, 75.2 |
| The hidden layer trains too | 56.0 | 68.4, 68.8, 74.5 |
| The mean of the last iterates | 55.1 | 68.7, 69.1, 74.7 |
| A rate that decays three times more slowly | 56.1 | 68.5, 68.1, 74.8 |
| Frames shifted by up to 4 px | 55.2 | 69.0, 69.8, 75.2 |
| Frames mirrored, which a label that names a side forbids | 56.5 | 69.5, 69.6, 75.7 |
| The task's gradient in the backbone times 2.5 | 57.1 | 68.7, 68.1, 74.5 |

The rounds get 96% of what central training gains from those labels, so the limit is the labels and what snow hides. The four tasks' gradients of the scales have similar norms. Only the last option gained clearly, so we ran it on new seeds and a blind drift.
Each cell is the share of the lost mAP that is recovered, and the change in `subject` against rounds with no detection labels.

| Drift, seed | As built | Gradient times 2.5 | That, and none through the pooled features |
| --- | --- | --- | --- |
| Snow, 2 | 56%, +0.1 | 66%, +0.1 | |
| Night, 2 | 86%, -0.3 | 91%, -1.1 | 88%, -0.3 |
| Rolling shutter, 3 | 79%, -0.9 | 86%, -1.9 | |

So the two goals compete for the same scales, and the default stays: it meets both in these runs, and `count` and `companion` lost nothing. The last column may be better in both, but has one run.

**Real boxes recover less.** With that model, the benchmark on snow with seed 5 served an mAP of 63.4 undrifted, as in float32, and went from 45.5 to 53.3: 43%, in one run. Its five EPYC cores also ran two simulations, which outrank a trainer.
Of 36,000 requests, 1,978 got 503 and 95 got 504. The boxes ended on variant 2, so their first steps were not all shared. We did not separate those causes, and the goal of one half is still not shown on real boxes.
