# A label is used up only by a counted update

All measurements are a model's, on a shared 32-vCPU virtual machine. The CPU time that the hypervisor withheld was not recorded.

## The problems

**A batch of labels taught nothing.** Three of four real ResNet-18 boxes each got 67 labels of the previous night, with rounds of 20 s.
The batch raised an alarm, the round ended early with `trainer_late`, and every later round said `nothing_new`. A trial of 0.4.0 saw this in 4 of 5 runs.

0.4.0 gave each label a round on arrival, and the first step after it spent its weight, whether or not an update left the box.
Each way to lose that weight had got a patch: a carry-over of one round, a round for labels before the first directive, the ages of freezes
in every directive, a flag for the first trainer of a boot, and the last round that the agent had counted itself. A replica that restarted still forgot its freezes.

**Why the trainer was late.** There were two causes.

- Its first step took 2.26 s of CPU time, and later ones 0.24 s. Pricing a step counts the backbone's operations once, which imports
  `torch._dynamo`. A box whose first labels raise an alarm paid that inside an early round of 1.5 to 5 s.
- Only the trainer could encode an update, and it did so at 40%, 80% and the end of its window. An alarm invalidates the earlier ones.
  On a dense host a trainer waited 60 to 1,900 ms for each wake-up, and 66 of 120 boxes were `trainer_late` in one round. Raising priorities only moved the starvation.

**An outage was taken for the link's rate.** An upload of 93 kB took 17 s across a gap of 20 s, and 0.03 to 0.07 s afterwards. The planner then
started uploads 55 s early, capped by the configured period, so the early rounds of the next drift had no training.

## The design

- A label's position in the log orders it. The box keeps one `used_position`, and an update counts the labels after it. The stored update
  records both ends, so a restart needs no other file.
- Only the manifest's verdict moves that position. A receipt is not enough, since the gate may reject the step. Training for the next round waits
  for the verdict, which the box asks for while it downloads the model.
- An unused label stays recent in the store, and earns its epochs again in each round.
- If a round ends before a drift's epochs do, their share of up to 40 labels stays unused. Otherwise the one step that now reaches the coordinators would use up a whole batch.
- The trainer copies its parameters to one of two memory files after each step, and the agent encodes them if the trainer is late.
  The learner counts the backbone's operations when it is created.
- An upload's time omits stalls of over a timeout, and the lead is capped by two thirds of the round's real length.

## Results

| Real processes | 0.4.0 | Now |
| --- | --- | --- |
| Accuracy on the second night, on the three labelled boxes (two runs each; about 20% before the labels) | 16 to 23%, with no commit | 49 to 61% once on their variant |
| Wrong answers in a drift after 20 s without coverage (one run each; an earlier test had 42 to 50%, and 29% with no fault) | 42.9% | 28.9% |

The frames were CIFAR-10 photographs at 96 px, darkened and with noise, and four boxes shared two cores. Those two runs precede the earlier count of operations, which by itself
takes the first step from 9 times a later one to 2.3 times (0.35 s). A third run with it got 48 to 54%: two boxes still logged `trainer_late` in the early round, and then uploaded in it.
The two changes to the upload's timing were not measured apart.

| Simulator, 30 boxes: bad answers, % | 0.4.0 | Now | Now, with no labels kept for remaining epochs |
| --- | --- | --- | --- |
| `stadium_exit`, seeds 1 to 4 | 15.92, 13.09, 15.93, 16.48 | 15.96, 13.51, 14.58, 16.28 | 15.81, 12.96, 14.98, 16.23 |
| Their mean | 15.36 | 15.08 | 15.00 |
| `scarce_labels`, seeds 1 and 2 | 20.43, 15.88 | 20.15, 15.58 | |
| `mislabelling`, seed 1 | 17.50 | 17.48 | |

Keeping labels for the remaining epochs makes no difference that these seeds resolve. It stays for the batch that arrives just before a round's end, which no scenario has.

## Options

| Option | Why not |
| --- | --- |
| Encode an update after every step | The reference model's step takes 1.8 ms, and its encoding 21 ms. The copy takes 0.5 ms |
| One memory file for the copy | A trainer that is starved during the copy would leave nothing |
| Reserve an upload's labels at once, and release them on a rejection | Not built. The next update could be stored before the verdict, so the used labels would be a set of ranges |
| Take the labels of a lost `update` file as used up | That lost them if the update was not counted. A copy of its header costs one more atomic write a round, and suffices to ask for the verdict |
| Count the labels that the store holds | Not built. A busy box's weight would be capped by its memory |
| Drop the labels of a long outage, as 0.4.0 did, so that they cannot outweigh other boxes' | The coordinators already clip a weight to twice the next largest |

## Costs

- One more small request for each upload: the simulated uplink grew by 0.4 to 3.7%.
- 4 MB of shared memory with the reference model, and 0.5 ms a step. Two encodings of 21 ms a round are gone.
- An update that the agent encodes is neither extrapolated nor amplified. That takes it 16 ms. Models that train scales use neither.
- A PyTorch box with no labels now also pays the 2 s of idle CPU time and the memory of that import.
- A box whose step the gate rejects trains and uploads the same labels in every round, until they count or newer ones replace them.
- Labels of a freeze now count after the resume, even if the freeze was meant to keep them out.

## Wrong guesses

A unit test took a restore to lower the round's number, but a restore raises it. Replicas called the lost round pruned, so on real processes
none of 300 labels from before the outage was counted. They now answer `absent`.

The first two attempts to reproduce the lost batch used a model with 44% accuracy, whose alarm never fired, and the third a night that only one box alarmed on.
The late trainer looked like starvation alone, until a profile of the first step showed the import.

This replaces seven fixes of 0.4.0 that assigned labels to rounds around stops, freezes and restarts. Two earlier fixes remain: labels too few for a step get one in the next round, and the agent keeps the whole weight of a box
whose trainer serving has starved.

## Labels of other conditions

One position was not enough. A drift's onset dropped the earlier frames but counted their labels in the drift's update. The label filter
dropped frames of other conditions, and the next update passed their positions. The selector knew one ended drift, and only in memory.
On real boxes, a day label, a night label and a late label of glare never gave their three updates.

Now the used labels are a position and its exceptions (`UsedLabels`), which the stored update holds for both outcomes.

- The trainer defers what its focus rejects, and reads it from the log again when the focus changes. A new drift takes no earlier label.
- The log is the queue of ended drifts. The agent groups its unused labels at a start, after its own drift, and in each round while some remain.
  That replaces a count of the variant's steps, which only guessed when the labels were used up.
- Ended drifts take turns by a random direction that the round's number seeds. Sorting them by distance failed: two equally distant
  drifts had another order on each box, so three boxes with one label each would never have met.

| Option | Why not |
| --- | --- |
| A position for each condition | A label's condition changes as variants appear, so it could count twice |
| Keep deferred frames in memory | A second buffer as large as the store, with a smaller bound than the log's |
| Send the stable model's update first at an onset | A box uploads once a round, so recovery would start a round later |

## Weight and use are two things

Four losses were left, and three had one cause: a label was used up when an update had its *weight*. A starved box's zero update used up all of
its labels, and so did one step of 8 rows, or a step after the store had replaced them. Now an update uses up the labels that its batches drew, or the
whole store once the epochs have run. The others become exceptions. `arrival_counts` carries their weight, so `example_counts` adds up to the accepted labels.

- **Turns.** Every fourth round, the agent finds the labels that the trainer's focus defers, and picks one of their models. A second learner trains it,
  so the drift's store, alignment and trials are undisturbed, and no camera changes its model.
- **Eviction** takes segments with only used labels first. The writer first counted its drops by the stored update's start, and a tester saw 4,435 "dropped" of
  17,065 labels that had all counted: a busy box's trainer holds labels that the log has evicted. See [the accounting](#the-accounting).
- **The upgrade.** 0.4.0 stored the log's end with an update, which is past the labels that came after the trainer's stop. Its records name a round, but
  one flush late. So the new box looks for the run of records with the update's six counts.

| Option | Why not |
| --- | --- |
| Only drawn labels are used up, even after all epochs | Batches of frames are sampled, and a task may have almost no priority, so a remainder would be uploaded for ever |
| Switch the served variant for a turn, as late labels do | A drifted camera would lose its model for a round |
| Rewrite segments with only their unused labels | Positions are offsets. A busy box's log lasts 11 minutes, and a turn comes every 8 |
| Train again on all of 0.4.0's last two rounds | They would count twice. It remains the fallback if no run matches |

## The accounting

In one of eight runs with rollbacks and a small log, 2 of a box's 243 labels were neither counted nor reported as dropped. The writer counted the evicted labels that
the trainer had not read, and the trainer the others, so its death lost that count too.

`tests/box/agent/test_label_accounting.py` runs the real agent, trainer, log and outbox on a virtual clock, with evictions, drifts, rejections, rollbacks,
outages, starvation and restarts. It then stops the labels, and requires that counted and dropped ones add up to the accepted ones. Its first form failed with 9 of 12 seeds.

| Fault | Fix |
| --- | --- |
| An update used up every earlier label that the trainer had no row for: evicted ones, and those of a task that a rollback had removed | The trainer tracks every position that it reads, and an update uses up only those that it trained on |
| Evicted labels that a trainer held went unreported after its restart, a reboot or a rollback | The writer leaves their positions in a tombstone. Only the agent reports drops, by comparing tombstones with the verdict |
| The review for a turn took labels after the used position for the trainer's own. If it had deferred them at an onset, they waited until a later label counted. This fits the 2 of 243 | The labels that an idle trainer has had always qualify for a turn |
| The drops past 8,192 exceptions were only in the agent's memory | They are stored beside the update |
| An agent that restarted with an outdated model failed on its first labels | It judges a camera's first view only once it has a model |

The third and the last appeared only after the first two were fixed, in 5 of 120 seeds.

The cost: an evicted label now counts only in the round of its eviction, and not if the agent restarts in it. Before, the trainer's store could carry it further.
By default the log has room for more labels than the store, so this needs a small `label_log_bytes_max`, or frames so large that both reach their limit of 256 MiB.
An eviction of unused labels costs two fsyncs. If a full disk refuses the tombstone, the writer empties the segment and tries again.
It first reported those labels at once instead. Real boxes whose disks filled repeatedly then reported up to 32 of about 1,000 labels that had counted too, on 4 of 7 boxes; now none of 7 does.
A crash between the two steps loses the segment's report. If another process takes the freed space first, the labels are still reported at once, and may yet count.

| Option, not built | Why not |
| --- | --- |
| Report every evicted unused label | That gave the 4,435 false drops above |
| The trainer publishes what it holds in shared memory | A reboot loses it, and labels evicted while it is stopped are missing |
| Refuse labels while the log is full of unused ones | A long outage would keep the oldest labels in place of the newest |

**Boxes of 0.4.0** cannot be helped by any reply, as its source shows. The first step moves a label's weight into the round, and a new round or base discards that.
Its `accept_status` only logs. If a replica hid the new round, the box would at most send the same bytes again. Counting a late update breaks P4, and after a rollback
would apply a step of the withdrawn model.

The first conclusion, that no change could help, was too wide. A round that is skipped as `too_few_contributors` keeps its base, so the replicas could count its updates in the next,
for each box that sends no newer one. Three real boxes of 0.4.0 lost 13, 10 and 11 labels in one such round, which replicas of 0.4.0 would have committed.
This is not built. The close's proof that nothing counts twice is that only an update's own round can count it, the spool is pruned by round,
and a box with a steady supply of labels does send a newer update.

## Late labels on real boxes

In `benchmarks/photographs/late_labels.py`, three of four real boxes get labels for 67 frames of last night. The next night
all four are on the variant within 1.4 s. They err 35, 36 and 31%, and the one with no label 30% (ResNet-18 in INT8 with no augmentation,
20 s rounds; one run on a shared AMD EPYC virtual machine). The first night's variant, from no label, had erred 51 to 67% in its 4 s.
