# A variant for one task answered the camera's other task

**Found by** an independent test of models and learning (a model).

**Symptom.** A tilt's variant took one task from 52% to 96% right, and the camera's unlabelled task from 78% to 70%.

**Cause.** The model was chosen by camera, and one drifted task moved all of its tasks.

**Fix.** Where labels alone chose the variant, a named camera's request for another task gets the stable model.

**Test.** `test_labels_alone_move_no_other_task_of_their_camera`.

**Cost.** A request for `_all` takes one pass of one model, so the variant still answers all of its tasks (`test_labels_of_one_task_do_not_move_the_other_tasks_of_a_request_for_all` is expected to fail).
