# Inputs raise the alarm and choose the variant

## The problem

Every decision needed labels on the box that made it. In a pilot on four boxes, night took accuracy from 81% to 21-26% with no
alarm. After 67 labels on each of three boxes, those recovered to about 59%, and the fourth stayed at 24%. One label on each box
made no commit. Frozen, black, corrupt and silent cameras all showed as `serving`. A box recognised only conditions in which it had
used a model itself, and forgot them at a reboot.

## What describes a frame

A model's study compared four inputs for an alarm, on eleven synthetic drifts and six cameras:

| Input | Drifts found | Delay, scenes |
| --- | --- | --- |
| **27 pixel statistics** | 10 | 3-16 |
| The 512 served features | 9; and 33 of 40 crowds alarmed at the lower limit | 5-14 |
| The 40 values that 0.4.0 sampled | 4 | 6-16 |
| Confidence | 3; never night | 12-48 |

We kept the pixel statistics, which need no model, and measured these choices. Distances are medians of 16 scenes.

| Choice | Result |
| --- | --- |
| Deviations alone after a fixed cosine transform, which would fit in every directive | Snow 4.4, against 3.5 for the worst crowd. Grey night 2.6, against 3.7. Rejected |
| The full covariance | 5.7 against 3.0, and 6.5 against 2.7. It takes 5 kB, so a box gets it once, by its checksum |
| A 3x3 layout as well | Photographs are unchanged. Grey night rises to 13.5, and the nearest two grey drifts from 2.4 apart to 4.6 |
| One limit for all windows | Views of real video lie up to 9 from a gate that holds them, since 16 frames of a clip are nearly one scene |
| **A limit that rises from 4.4 to 11 as consecutive scenes become alike** | No view passed 0.7 of it |

Views of a hand-held clip strayed up to 16 from their own mean, so a camera's history only prevents alarms. It takes a frame 0.25 ms at 96 px, for at most 24 frames a camera and tick.

## Drifts that were missed

Of 48 synthetic drifts on four mosaic cameras, seven raised no alarm, and one more only on some cameras. We expected all of them to be near the gate.
Moiré was 11.7 from it, and left 56% of the answers wrong: it differs from frame to frame, so its camera counted as alternating. Now a window is
mixed only if over an eighth of its scenes are normal along the direction of its mean, and the radius grows with a variance above the gate's.

The other six were near. These are median distances of 16 scenes, and the 99th percentile over 160 cameras, three quarters of them in a crowd:

| Statistics added to the 35 | Crowds | Inversion | Mud | Tilt | Packet loss | Scratches | Droplets |
| --- | --- | --- | --- | --- | --- | --- | --- |
| None | 3.4 | 2.8 | 2.8 | 2.8 | 3.6 | 3.1 | 3.1 |
| Skew of the curvatures | 3.6 | 5.4 | 3.0 | 3.2 | 3.7 | 3.3 | 3.4 |
| Their peak at zero | 3.5 | 3.0 | 4.0 | 3.2 | 5.0 | 3.4 | 3.3 |
| Energy of straight edges | 3.5 | 2.8 | 3.0 | 3.6 | 3.6 | 3.3 | 3.3 |
| 26 of these kinds, with colour correlations | 4.0 | 6.7 | 5.9 | 5.4 | 5.8 | 4.3 | 4.1 |
| The same, with the classes' directions discounted sevenfold | 3.7 | 6.4 | 5.3 | 5.0 | 5.5 | 3.9 | 3.8 |

Discounting moved drifts as much as crowds, so it was not built. The colour correlations mostly helped crowds, which leaves 20, for frames of 64 px or more.
They cost 0.1 ms a frame, and the reference grows from 5 to 12 kB. With 55 statistics, a gate of 150 rows put ordinary cameras at up to 4.9, so the covariance is
now corrected for its sample's size. That still gave one false alarm in 120 hours. We blamed sampling, and an alarm within a tenth of the limit now needs a second view,
which did not remove it. A parked scene had counted as drifted, with no alarm, and the lower limit that holds a drift then raised one as the bus drove off.
With that fixed there was none. Scratches and droplets are still missed.

## Fixed views

A parked bus alarmed because vibration made one scene look like varied ones: with sensor noise, 20 of 20 did. Thumbnails tell them apart. Scaled to a length of one, those of a
vibrating scene had under 12% of their variance outside three directions, and varied ones over 45%, also behind a constant overlay. One scene's distance from the gate says little, so a camera that
usually moves starts no alarm while its view is fixed. A covered lens with stray light is `blank`, since a quadratic surface is now subtracted first.

A camera that is always fixed is compared with its own earlier view of the same layout. In the gate's units, unchanged views of real video moved by up to 7.7, and rain, fog and blur by 6 to 12,
so no limit there could work. The brightness's energies do better: fog and blur change them about threefold, and steady views by at most 1.5.
One hand-held close-up changed by 2.8, but its layout had not lasted. Of 35 views, fog went from 0 found to 22, blur from 1 to 20, glare from 0 to 9, rain from 0 to 6 and snow from 0 to 5.
Sunshine on an outdoor view may double its contrast too. Our 13 minutes of video cannot show how often.

## The cost on a dense host

On a host of 1,000 perceptron boxes, the statistics tripled the agent's CPU time. An agent wakes with cold caches, so an analysis took 1 to 3 ms however few its frames.

| Change | Result |
| --- | --- |
| Analyse every 10 s while brightness and contrast are steady | A tick of three cameras fell from 3.5 to 1.4 ms. A box's first 40 s still cost 35 to 50 us a request |
| Four levels of a batch, each with its own limit | Rain at full severity passed in 70 to 85% of the ticks. Rejected |
| Six levels, whitened by the gate's single frames | Normal cameras stay within 2.6. Every drift that is over 5 by its signature is over 3.6 in nine ticks of ten. The agent took 14 us an answer, but 86 in the first 10 s |
| No analysis before the gate's reference arrives, and no review of cameras that have no view | 8 us, and 14 in the first 10 s; the machine was also less busy. The cameras take 0.38 ms a tick with the timers, or 1.8 us a request |

Those are single runs of 30 real boxes on shared cores. In two later pairs of runs, with other savings in the agent too, it took 11.5 and 11.6 us an answer, against 13.3 and 13.7 for 0.4.0, which has no such statistics. The price is that a whole model's drift which keeps the six levels waits for labels, a new variant or ten minutes, where it waited 10 s.
On seven perceptron scenarios (20 simulated boxes, seed 31), bad answers changed by -0.9 (`dusk`) to +0.13 point (`two_tilts`), and `ordinary_day` not at all.

## Founding

A signature is fixed when its variant is founded. One that followed the boxes would end at dawn's, and two means over nearly the same boxes
would reveal one box's. For each of eight drifts, 300 mosaic cameras formed one group, and all 2,400 formed eight. The mean of the first three
matched 299 or 300. Sketches remain for updates with no signature: those of 0.4.0, and drifts that only labels show.

Private variants of one drift cannot be averaged, since two boxes on one of them could subtract it. They are withdrawn instead, which
costs their boxes a round on the stable model. A box of 0.4.0 indexes its counters by the variant's number, so numbers above four have a key of their own in the pointer.

## What failed on the way

The figures are bad answers of the perceptron, on 20 simulated boxes and seed 1.

| Attempt | Result |
| --- | --- |
| Reserve a second pass for clean cameras with every model | `stadium_exit` refused 1.26% for 0.20%, and went from 18.0 to 18.7%. Now only scales reserve it |
| An early commit at every input alarm | `boot_at_night` went from 10.2 to 10.5%: its short rounds had too few labels. Now only scales start one |
| Judge every window by its mean | `dusk` mixes day and night frames. Alarms came and went every few seconds and outdated the labels: 23 to 29%, for 19.5%. We first blamed a deepening drift, and then three drifts on one box. Leaving mixed cameras to labels gave 19.3% |
| Drop a label that is nearer to other conditions by 8 squared units | It dropped 2% of a drift's labels, and the first variant of a small model erred 25% for 19%. With 16 it is 19% |
| Add every view below the alarm to the camera's history | On `video.py`, a night at 0.9 of a fixed view's limit became normal, and none of ten boxes found its variant the next night. With jumps left out of the history, eight did within 10 s; 0.4.0's rule found ten |
| Believe an alarm against the gate alone | A clean camera's small JPEG frames were unlike the gate's tensors, so its box founded a private variant, and erred 16 to 35% for under 15%. Now 16 labels with no loss make that view the camera's history |
| One tight radius for founders | A class mix put the third of three boxes on a private variant: 34% wrong for 19%. Now a group of one or two joins a near one |

Two faults showed only on real boxes with ResNet-18. The download checked only the offers of variants 1 to 4, so from the fifth drift on a box
got 404, its alarm ended and it stayed on the stable model (56% wrong on interlacing, and 25% with the variant). The simulator has no such check.
And an alternating camera has no view, so it took the variant of another camera: with 85% clean frames it erred 45 to 48%, against 19%.
It now gets the model that most of its scenes are nearer to.

## Results

Bad answers of the perceptron in per cent, on 20 simulated boxes and seeds 31 and 32, which nothing was tuned on. The mean of the 22 pairs
fell by 0.24 point. The worst rose by 0.6. Three changes followed these runs: faulty cameras, the history, and steady cameras.

| Scenario | Before | After |
| --- | --- | --- |
| `stadium_exit` | 14.1, 23.2 | 13.7, 21.7 |
| `scarce_labels` | 17.7, 26.2 | 17.1, 26.3 |
| `two_drifts` | 20.4, 19.8 | 20.1, 19.2 |
| `two_tilts` | 22.0, 22.7 | 21.2, 23.4 |
| `drifts_end` | 21.2, 19.7 | 21.4, 20.0 |
| `six_drifts` | 10.2, 11.1 | 10.5, 10.8 |
| `drift_returns` | 9.2, 10.3 | 9.0, 9.9 |
| `boot_at_night` | 10.7, 11.6 | 9.7, 10.9 |
| `mild_drift` | 9.1, 9.8 | 8.8, 9.8 |
| `dusk` | 20.4, 20.3 | 20.1, 20.5 |
| `ordinary_day` | 17.5, 18.1 | 17.5, 18.1 |

A frozen model has 17.5 and 17.9 on `ordinary_day`, so learning still costs 0.04 and 0.16 point there.

On four real boxes with ResNet-18 in INT8 and no augmentation, night found a variant with no label. After 67 labelled frames on each of three boxes,
posted by day, the fourth erred 30% the next night. One more frame on each of the three was committed, and moved the four's mean from 33 to 34%.
That is within the noise of 320 frames a box, and it is no gain.

A transposition of noisy patterns keeps the signature. On real boxes with 1% and 5% labels, its variant still outlasted it by 90 s, although a trial now takes 16
labels for 32. Those boxes got about 5 and 25 labels in that time.

## Rain, snow and glare on a fixed view

We tried comparing all of a fixed view's statistics with its own earlier ones, and not only its energies. On 29 fixed views of eight real clips, those drifts moved them by 2 to 11, but
passing objects alone did so by up to 4.7 with an unchanged layout, and 10.1 with a layout correlation of 0.8. The limit below grows with the root of one less that correlation.

| Limit | Rain, snow, glare found | Largest ordinary change, over the limit |
| --- | --- | --- |
| Energies alone, as built | 6, 6, 9 | |
| 4.4 | 27, 23, 29 | 2.29 |
| 4.4, plus 8 times that root | 19, 14, 16 | 1.38 |
| 4.4, plus 12 times | 12, 8, 11 | 1.15 |

Each raises false alarms within minutes of video, where the target is one in 100 hours. A fixed view also gives alignment no distinct frames. None was built.

## False alarms and drifts found

`benchmarks/policies/input_alarms.py` measures this at 8 frames a second (one seed; the drifts are synthetic, and the statistics were chosen on them):

| Cameras | False alarms | Drifts found |
| --- | --- | --- |
| Mosaics, with crowds of one class and parked buses | None in 120 hours | 46 of 48 on each of four cameras, within 5 s. It misses droplets and scratches |
| 35 views of real video, all in the gate's data | None in 13 minutes | Night, infrared and interference on at least 32 views, fog and blur on at least 20, and rain, snow and glare on 5 to 9 |
| The same, with 18 views in the gate's data | 1 view | |

A view or class mix on which the model errs 10 points more than on the gate's data can look like a
drift. Give the gate frames from every kind of view. On 25 views of real video, 4 to 9 boxes of 50 then
leave the stable model in 20 minutes, and 17 to 19 if it lacks half of the views. That costs at most 0.2
point (`benchmarks/policies/video.py`, three seeds).
