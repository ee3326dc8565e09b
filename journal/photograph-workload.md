# A workload of photographs

## The problem

Every gain had been measured on 28x28 drawings and tiny models. Tried by hand with photographs and a
pretrained ResNet-18, a surge of 250 frames/s was 55% refused and nothing was learned, and no command
could repeat that trial. The workload had to need a real network's detail, ask three tasks of one
frame, and be impossible to win by memorising.

## Options

| Choice | Tried or considered | Why |
| --- | --- | --- |
| Frames | One CIFAR-10 photograph, enlarged | Rejected. It has no detail to lose: an ImageNet backbone erred on 19.2, 18.0, 19.2 and 22.7% at 224, 160, 128 and 96 px |
| | Drawn scenes, as the worked example had | Deleted. Frozen ImageNet features were 100% right on one task |
| | **One enlarged photograph and five at their own size** | A prototype erred on 15.7% at 96 px, 35.8% at 80 and 49.2% at 64. Its tiles aligned with the network's stride, so each camera and frame now has an offset |
| Rendering | For each request | Rejected. A frame, a drift and a JPEG file cost 1 to 5 ms, and the fleet gets 1,540 a second |
| | **A pool for each camera and drift** | 31,000 frames and 850 MB for the bundled scenario |
| Video | Label whole shots | Rejected. It gives an eighth of the distinct labels |
| | Label any frame of a shot | Rejected. A third of the requests would repeat a frame that is trained on |
| | **A shot's labelled requests share one frame, and its others another** | Memorising can gain on at most the labelled 5%. The cost: a labelled frame does not look like its neighbours, and repeats are exact |
| History | A record with a flag for each task | It needs a new format |
| | **A record for each task of a request** | No change of format or of the checks. Reports count answers, so a request to `_all` counts three times |

The photographs are divided without the seed. Otherwise version 1, which takes 40 minutes of CPU time,
would have to be trained for each seed, or would have seen the photographs of another seed's requests.

## Version 1

One epoch of AdamW from timm/resnet18.a1_in1k, on frames that use 18,000 photographs.

| Frames | Tasks | Error on held-out photographs, % |
| --- | --- | --- |
| 15,000 JPEG | subject, count | 55 / 51 |
| 40,000 JPEG | subject, count | 33 / 34 |
| **100,000** | subject, count, companion | 17 / 15 / 13 |

## Drifts

Each was written once, by eye, and measured only against the frozen version 1 (600 frames, mean of the
three tasks). None was changed afterwards. The last three were held out: nothing was tuned on
them.

| None | JPEG | night | rain | fog | blur | glare | snow | infrared | interference |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 15.1 | 17.8 | 76.2 | 64.3 | 52.7 | 65.8 | 29.3 | 48.0 | 69.3 | 67.9 |

They destroy information, so the error before a drift is out of reach after it: at night, central
training leaves the count 7.5 points above its undrifted error.

## What the workload found

- Repeated frames made errors arrive in runs. The detector took them for independent, and every surging
  box raised 9 to 21 alarms in six minutes.
- A box kept 2,400 answered frames, which is 8 s of the surge, so every label that came 10 s late was
  unknown. `mirabel run` sets a larger limit and hid this; only boxes from `mirabel init` showed it.

[The benchmark's entry](photograph-benchmark.md) has the rest.
