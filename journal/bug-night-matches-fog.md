# A camera at night joined the variant of fog

**Found by** an independent test of learning (a model).

**Symptom.** Night began on three real boxes and bright fog on three others, both with 22% of the day's contrast. The model was a convolutional network that trains scales. The two drifts founded separate variants in all six runs.
In three of them, one or two boxes that had not yet founded their own joined the other drift's, for up to 13 s, until the next round gave them one. One was right on 24% of 249 frames, against 47% for version 1.
That run was of a build from before the changes to [the first steps](first-steps-of-a-drift.md).

**Cause.** The gate's frames vary much in brightness and little in contrast, so the loss of contrast makes up most of both signatures. Each was 31 from the gate's mean, and they were 7.4 apart.
The radius of a signature is 17% of that distance, widened for the noise of a short view, and 11 to 18% of the night's views of 8 to 32 frames fell within that of fog. None of 64 frames did.
A camera that has joined stays within a larger radius.

Gate data with night frames did the same to contrast: its largest variation is from day to night, so haze, fog and glare lay near each other, and haze lost 25 points on the variant of glare.

**Fix.** Two signatures must also have one exposure (`has_same_exposure`), which is measured without the gate. It combines the log ratio of their energies with the shift of their brightness, in units of
their own contrast: a variant amplifies a low contrast, and an offset with it. The box asks this when a camera joins or stays and for late labels, and the close when it groups, merges or rejects updates.
It replaces the two comparisons of energies alone. The close must apply it too, or it would answer `variant_exists` to a box that refuses that variant. A replica of 0.7.0 still does, and that camera keeps the stable model.

**Options.** A smaller radius would divide one drift among several variants. A test against the spread of the camera's own scenes would exclude every fixed view, and the close has no scenes.

| Compared, in multiples of the limit for staying. Joining needs 0.77 | Distance |
| --- | --- |
| 16 photographs of one of eight drifts against its signature, 99th percentile of both parts | 0.21 to 0.36 |
| The same drift at 80% of its severity | 0.06 to 0.70 |
| Haze and glare | 1.09 |
| Two fogs of one contrast, 42 grey levels apart | 1.36 |
| Night and fog of one contrast | 1.85 and more |

The seeded sequences of camera conditions now include fog and haze beside gate data with night frames. Of 150 seeds, three fail, each because labels took over 70 s to show the end of a tilt.

**Tests.** `tests/learning/test_exposure.py`.
