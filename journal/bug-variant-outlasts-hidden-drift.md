# A variant outlasts a drift that keeps the signature (open)

**Found by** the measurements of [input signatures](input-signatures.md) (a model).

**Symptom and cause.** Labels chose the variant for a drift that the frames' statistics do not show, such as a tilt. If the drift ends and no label follows, nothing shows that either.

**Failed attempt.** We tested whether the models' confidence on unlabelled frames shows the end. The pretrained ResNet-18 trained its scales for 60 steps on 640 labelled frames of each drift (CIFAR-10 at 64 px,
one process, one seed), and then answered 512 others.

| Drift | Variant's accuracy over the stable model's, during; after | Its confidence over the stable model's, during; after |
| --- | --- | --- |
| Upside down | +9; -9 | +0.04; +0.01 |
| Turned by 90 degrees | +12; -16 | +0.04; -0.05 |
| Tilted by 25 degrees | +2; -6 | +0.05; 0.00 |

In two of the three, the variant is still as confident while it loses 6 to 9 points. One frame's difference varies by 0.25, so even the change of 0.03 would take hundreds of frames through both models to see.

**No rule can cover every such drift.** If only the meaning of the classes changed, the frames during and after it have one distribution. A timeout would end the variant in both cases, and a bus gets a few labels a day, so it would
forgo most of the gain of a lasting tilt.

**With labels** the end is late too, since a trial has 32 rows and runs every 30 s. After a turn by 90 degrees had ended, three real boxes with ResNet-18 got 12 labels a second. Two still had the variant after 40 s,
and lost 14 and 15 points. 0.7.0 lost 11 and 12.

**Test.** `test_variant_ends_with_a_drift_that_keeps_the_signature` is expected to fail.
