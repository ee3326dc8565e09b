# Two early rounds do not always halve a drift's error (open)

**Found by.** The test suite, on an idle machine.

**Symptom.** Both tests of the main job that expect half of the error failed in one run. Five further runs of them passed, two of those on a slightly earlier commit, as did four of 0.5.0, one by 1.5 points.

| Run | What the manifests show | Error |
| --- | --- | --- |
| No labels | One of three trainers was `trainer_late` in the first round, and had `nothing_new` in the second. The other two had a private variant | From 72% to 37% |
| Labels | The first round counted three updates. The second rejected all three as `too_few_contributors` | One task from 77% to 46% |

**Cause.** Not established. A drifted box was left out of the first round in five of eight runs, against one of four with 0.5.0, so the trainer's higher cost may contribute. So may the tests' new stall watchers,
which 0.5.0's runs lacked. The rejection fits the rule that a zero update is no contributor, but those updates were not examined.

**State.** Not fixed. The two tests keep their limits, load and timing in `tests/known_issues/test_first_rounds.py`, and may fail. `test_main_job.py` repeats their runs, and still requires the promises, a lower error and an unharmed quiet box.
Its first test still requires half of the mean error.
