# Two early rounds do not always halve a drift's error (partly fixed)

**Found by.** The test suite, on an idle machine.

**Symptom.** The two tests of the main job that expect half of the error failed now and then. On three cores, the one with labels failed three runs of three. Three boxes drift one second after their first request, and the first round lasts 3 s.

**Causes.** All come from the logs and the stored updates of real boxes. The trainer's CPU time and the stall watchers played no part: a first round takes under 0.5 s of training.

| What happened | Why | Fix |
| --- | --- | --- |
| The second round rejected all three updates | One box lacks one of five classes, so it fitted its labels with frozen statistics, while two trained theirs. Statistics of two boxes may not be public, and the third box was then alone | The close folds those statistics into the scales, which all three trained. The outputs are the same. It does so only for three or four boxes on an existing variant, and bounds each box's part of the folded step |
| `trainer_late`, with labels | At night the stable model answers one class for every frame. Half of one box's frames have that class, which looks like [a crowd that loses its answers](bug-crowd-alignment.md), so its alignment was withheld | The box tries a withheld alignment on 16 to 32 labelled frames |
| A box uploaded 342 bytes, and founded nothing | The agent recovered an early step on a few labels, while the trainer was awaiting its alignment | The trainer withdraws its snapshot while it awaits an alignment, and when a drift discards its steps |
| The first commit came 1.8 s late, and the second up to 6 s | The quiet box's false alarm had ended, and its announcement stood until its next report | An alarmed box withdraws an announcement at once |
| A box founded a variant of its own | It trained statistics on its first labels, and then never aligned | An alignment replaces steps on few labels |

**What failed.** We let an early round with under three updates wait 2 s for a third alarmed box. That helped in one run of three. In the others the alignment stayed withheld, and since a round lasts twice the time since the onset,
the second commit came 6 s later. We removed it.

**Results.** No round was rejected in over twenty runs since the first fix, with which seven of nine runs with labels met the limit, three of them with that wait. The agent and the learner had other changes between the runs.
After the last fix, the test with labels passed 4 of 9 runs. Its failures left the count task at 39 to 60% wrong, from 77%. So the later fixes remove their own causes, but show no gain in the rate. The test without labels passed 11 of its last 12.

**Open.**

- One box's labels alarm, and its camera is never judged to have drifted. It then has no alignment, and founds a variant of its own from under 100 labels. This was three of five failures that we examined, and appeared only in the later
  runs. The cause is not established.
- A box can still have too few frames or labels by the end of a first round of 3 s. The other two then get a private variant, and in the second round it may only align.
- Without labels, a box whose alignment is withheld learns nothing. In fog, up to a third of the batches align to the stable model's one answer, since that pass is by chance the more confident.
  A first batch of that kind looks like a crowd, and later ones weaken the estimate. Choosing the class mix over the whole window was not tried.

**Tests.** `test_few_boxes_that_train_in_both_ways_count_and_publish_no_statistics`, `test_alignment_replaces_the_steps_on_few_labels_that_preceded_it`, `test_only_an_alarmed_box_withdraws_its_announcement_at_once`, and the last two of
`tests/box/training/test_alignment_timing.py`. The two runs keep their limits in `tests/known_issues/test_first_rounds.py`.
