# Two early rounds do not always halve a drift's error (partly fixed)

**Found by.** The test suite, on an idle machine.

**Symptom.** The two tests of the main job that expect half of the error failed now and then. On three cores, the one with labels failed three runs of three. Three boxes drift one second after their first request, and the first round lasts 3 s.

**Causes.** All come from the logs and the stored updates of real boxes. The trainer's CPU time and the stall watchers played no part: a first round takes under 0.5 s of training.

| What happened | Why | Fix |
| --- | --- | --- |
| The second round rejected all three updates | One box lacks one of five classes, so it fitted its labels with frozen statistics, while two trained theirs. Statistics of two boxes may not be public, and the third box was then alone | The close folds those statistics into the scales, which all three trained. The outputs are the same. It does so only for three or four boxes on an existing variant or a fork of one, and bounds each box's part of the folded step |
| `trainer_late`, with labels | At night the stable model answers one class for every frame. Half of one box's frames have that class, which looks like [a crowd that loses its answers](bug-crowd-alignment.md), so its alignment was withheld | The box tries a withheld alignment on 16 to 32 labelled frames |
| A box uploaded 342 bytes, and founded nothing | The agent recovered an early step on a few labels, while the trainer was awaiting its alignment | The trainer withdraws its snapshot while it awaits an alignment, and when a drift discards its steps |
| The first commit came 1.8 s late, and the second up to 6 s | The quiet box's false alarm had ended, and its announcement stood until its next report | An alarmed box withdraws an announcement at once |
| A box founded a variant of its own | It trained statistics on its first labels, and then never aligned | An alignment replaces steps on few labels |

**What failed.** We let an early round with under three updates wait 2 s for a third alarmed box. That helped in one run of three. In the others the alignment stayed withheld, and since a round lasts twice the time since the onset,
the second commit came 6 s later. We removed it.

**Results.** No round was rejected in over twenty runs since the first fix, with which seven of nine runs with labels met the limit, three of them with that wait. The agent and the learner had other changes between the runs.
After those five fixes, the test with labels passed 4 of 9 runs, and the one without passed 11 of 12.

**Four more causes** came from traces of the views, the alignment's passes and the discarded steps. The first three have their own files: [labels from before the drift made it normal](bug-drift-becomes-normal-view.md),
[a stale view](bug-stale-view-in-early-round.md) and [a discarded fit](bug-late-switch-discards-fit.md). With those fixed, and two tests at a time on three cores, the test with labels passed 10 of 12 runs (39 and 44% wrong against a limit of 38.5%).
The one without labels passed 9 of 12. Every task still ended below its first error in all 24. We first suspected the cache of camera matches, but the traces showed no part of it.

The fourth is the alignment's choice of class mix. In fog, the pass with the stable model's one answer is by chance the more confident in some batches. In one run, the second round took a task from 0 to 54% wrong.
In a near tie, the window's batches now decide. In 12 runs, 26 of 255 batches aligned to that answer, while that pass was the more confident in 44. The count task ended at a median of 47% wrong, for 62%, and 11 of the 12 met the limit.
Those runs were three at a time, on the test's own scenario and with a stored version 1. The rule has not been measured on ResNet-18, or for a crowd that arrives during a drift.
Both tests then passed 8 runs of 8. They remain expected failures, since the causes below remain.

**The labels that decide a doubt came too late.** Over half of one box's frames have the class that the stable model answers at night, so its alignment is withheld until 16 of its frames have labels. The agent passed labels on only at a tick, every 2.5 s,
so the trainer had 7 frames, or an outdated 19, for the whole first round. The other two boxes got a private variant, and this one founded its own. An alarmed box that trains scales now passes labels on five times a tick while a shortened round
awaits its update. That box missed the first round in 3 of 9 runs before, and in none of 10 after, two at a time on three cores. One of the 10 missed the limit, with 41%, although all three boxes trained in both rounds. Four later runs met it, as did four without labels.

**Open.**

- Without labels, a box whose first batches align to the stable model's one answer looks like a crowd, and learns nothing.
- If two of the three boxes fit with frozen statistics, the second round can end just above the limit: 39 and 40% in two runs.

**Tests.** `test_trainer_of_scales_gets_labels_between_two_ticks_of_an_urgent_round`, `test_earlier_batches_choose_the_class_mix_only_in_a_near_tie`, `test_few_boxes_that_train_in_both_ways_count_and_publish_no_statistics`, `test_alignment_replaces_the_steps_on_few_labels_that_preceded_it`, `test_only_an_alarmed_box_withdraws_its_announcement_at_once`, and the last two of
`tests/box/training/test_alignment_timing.py`. The two runs keep their limits in `tests/known_issues/test_first_rounds.py`.
