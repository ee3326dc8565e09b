# Variants inside a version

## The problem

With one model, the undrifted boxes lost up to 10.6 points in a round of `stadium_exit`, two drifts
on one task fought over the same weights, and one box of eight with wrong labels took most of the
average. A prototype showed that a few models in one version fix all three. It had one failure in 26
runs: a drifted box went back to the stable model and trained it, and quiet boxes lost 8 points.
The next sections describe release 0.2.0, and [the redesign](#the-redesign-inputs-choose-and-labels-check)
what replaced it. [A later pass](variant-rules.md) deleted some of its rules.
[docs/variants.md](../docs/variants.md) describes the result.

Figures are from the simulator on seeds 1 to 3, with 30 to 60 boxes and one run each. Under 0.3 point
of bad answers is noise. The local optimiser changed during this work, so only figures in one table
or sentence are comparable.

## Detection

The prototype ran one CUSUM, for a rise of 30 points. We run two, for 15 and 40, so that a surging box
also sees a mild drift. Our first level absorbed labels only when the score was zero, as the
prototype's did. A unit test showed that this traps a box whose class mix is hard: the level is too
low, so the score never returns to zero, so the level is never corrected. In 2,000 trials with a prior
of 10%:

| level absorbs labels at a score of | margin | lasting false alarm at a true 20%, 30% | labels to detect 25%, 35%, 60% |
| --- | --- | --- | --- |
| 0 | 1 s.e. | 12%, 68% | 50, 20, 7 |
| 0 | 2 s.e. | 1.2%, 12% | 112, 32, 9 |
| **at most 2** | **1 s.e.** | 0.4%, 2.5% | 132, 31, 8 |
| at most 2 | 2 s.e. | 0%, 0% | never, 62, 10 |

That in turn let a box that starts inside a drift take it for its class mix, so the level is capped
20 points above the offered error rate. Declaring a drift to the learner at a score of 4 in place of 6
gained nothing on `drift_only` (10.53 against 10.54, and 9.21 against 9.19).

## The prototype's failure

A box now returns only when a CUSUM says that the stable model is back at its old level. Beating the
variant is not enough. The stable model also no longer weights by errors, so a drifted box that has
not alarmed yet has an ordinary weight.

## Grouping from sketches

The prototype compared whole updates, which the leader does not hold. A count sketch in each novel
update's summary keeps planning a pure function of summaries.

**Which parameters.** We first sketched the whole update. That worked with the old optimiser and not
with the new one. The ratio of the cosine between the two best halves to that within them, for 20
boxes with two drifts and for 10 with one:

| case | whole update: two, one | first layer: two, one |
| --- | --- | --- |
| perceptron, synthetic, two tilts | 0.78, 0.89 | 0.16, 0.81 |
| perceptron, synthetic, two drifts, class skew 0.3 | 0.32, 0.43 | 0.05, 0.64 |
| perceptron, Fashion-MNIST, two drifts | 0.46, 0.73 | 0.12, 0.83 |
| convnet, synthetic, two tilts | 0.62, 0.88 | 0.15, 0.78 |
| convnet, Fashion-MNIST, two drifts | 0.58, 0.81 | 0.48, 0.82 |

**How long.** The perceptron's first-layer cosines for two tilts are only 0.06 within and 0.01
between. With 1,021 buckets they were not split in one run (22.9% bad answers), and with 4,093 they
were (19.2%).

**Pool by default.** Our first rule set apart every update that did not clearly agree with others. At
a budget of 245, where a box takes ten steps, twelve boxes founded four variants of one box each, and
eight updates were rejected. Now only evidence separates boxes, and short updates have no say. For the
same reason an outlier leaves only if its alarm is weak or on other tasks, and a few boxes leave a
variant only if they are 30 points worse than its others.

**Not solved.** Two drifts on boxes that take under 20 steps share a variant, and a variant is never
split later unless boxes alarm on it.

## Joining

A paired test at 1.7 standard errors kept quiet drifted boxes on the stable model for a round or more,
with 9 wrong answers against the variant's 4. After an alarm, 30% fewer is now enough: `drift_only`
went from 9.62, 9.19 and 10.54 to 9.55, 9.11 and 10.50. With two drifts that start 260 s apart, that
put some boxes on the wrong variant (19.96%). A second trial two versions later fixed it (18.68%).

Trials use 0/1 errors and not the prototype's log loss. The served model's errors are then free, and
the rule works for counts and multi-label tasks.

Boxes that met one drift in turn each founded a private variant, which the next could not see. The
close now averages a newcomer into a private variant whose difference from the stable model has the
same direction. With three boxes that drift a round apart, bad answers went from 16.1% to 15.2% with
the perceptron, and stayed at 14.3% with the convnet.

## The other tasks of a drifted box

No quiet box defends those tasks in a variant. Refitting their heads on the gate's data costs the
boxes nothing. Worst loss against `frozen` in any round of `stadium_exit`, synthetic, seeds 1 and 3:

| | with replay | without |
| --- | --- | --- |
| no refit | 2.4, 2.8 | 4.0, 1.4 |
| **refit** | 1.3, 0.6 | 1.7, 0.9 |

It let the optimiser cut replay, which gains 0.6 point there. With 20% wrong labels every task looked
drifted against the gate's clean data, the refit was off, and the loss was 14.3. Comparing with the
stable boxes' reported error too brought it to 5.3 (one model: 10.9). We judged the refit on the
perceptron alone, which was a mistake: with the PyTorch models the held-out losses are 4 points and
more, because their features change more than a linear head can undo.

## The stable model's step

Bad answers on `surge_only`, seed 1:

| | weak version 1 | synthetic | Fashion-MNIST |
| --- | --- | --- | --- |
| `frozen` | 14.2 | 9.6 | 12.5 |
| one model | 13.7 | 9.8 | 12.2 |
| tight gate, whole step | 13.4 | 9.7 | 12.2 |
| **tight gate, 0.4 of the step** | 13.3 | 9.4 | 11.9 |

We expected the short step to slow a weak version 1. It did not.

## Where one model is as good or better

| workload, seed 1 | variants | one model | undrifted boxes' worst loss |
| --- | --- | --- | --- |
| severity 0.3, which no box detects | 10.7 | 10.6 | 1.5, 3.1 |
| the whole fleet drifts slowly to severity 0.5 | 11.8 | 10.9 | none are undrifted |
| class mixes that move, skew 0.3, synthetic | 19.8 | 19.6 | 0.5, 4.9 |
| the same, Fashion-MNIST | 22.6 | 24.4 | 0.2, 5.8 |
| 20% wrong labels | 24.3 | 25.0 | 0.8, 11.6 |

Variants are the default because they are never far behind, and they protect the undrifted boxes.

## The redesign: inputs choose, and labels check

The rules above were decided from scarce labels, and failed when a box booted into a drift, when a
drift ended, and on a drifted box's other tasks. Their grouping and the refit of heads remain. The
level that followed the class mix, the remedy and retry rules, the private merge, `moved`, the rules
for outliers and for leaving a variant, and expiry are gone.

Unless stated, figures are bad answers in per cent from the simulator, with the perceptron and 20
boxes, as means of seeds 1 to 3: synthetic / Fashion-MNIST.

### Where the choice runs

It was in the trainer, which an overloaded box starves, and admission and early commits each had a
detector of their own. Labels already pass through the agent, so the one detector and the selector
moved there. The server would have seen a label up to one tick sooner, but needs the offer, and a
report waits for that tick anyway.

### The detector

An adaptive level cannot tell a hard class mix from a drift, so it needed a cap of 20 points, and a
box that booted below that cap never alarmed. The gate knows the error on each class. With that, the
box estimates only a ratio for noisy labels, whose floor can be tight. In 1,500 streams each, with a
floor of 0.87:

| starting ratio | absorbs labels below a score of | time alarmed: clean, 10% wrong labels | labels to detect 10 to 70, 35, 25%; 27 to 46%; booting at 50 against 24% |
| --- | --- | --- | --- |
| 1 | 1.5 | 0.17%, 1.34% | 6, 29, 85; 104; 68 |
| 1 | 3 | 0.11%, 0.27% | 6, 36, 157; 128; 68 |
| 1 | 6 | 0.07%, 0.15% | 6, 40, 230; 136; 68 |
| **0.95** | **1.5** | 0.12%, 0.39% | 6, 35, 121; 117; 69 |
| 0.92 | 1.5 | 0.09%, 0.25% | 7, 38, 153; 125; 69 |

With 20% wrong labels a box is alarmed 18% of the time at that floor and 45% at 0.9, so we took 0.85.

**We missed the labels' rate.** The first real surge had 37 labels a second, some of them of the same
frame. Each box alarmed every 20 to 60 s on a variant whose error was steady, and each alarm discarded
its examples: the error after four minutes stayed at 29-30%. Subtracting the logarithm of the rate and
counting repeated frames once ended that, and gave 25.5%. We did not measure the two apart.

Ignoring every label of an older version would turn detection off for labels that are a round late.
So a label is ignored only once a newer version has had one.

### Signatures

A prototype published each variant's median signature, in a metric fitted on the gate's data. Real
views then lay as far apart as drifts, three of nine clean ones sat on a variant, and the nearest
variant was not always the best. We compare a camera only with its own past. That needs no metric on
the wire and reveals nothing, and a box that never had a variant cannot leave the stable model by its
inputs. The price is that a box finds a variant by labels the first time, and after a reboot.

| The drifted task's error in the round | labels alone (0.2.0) | with signatures | `frozen` |
| --- | --- | --- | --- |
| after `drift_returns` ends | 18 / 18 | 11 / 14 | 11 / 14 |
| in which it returns | 37 / 37 | 24 / 23 | |
| after `drifts_end` | 16 / 17 | 12 / 14 | 11 / 14 |
| after `boot_at_night`, nearest reference only | 19 / 16 | 27 / 18 | 11 / 14 |
| the same, also leaving on a departure | | 12 / 14 | |

**Real video.** We looped five clips from Debian's `opencv-doc`, six crops of one, and all of them
joined, at 10 frames a second for 25 minutes, under each of five drifts that start, end and return.
Of 120 ends and returns, 105 were followed within 10 s and most at the next tick. The others were mostly
blur or on the joined clip, and labels must find them. There were 4 false switches in the 25
hours, all of a camera that had a variant. No model ran, so this tests only the signature.

**Cost.** The server copies 768 values of at most 10 frames a second for each camera. The agent takes
0.5 ms for each camera and tick, which is 0.02% of a core. The metered device is not charged for it.

### One model or two

A surging box, at 250 + 12 requests/s, whose two light cameras are clean:

| budget | one model: refused, units/s left | two if there is slack: their requests on the variant, refused, left | also under 82% load | starting one overhead earlier |
| --- | --- | --- | --- | --- |
| 420 | 0.00%, 130 | 5%, 0.00%, 114 | the same | 2%, 0.00%, 112 |
| 350 | 0.09%, 57 | 24%, 0.12%, 44 | 34%, 0.15%, 46 | 18%, 0.12%, 42 |
| 315 | 2.09%, 25 | 51%, 2.46%, 17 | 85%, 1.97%, 22 | 46%, 2.53%, 16 |
| 280 | 8.83%, 5 | 64%, 10.51%, 4 | 99%, 8.98%, 5 | 62%, 10.50%, 4 |

The fourth column, which we use, was measured with a limit of 80%. On `two_drifts`, the second model
takes the other tasks' mean loss from 0.7 / 1.6 points to 0.1 / 0.4, and their worst round from
2.6 / 4.1 to 0.6 / 1.4. It costs 0.6 / 0.4 point of bad answers there, and about 0.1 on `stadium_exit`.

### The gate

Accepting any step that a paired test could not refute let noise accumulate: on `ordinary_day` the
worst round lost 0.9 point to `frozen`. Giving only the shortest step that benefit made it 0.5.

### Privacy

Averaging private variants into a public one would help boxes that meet a drift one by one, but a pair
that knows its own variant can then derive the third box's. So a private variant stays private, and
its boxes join a public one by trial. The rule left a fleet of four boxes under chaos with no commit
in some runs, which is what `shares_small_steps` is for.

### Joining a larger variant

At first only boxes on a variant of fewer than three tried the others. A slow drift founds a variant
in each of two or three rounds, so now every box tries the larger ones until they lose: synthetic
`dusk` went from 19.1 to 18.6, on three and four seeds. Most of what `dusk` and the surges lose to
0.2.0 is the training temperature, which was removed for the sake of the probabilities: 1.1 points on
`two_drifts`, against 0.3 for the spectral step.

### Variants of several tasks

On seeds 902 and 903, with 20 boxes and the perceptron, some boxes drifted on two cameras and later
ones on only one of them. The later boxes moved both cameras to the variant, and the clean one never
alarmed there, since the variant is expected to err. Their other tasks lost 4.2 points to `frozen`,
and 11 in one round. Leaving behind a camera whose recent labels show no drift made that -0.1 and 0.0.

A harmless variant also kept a camera whose drift had ended. Releasing it took 3 points off the error
of boxes on which two drifts of three end. Applied to the tasks that a variant gains later, that cost
0.9 point on `dusk`, so those stay. The two rules together cost 0.2 there. Moving a camera to the
variant at an ordinary alarm, in place of a certain one, then gained nothing.

### A new variant's error rate

A new variant offered its founders' error rate, which includes their labels from before the drift.
After a drift late in a round they alarmed on their own variant: three real boxes ended on two private
variants, at 50-58% error against 40-49% on one (one run each). Offering no rate until boxes have served it took two
such workloads from 21.4 to 20.2% bad answers and from 9.5 to 9.2%, and changed none of five bundled ones.

### On real boxes

Five native boxes with ResNet-18 in INT8 answered 20 photographs a second each, with labels 10 s late.
Four booted at night, had day from 360 s and night again from 480 s. They alarmed after about 20 to
50 s, served a variant from 90 s, and their error fell from 81% to about 30%. Two early rounds before
that had no update, since a box had too few frames for a step. All four followed the day and the second
night by their inputs within 5 s. There was no other alarm or switch, and no late request. One run.

### Size

| Variants, detection and the gate | lines | numeric constants | branches |
| --- | --- | --- | --- |
| release 0.2.0 | 1,636 | 70 | 136 |
| after the redesign | 1,967 | 64 | 141 |

The constants are the numbers in module-level assignments, and the branches are `if` and `while`. We
expected about 950 lines. Ten rules went, but signatures, cameras and the harmless check brought as
many. Of 158 mutations, all but five fail a test, where half survived before. Those five remove the
limits on a signature's memory and on the listed classes, the gate's one row of slack, and the
clustering's margin for very few boxes.

The five-seed table in docs/policies.md was measured at 56d78cf. After it, the stable model had to be at
its old error to win any trial, the simulator began to batch labels, and the rules for variants of
several tasks and for a new variant's error rate were added.

## The comparison of release 0.2.0

Seeds 201 to 205, with 200 boxes on `stadium_exit` and 60 otherwise. docs/policies.md defines the
columns, and has the workloads that were measured again.

| scenario | model | data | `oracle` | `dpp` | its excess (sd) | best baseline's excess | ratio | goal | c1, c2: `dpp` | baseline | `oracle` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| stadium_exit | perceptron | synthetic | 11.6 | 17.0 | 5.4 (1.4) | 11.4 `lazy-fedavg` | 2.13 (missed) | 2.5 | 30.0, 16.5 | 33.3, 26.2 | 9.9, 7.8 |
| stadium_exit | perceptron | Fashion | 15.3 | 17.6 | 2.4 (1.1) | 5.5 `lazy-fedavg` | 2.29 (missed) | 2.5 | 23.9, 16.8 | 27.9, 21.3 | 14.6, 12.6 |
| stadium_exit | convnet | synthetic | 11.7 | 13.9 | 2.2 (0.5) | 8.4 `fedavg-adam` | 3.81 | 2.5 | 19.6, 12.7 | 25.8, 24.6 | 11.0, 8.9 |
| stadium_exit | convnet | Fashion | 16.0 | 20.1 | 4.2 (0.8) | 12.5 `fedavg-adam` | 3.01 | 2.5 | 26.3, 17.7 | 58.6, 28.1 | 14.8, 11.8 |
| stadium_exit | residual net | synthetic | 12.3 | 15.5 | 3.2 (0.9) | 5.6 `fedavg-adam` | 1.74 (missed) | 2.5 | 19.4, 14.2 | 23.4, 17.7 | 12.0, 9.6 |
| stadium_exit | residual net | Fashion | 16.5 | 21.6 | 5.1 (0.7) | 9.4 `fedavg-adam` | 1.83 (missed) | 2.5 | 28.0, 20.1 | 44.8, 25.6 | 14.9, 12.3 |
| storm | perceptron | synthetic | 14.0 | 17.4 | 3.5 (0.5) | 8.4 `lazy-fedavg` | 2.43 (missed) | 2.5 | 22.7, 11.3 | 29.7, 20.5 | 7.7, 6.1 |
| storm | perceptron | Fashion | 15.7 | 20.6 | 4.9 (1.6) | 8.6 `lazy-fedavg` | 1.76 (missed) | 2.5 | 23.7, 15.6 | 31.1, 22.9 | 10.9, 8.6 |
| storm | convnet | synthetic | 13.5 | 17.8 | 4.3 (1.2) | 12.7 `static` | 2.95 | 2.5 | 20.9, 14.6 | 31.1, 26.3 | 7.8, 6.2 |
| storm | convnet | Fashion | 16.6 | 22.6 | 6.0 (1.0) | 19.6 `static` | 3.30 | 2.5 | 25.8, 17.7 | 63.4, 46.2 | 11.2, 8.6 |
| storm | residual net | synthetic | 14.0 | 19.6 | 5.5 (0.7) | 10.0 `fedavg-adam` | 1.81 (missed) | 2.5 | 23.3, 15.5 | 32.6, 24.3 | 7.6, 5.9 |
| storm | residual net | Fashion | 16.8 | 24.2 | 7.3 (1.7) | 13.3 `lazy-fedavg` | 1.81 (missed) | 2.5 | 27.4, 20.8 | 48.1, 29.7 | 10.8, 8.3 |
| two_drifts | perceptron | synthetic | 12.7 | 17.8 | 5.1 (0.6) | 17.9 `lazy-fedavg` | 3.48 | 2.5 | 27.6, 18.3 | 48.9, 39.9 | 13.3, 9.6 |
| two_drifts | perceptron | Fashion | 16.2 | 18.8 | 2.6 (0.2) | 9.8 `lazy-fedavg` | 3.73 | 2.5 | 26.0, 18.6 | 39.7, 30.6 | 17.7, 14.5 |
| two_drifts | convnet | synthetic | 13.2 | 14.7 | 1.5 (0.5) | 10.4 `fedavg-adam` | 6.99 | 2.5 | 18.1, 14.1 | 28.0, 29.0 | 14.0, 10.9 |
| two_drifts | convnet | Fashion | 17.7 | 21.2 | 3.5 (0.4) | 18.2 `fedavg-adam` | 5.12 | 2.5 | 27.6, 19.6 | 64.8, 42.9 | 17.9, 14.1 |
| two_drifts | residual net | synthetic | 14.2 | 17.1 | 2.9 (0.6) | 9.9 `fedavg-adam` | 3.45 | 2.5 | 20.6, 16.5 | 33.3, 28.5 | 15.1, 12.7 |
| two_drifts | residual net | Fashion | 17.9 | 25.4 | 7.6 (2.8) | 15.8 `fedavg-adam` | 2.09 (missed) | 2.5 | 36.0, 26.2 | 55.0, 41.3 | 18.1, 14.5 |
| long_drift | perceptron | synthetic | 9.1 | 11.9 | 2.9 (0.7) | 7.4 `lazy-fedavg` | 2.58 | 2 | 28.7, 18.0 | 33.6, 26.6 | 11.5, 8.5 |
| long_drift | perceptron | Fashion | 13.0 | 14.0 | 1.0 (0.3) | 3.7 `lazy-fedavg` | - | 2 | 24.2, 17.4 | 27.7, 21.7 | 16.0, 13.3 |
| uneven_labels | perceptron | synthetic | 13.3 | 19.4 | 6.1 (1.5) | 18.6 `lazy-fedavg` | 3.03 | 2 | 36.7, 20.7 | 49.2, 41.4 | 16.3, 10.8 |
| uneven_labels | perceptron | Fashion | 17.3 | 19.4 | 2.1 (0.8) | 11.0 `lazy-fedavg` | 5.22 | 2 | 30.0, 19.6 | 44.9, 34.3 | 19.5, 16.0 |
| two_tilts | perceptron | synthetic | 12.9 | 20.6 | 7.6 (1.8) | 16.1 `lazy-fedavg` | 2.11 | 2 | 31.0, 22.2 | 45.5, 37.5 | 13.3, 9.4 |
| two_tilts | perceptron | Fashion | 16.2 | 18.7 | 2.4 (0.2) | 13.5 `lazy-fedavg` | 5.56 | 2 | 24.0, 16.8 | 55.8, 34.4 | 16.2, 12.9 |
| drift_only | perceptron | synthetic | 8.2 | 9.1 | 0.9 (0.1) | 3.0 `lazy-fedavg` | - | 2 | 31.3, 22.8 | 55.4, 41.6 | 19.7, 14.0 |
| drift_only | perceptron | Fashion | 10.2 | 10.6 | 0.4 (0.1) | 2.0 `lazy-fedavg` | - | 2 | 32.5, 22.1 | 50.6, 40.6 | 22.0, 17.8 |
| minority | perceptron | synthetic | 8.2 | 8.6 | 0.4 (0.2) | 1.8 `frozen` | - | 2 | 45.3, 34.4 | 69.6, 70.4 | 39.7, 32.6 |
| minority | perceptron | Fashion | 9.7 | 9.7 | 0.1 (0.2) | 1.5 `lazy-fedavg` | - | 2 | 36.4, 22.7 | 61.8, 59.8 | 29.7, 21.8 |
| two_surges | perceptron | synthetic | 13.5 | 16.9 | 3.4 (0.7) | 9.6 `lazy-fedavg` | 2.81 | 2 | 26.5, 28.8 | 34.2, 34.3 | 11.2, 23.4 |
| two_surges | perceptron | Fashion | 16.2 | 18.7 | 2.5 (0.5) | 6.9 `lazy-fedavg` | 2.77 | 2 | 22.5, 37.6 | 27.8, 37.7 | 15.3, 34.2 |
| scarce_labels | perceptron | synthetic | 13.9 | 21.4 | 7.6 (1.7) | 12.0 `lazy-fedavg` | 1.58 (missed) | 2 | 36.5, 24.6 | 36.2, 30.3 | 17.3, 11.5 |
| scarce_labels | perceptron | Fashion | 17.6 | 19.3 | 1.7 (0.3) | 5.1 `lazy-fedavg` | 3.05 | 2 | 26.4, 19.8 | 32.1, 24.3 | 20.7, 16.8 |
| budget_420 | perceptron | synthetic | 11.9 | 16.0 | 4.1 (1.0) | 9.7 `lazy-fedavg` | 2.35 | 1.7 | 24.6, 15.1 | 32.3, 23.1 | 11.5, 8.6 |
| budget_420 | perceptron | Fashion | 15.7 | 16.9 | 1.2 (0.3) | 4.0 `lazy-fedavg` | 3.27 | 1.7 | 21.3, 15.8 | 25.5, 19.4 | 16.1, 13.4 |
| budget_315 | perceptron | synthetic | 12.6 | 21.5 | 8.9 (2.2) | 14.9 `lazy-fedavg` | 1.67 (missed) | 1.7 | 34.4, 23.1 | 36.8, 30.8 | 11.5, 8.4 |
| budget_315 | perceptron | Fashion | 16.2 | 21.6 | 5.4 (1.1) | 8.6 `lazy-fedavg` | 1.60 (missed) | 1.7 | 30.9, 21.0 | 32.8, 26.2 | 15.9, 13.2 |
| budget_280 | perceptron | synthetic | 17.5 | 30.2 | 12.7 (3.0) | 16.6 `static` | 1.31 (missed) | 1.7 | 41.9, 29.1 | 36.2, 31.8 | 11.8, 8.6 |
| budget_280 | perceptron | Fashion | 21.0 | 29.3 | 8.3 (1.0) | 10.5 `static` | 1.26 (missed) | 1.7 | 37.7, 25.7 | 32.3, 25.6 | 16.2, 13.5 |
| budget_245 | perceptron | synthetic | 25.2 | 40.3 | 15.1 (3.6) | 15.7 `static` | 1.04 (missed) | 1.25 | 54.4, 38.1 | 37.0, 32.6 | 11.8, 8.8 |
| budget_245 | perceptron | Fashion | 28.3 | 38.5 | 10.2 (1.3) | 10.1 `static` | 0.99 (missed) | 1.25 | 48.0, 35.8 | 33.2, 26.7 | 16.5, 13.6 |

## What variants cost

Points of error over a frozen model (simulator, perceptron, `benchmarks/policies/variant_costs.py`, seeds 701 and 702):

| Case | Points |
| --- | --- |
| The four minutes after a drift ends: one that inputs show; one that only labels show | 0.20, 0.15; 0.27, 0.33 |
| A clean camera on a surging, drifted box | 0.15, 0.17 |
| An ordinary day | 0.01, -0.01 |
