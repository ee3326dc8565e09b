# Grouping boxes by drift

## The problem

The close grouped founders by their inputs in one place and by their sketches in another. A third rule forked a variant's last boxes, with its own
order of eviction, and nothing could undo that fork. Checkpoints took numbers too. Independent tests (by models) found a fault at each seam.

## The decision

One function, `find_drifts`, partitions updates by a signature with an input part and a label part. Founding, splitting and merging call it, and one order gives out numbers.

We wanted one distance over both parts. The label part cannot carry one: founders of one tilt have cosines of 0.46 to 0.64, and a round later 0.00 to 0.09, where two
tilts have 0.00. So it separates founders, and cannot place a later box. A trial does that with about ten labels, and stays. We did not build a label part that a box could compare by itself.

## Class mixes

Six boxes with one drift and strongly skewed class mixes were split in 28 of 50 synthetic draws. Their cosines between the two sides spread by 0.13 to 0.37, and those of two simulated
tilts by 0.015, which is the sketch's own noise. The bisection chooses the split that hides most of the spread, so a fixed multiple of it was too lax for few pairs. With a
multiple that falls with the number of pairs, none of the 50 splits.

## A faulty founder

Giving its own variant to every certain box that disagreed with the others failed: the first updates of one drift can be nearly orthogonal, and six boxes ended on four private variants.
We then isolated a box only from a group that agreed clearly, with a median cosine over 0.15. In `storm` (seed 704) that caught a healthy box, whose cosines were 0.00 to 0.04
beside the others' 0.26 to 0.40. A direction cannot show a fault, so the rule went again. A faulty founder's [influence](bounded-influence.md) is bounded instead.

## A variant's last boxes

One or two boxes cannot step a public variant, so they continue it in private. Each trigger that we tried also split healthy variants for good: counting rounds did so in a rolling
restart (2 of 2 runs), and counting a box's rejections did after an absence of three rounds. A box that is away equals one that has left, so no trigger is right.
The fork is now reversible. It records its `origin`, and as soon as three boxes train either model, their updates count in the public one.
A rejected update's labels count later, so the fork also waits one round longer.

That replaced a special order of eviction. With four numbers, boxes that returned to a night one by one had evicted every unused variant, and forbidding that left the second box with `no_free_variant`.
Now at most two continuations of a variant are in use. Founders with no signature may be boxes of 0.4.0, so they prefer the first four numbers, and take another in place of a rejection.

With all eight in use, one or two alarmed boxes are still rejected. Counting them in their parent took healthy boxes from 7% to 16% wrong beside a box with wrong labels.
In a model's simulation, sixteen numbers gained 0.3 and 0.0 points over four.

## Merging

| Option | Result |
| --- | --- |
| Found it from the stable model, with the private variants' updates | On two pairs and five drifts, the first box's error rose from 21-29% to 68-77% for a round. After eight rounds it was at most 2 points lower than with no merge |
| Withdraw them, so that their boxes found it again | Built first. When one of three real boxes missed the first round, the other two went from 31% back to 67% wrong. A simulated `budget_280` lost two rounds in that way |
| The mean of the private models | A pair could subtract its own model, and get the third box's steps |
| **The mean of the models that the boxes have just trained** | Chosen. The round's updates are never committed apart, so a box that subtracts all that it knows is left with two other boxes' updates, as in any step of three |

We had believed the third row to rule out every mean. A model of scales has two parts, and a part that no update changes would not be hidden, so the merge omits it, and waits if only one or two boxes change it.
Each private model counts in its shard's [effect](bounded-influence.md), since one box made it unchecked. A continuation rejoins in the same way.

A private variant keeps its first sketch, because later ones hardly agree. Two founders of one drift had cosines of about 0.5 with the perceptron, but 0.11 to 0.17 with the small test model, and two drifts had up to 0.11.
The limit of 0.25 therefore misses some merges.

**An independent test.** On real boxes behind a gateway, one box trained alone for twelve rounds before two joined it. The merged step had a cosine of 0.44 with its private one, and 2,232 requests of other boxes for private files got 404.
A model of scales did leak. With one box of 80 labelled frames, two of 2 and two of none, the rule of three counted the aligned updates, which the weighting then overruled. The public statistics had a cosine of 1.0 with the first box's, and the scales 0.998, since pooled steps are far shorter.
The rule now counts only updates that keep a weight, and no aligned update for the scales, where it is a known return to the stable model. Each shard is also limited to two thirds of each part's squared lengths.
A member that subtracts its own update can still come near another's, if the third is short.

## Single frames

A test on real boxes failed rarely: three boxes with one late label each of one drift were rejected as too few in every round.
The first pass measures from a seed that is itself one frame, with the noise of only the other frame, and the merge of small groups allowed for no noise.
The noise was also divided by the labels, although three tasks' labels can share a frame. The signatures never change, so neither did the result.

Now one or two updates of under 16 late labels join the nearest group by the rule that a box applies to single frames (`find_near_rows`).
The rule of three contributors is unchanged. These are 5,000 triples each of that test's 28 px frames, whose normal brightness is 140:

| Brightness of the three | Split before | Split now |
| --- | --- | --- |
| 50, 50, 50 | 158 | 0 |
| 225, 225, 225 | 324 | 1 |
| 50, 50, 225 | 5,000 | 5,000 |
| 50, 50, 100 | 5,000 | 4,729 |
| 225, 225, 180 | 5,000 | 4,166 |
| 50, 50, 80 | 4,648 | 97 |

The last rows are the cost: a frame of a milder form of a drift can now join it, as it would on one box.

## Revocation

Labels used to revoke a variant only on their own box, and that box then stopped training it, so the buses with no label kept a harmful variant and lost its best correction.
An update now names the variant that lost its box's trial. Three such boxes withdraw it, unless as many train it on labels; a tie is no vote, since 32 labels often tie with a variant that gains two points.
The table keeps the signature, because the withdrawn boxes alarm again and would align the same model. Resetting the weights has that fault too.
On eight real boxes with the perceptron and 45 s rounds, three founded a variant on wrong labels. Four with true labels revoked it at the next close, and a box with no label went from about 48% wrong to 12% (one run).
A vote needs a trial on one box, so single labels on many boxes cannot revoke; their pooled steps correct the variant instead.

## Leaving by chance

One drift on 300 simulated boxes founded one variant, and two rounds later had two private ones beside it. Their boxes had returned to the stable model in mid-drift, and alarmed there.
We first blamed the new trial on three labels, and required four: the run did not change. The cause was the routine trial, which the stable model could win at 1.7 standard errors although it still erred as in the drift.
A young variant is only a little better, so some of 300 boxes did. With 2.6, the same seed kept one variant, and another seed still got a second in its fourth round. Labels then need about 32 more rows to revoke a harmful variant in mid-drift.

## Results

Against release 0.4.0, on 14 of the perceptron's scenarios with 20 simulated boxes and seeds 701 and 702, bad answers fell by 0.26 point on average. That includes every other change to learning since then.
Eight of the 28 pairs were worse, by at most 0.27 except for `storm` (0.96). These runs preceded the merge, the stricter trial, and the removal of the rule for a faulty founder, after which that `storm` was 0.65 better than 0.4.0, and seed 704 was 0.25 worse.

## Can trials and sketches go?

We expected signatures to have replaced both. [This script](alternatives/without_trials_or_sketches.py) removes one rule at a time. The figures are bad answers in per cent, on 20 simulated boxes, one run each.

| Scenario and seed | All rules | No trials | No clusters of sketches |
| --- | --- | --- | --- |
| `two_tilts`, 31 | 21.63 | 21.72 | 21.63 |
| `drifts_end`, 31 | 20.49 | 21.26 | 20.49 |
| `moving_drift`, 31 | 9.82 | 9.81 | 9.82 |
| `two_tilts` cut to 480 s, 32 and 33 | 24.69, 23.38 | | 24.69, 23.38 |
| The same, with no signature at the close | 24.69, 23.38 | | 27.80, 25.29 |

Trials still gain, and revocation needs them. Clusters change nothing where inputs show the drifts, but gain 2 to 3 points where they do not, as for boxes of 0.4.0.
The trial of a single task changed none of the first three rows, but without it a clean camera stays on a variant after a reboot, in eleven tests. All three stay.

## A pair with one idle box

A private variant went only to its last contributors. So a box whose surge left it one zero update lost the variant, and erred 81% for 2% until it had founded another.
It may not get the other box's step, and rejecting that step would stall a box for as long as the surge lasts. The box that made the step now moves to a copy, and the other keeps the unchanged variant.
The two then learn apart until a third box merges them, and use one more number.
