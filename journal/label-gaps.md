# Unused is the state that needs no proof

## The problem

"Used" was a position less the exceptions that the trainer knew. Whatever it had not read was thereby used, and each
fallback for a missing file moved the position forward. Independent tests (a model) lost hundreds of labels in five ways, none reported.

## The design

- `UsedLabels` also has **gaps**: ranges of positions in which every label is unused. The log's reader records the ranges that it has
  decoded, and all else is a gap: a read error, a corrupt record, a missing segment, a newer format. `advance_position` is the one way
  for the position to rise past labels, and it takes those ranges.
- Only a step's own batch marks a label as trained.
- The stored update has a checksum of both outcomes. With no record, or no verdict, nothing is used, and the box logs `label_use_unknown`.
- Only the agent turns an unused label into a dropped one (`DroppedLabels`), from a tombstone or from its audit of the log. It reports first, and then deletes.

## Options

| Option | Why not |
| --- | --- |
| Stop reading at an error, and give the segment up after a few rounds | One bad segment stops all learning until then, and a passing error loses intact labels |
| Keep the unread labels as exceptions | Their positions are in the bytes that cannot be read |
| Number the labels in each record, so that any loss has an exact count | A new record format, which the server writes for each post. Three copies of the row count in each header already survive a flipped bit |
| Always rename an evicted segment, and let the agent count | The log would exceed its limit by a whole round of a surge |
| Leave undrawn labels to the next round | Every round would have exceptions, and with them a review of the log and a turn |
| Draw undrawn labels first in every step | A box that lacks compute would ignore the task weights. Only the last samples of the credit go to them |
| For scales, take an undrawn frame from each stratum | Strata are sorted by count, so a crowd's class filled 80% of a batch, against a limit of 45%. Replacing only frames with the same categories took 19 steps in place of 12 |

## Costs

| Simulator, 30 boxes: bad answers, % | Before | After |
| --- | --- | --- |
| `stadium_exit`, seeds 1 to 8 | 14.83, 13.84, 15.08, 16.22, 16.26, 14.18, 13.61, 13.24 | 15.90, 13.82, 14.84, 16.49, 16.27, 13.90, 14.02, 13.21 |
| Their mean | 14.66 | 14.81 |
| `scarce_labels`, seeds 1 to 3 | 17.97, 16.17, 17.24 | 17.85, 15.66, 16.88 |

These seeds resolve no difference in `stadium_exit`. Tracking the undrawn labels first added 0.1 to 0.3 ms to each step. Counting labels without copying
their rows repaid it: with a small model and 2,400 labels, a step took 577 to 739 us of CPU time before, and 484 to 648 us after (four alternating runs on shared cores).

## The test

`tests/box/agent/test_label_faults.py` fails, kills or cuts the power at each file operation of the four processes, on a virtual clock.
Its judge records the frames of each step, and takes a label as counted only if a counted update drew it. It catches six planted bugs.
CI runs one seed for each of 57 steps; `MIRABEL_LABEL_SEED_COUNT` raises that. It passed with 8, and with 4 for a compaction's steps.

## What remains

- Later fixes cover [a deleted segment](bug-deleted-segment-has-no-count.md) and [a restore](bug-restore-uses-up-labels.md).
- A crash between a report and its deletion repeats the report.
- A box on which 0.5.0 has already restarted the positions of a deleted log takes that log's labels as used.
