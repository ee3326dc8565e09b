# A variant for one task answered the camera's other task

**Found by** an independent test of models and learning (a model).

**Symptom.** A tilt's variant took one task from 52% to 96% right, and the camera's unlabelled task from 78% to 70%.

**Cause.** The model was chosen by camera, and one drifted task moved all of its tasks.

**Fix.** Where labels alone chose the variant, a named camera's request for another task gets the stable model.

**Test.** `test_labels_alone_move_no_other_task_of_their_camera`.

**Requests for `_all`** take one pass of one model, so the variant answers all of their tasks. The stable model in its place would forgo 44 points on one task to save 12 on the other. So with scales, a step on such a drift
also moves the other tasks' outputs toward the stable model's, on the same frames (`preservation.py`). It changes no head and uses no label. These are right answers of the variant in per cent, on one real box after 90 s:

| The other task follows | Tilted task | Other task |
| --- | --- | --- |
| Version 1 itself | 50.7 | 78.1 |
| Nothing | 94.8 | 66.4 |
| The round's base, whose losses add up over the rounds | 92.5 | 72.8 |
| The same, with four times the weight | 92.9 | 77.8 |
| **The stable model**, three runs | 94.4 to 94.9 | 78.1 to 78.9 |

In one process, a small network's other task went from 20 to 28 points worse to under one. A count went from 84 points worse to 4, and there the drifted task ended at 29% wrong, for 17%.

**Tests.** `tests/learning/test_preservation.py`.

**Cost.** One more forward pass in each such step. A drift that only labels show no longer repairs an unlabelled task by chance.

**Open.** A model that trains whole has only the close's refit of its other heads, and a detection task is not preserved (`test_labels_of_one_task_do_not_move_the_other_tasks_of_a_request_for_all` is expected to fail).
