# A rollout on four boxes completed a slow or a worse model

**Found by** the project's own simulation, `python -m benchmarks.rounds.rollouts --boxes 4 --labels dense`.

**Symptom.** Of 400 rollouts, 53 completed a model with a fifth of the capacity, and 4 one that is 15 points worse.

**Cause.** There were two. The only member was often a quiet box, which a slow model does not overload. And a member passed if it was no worse than the others, however much
worse it had become: one with easy cameras went from 13% wrong to 28% beside boxes with 30%, and one that refused half of its requests passed beside a surging or faulty box.

**Fix.** The first stage includes a box from the busiest quarter. A stage does not pass while its members' rates have clearly risen above their own earlier ones, or while they have
under a quarter of the others' load. The rule for a withdrawal is unchanged. The rules were set on seeds 0 to 59, where the slow model completed in 37 of 240 runs, in 13 with the busy member,
and in 2 with the test of a rise too. Both of those had a quiet member, since the busy boxes were overloaded. On seeds 1000 to 1099:

| Canary | Withdrawn / waiting / completed, before | Now |
| --- | --- | --- |
| Equal | 6 / 94 / 300 | 10 / 123 / 267 |
| +15 points | 38 / 358 / 4 | 68 / 332 / 0 |
| +49 points | 391 / 9 / 0 | 391 / 9 / 0 |
| A fifth of the capacity | 221 / 126 / 53 | 324 / 76 / 0 |

**Cost.** More equal models wait, mostly in a surge (on 300 boxes with a tenth labelled, 7 of 100 against 2), and a busier box meets a bad model first.

**Open.** An equal model is withdrawn if the only member meets a fault, or a drift that its cameras miss, when it gets the canary. Its counts then equal those of a bad model.
Moving the stage to a second box before a withdrawal was tried in the simulation, and withdrew no equal model in 400 runs. But every bad model then serves a second bus, and one that is 49 points worse was withdrawn within two rounds in 334 runs, not 391,
against the promise of a withdrawal after half a round. That adds wrong answers in order to avoid a withdrawal, which gives none, so it was not adopted.

**Tests.** `test_rollout_on_four_boxes_completes_no_bad_model`, and the three that follow it.
