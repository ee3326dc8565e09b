# A variant needs evidence to answer a camera

## The problem

Six wrong answers had one cause: a variant kept a camera until something proved it wrong, and a bus with no labels never does. Each had
its own override: for a mix, for the view after a mix, for a signature that looks normal, for a drift that is merely nearer, and for an assignment.

## The decision

The stable model is the default. One function, `is_condition_present`, says whether a camera's frames show a condition. A condition is a variant's
signature, or the frames for which that camera's labels chose a model. The five overrides are gone.

| Option | Result |
| --- | --- |
| A mix follows most of its scenes | Rejected on paper. A night's variant lost up to 69 points by day and gained about 40 at night, so it breaks even near two thirds |
| Keep the labels' evidence for a mix, so that it can return | A later, unlabelled mix with another share took the variant, and lost 23 points in a random sequence. It is now deleted when it ends |
| Any share of a signature's drift makes a variant plausible | A camera under lamps followed its neighbour's night with no trial. Only a founder may do that now |
| One standard error wins a trial, whatever the signature | A tilt's variant won on fog by chance. Against its signature a variant now needs 2.6 |
| Compare energies for every signature, so that wide gate data hides less | Not built. The close would still call the two drifts one and reject the box's updates, so that box could never get a variant |
| Delete the trials of single tasks | They are the only way in which labels end one task's choice after a reboot, so they stay |

## Random sequences

`test_no_sequence_of_conditions_makes_a_camera_worse_than_the_stable_model` drives two cameras through eleven conditions, reboots, gate data, late labels and labels of mistakes. It found the
second to fourth rows above, and a crash of the agent: a box that trained on late labels could plan a trial of no task.

It runs 12 seeds. Of 120 seeds, with 960 phases of 40 s, four phases lost 8 to 15 points. In each a tilt had ended, which only labels show, and the camera
needed 80 to 90 s at 4 labels a second where the test allows 70. The test leaves out fog and haze while the gate's data has night frames, and the first labels of
mistakes. Both are open, and have tests that are expected to fail.

## What it costs

Bad answers of the perceptron in per cent, on 20 simulated boxes and seeds 1 and 2. Nothing was tuned on them. The last column also has the
[staggered turns](bug-turn-leaves-variant-untrained.md), which bring the gain: the rule alone was within 0.1 point of 0.5.0 in 14 runs. Neither has this release's changes to training.

| Scenario | 0.5.0 | With both |
| --- | --- | --- |
| `stadium_exit` | 17.7, 14.3 | 16.8, 14.9 |
| `two_tilts` | 23.2, 21.2 | 22.7, 21.1 |
| `two_drifts` | 21.6, 18.5 | 21.4, 18.1 |
| `drifts_end` | 22.2, 19.4 | 22.2, 19.4 |
| `dusk` | 15.7, 18.3 | 15.6, 17.5 |
| `scarce_labels` | 19.7, 16.2 | 19.3, 16.1 |
| `six_drifts` | 9.6, 10.2 | 9.5, 9.8 |
| `drift_returns` | 8.5, 8.8 | 8.5, 8.8 |
| `boot_at_night` | 9.9, 10.1 | 9.9, 10.1 |
| `mild_drift` | 8.7, 8.6 | 8.7, 8.6 |
| `moving_drift` | 9.4, 10.1 | 9.4, 10.1 |
| `uneven_surges` | 37.5, 35.1 | 37.5, 35.1 |

The mean of the 24 pairs fell by 0.14 point, and the worst rose by 0.55. Ten of them were run again after the later fixes of selection, and changed by under 0.1.
