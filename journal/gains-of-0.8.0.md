# What 0.8.0 keeps of the gains of 0.5.0

The fixes of 0.6.0 to 0.8.0 withhold alignments and variants that may do harm. An independent test (a model) measured what that costs, beside 0.5.0, on three cores of a shared EPYC virtual machine.
Version 1 is ResNet-18 in INT8 after two epochs on 60,000 frames, of which only the first was augmented. It errs on 15.4% of undrifted frames. **It is not the README's model**, so the figures compare only with each other. Each is from one run.

## Offline, with no labels

`benchmarks/photographs/unlabelled.py`, at 864faf1e. Wrong answers in per cent, and in brackets how many of four boxes uploaded in the first round.

| Drift | Frozen | 0.5.0 | 0.8.0 |
| --- | --- | --- | --- |
| Alternator interference | 55.4 | 24.9 (4) | 25.7 (3) |
| Infrared leak | 24.9 | 22.3 (3) | 22.4 (3) |
| Lens tilt | 72.6 | 52.5 (4) | 53.8 (**1**) |
| Night gain | 71.8 | 50.5 (4) | 48.1 (3) |
| Rolling shutter | 56.5 | 46.8 (4) | 45.4 (**2**) |
| Stuck data bit | 40.2 | 30.9 (4) | 31.3 (4) |
| Water droplets | 49.3 | 44.8 (4) | 45.5 (3) |
| Window reflection | 35.7 | 28.8 (2) | 28.8 (2) |
| **Mean** | 50.8 | 37.7 | 37.6 |

The variants are as good, but **21 boxes of 32 upload, where 29 did.** The benchmark scores the newest variant however few founded it. In a fleet, a variant of under three boxes is private, so in the tilt and
the rolling shutter the other boxes would keep the stable model. The likely cause is the [check for crowds](bug-crowd-alignment.md), since these boxes have uneven classes; that was not traced.

With 200 labels only the infrared leak was run: 20.4, against 20.6.

## Real boxes

Four boxes shared the three cores, with no `--cores-per-box`. Each got night gain at 40 frames a second, with no labels and rounds of 120 s.

| | Boxes on a variant | After | Points gained in seconds 25 to 45 |
| --- | --- | --- | --- |
| 0.5.0, while another fleet started | 4 | 9 s | 11.6 |
| 0.8.0 (4cd802c3) | 4 | 10 s | 11.9 |
| 0.8.0, while two other fleets started | **1** | 9 s | 4.7 |

In the last run three trainers reported `trainer_late` and then `no_compute`. 0.5.0 was not run under that load.

The next two benchmarks ran at once for both builds, on overloaded cores. Their newer build is 864faf1e with two further checks for crowds: one of the probabilities before an upload, and a comparison of the models on each camera.

| | 0.5.0 | Newer build |
| --- | --- | --- |
| `no_harm.py --seed 77`: loss in the ordinary phase, in points | -0.1 | -0.1 |
| Its largest losses, all on the stable model | 1.9, 1.2, 1.0 | 1.5, 1.3, 1.1 |
| Its gain in the drift; boxes that got a variant | 6.0; 4, after 17 to 38 s | 7.6; 3, after 6 to 38 s |
| `late_labels.py`: the first night, with no label | A variant after 18 s, 48% wrong | **None in 25 s**, 75% wrong |
| The second night, from 1.3 s | 33.8% wrong | 31.9% |

Those largest losses are over the bound of half a point in both builds. They come from the stable model's steps on noisy labels, in phases of 480 to 1,440 frames, which cannot resolve half a point.

## A small network with every frame labelled

Four real boxes trained the scales of three convolutional layers, with one dark camera each and rounds of 6 s. The first variant erred on 12 to 22% in three runs of 0.5.0, from about 85%.
With 0.8.0 it erred on 12 to 20% in three runs, and on **47 to 65% in four**, which then needed three more rounds. In the one slow run that was traced, each box had founded it with 2 to 10 steps on under 20 frames. A variant keeps
its statistics until a box has 64 labelled frames. The first round had only about a second for training, which rounds of 120 s would lengthen.
