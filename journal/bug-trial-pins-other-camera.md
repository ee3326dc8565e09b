# One camera's trial kept another on the stable model at night

**Found by** an independent test of clients and connectors (a model).

**Symptom.** After one camera's labels ended its variant, a dark camera of the same task never took the night's: 50 to 65% right, against 97 to 100%.

**Cause.** The stable model's win was recorded for every camera of the task, and against every variant.

**Fix.** It is recorded for the cameras that the loser answered, against that variant alone, and only if its signature would keep the camera.

**Test.** `test_trial_of_one_camera_does_not_keep_another_from_its_variant` and `test_variant_that_lost_a_trial_does_not_hide_another_for_the_same_frames`.

**Cost.** None measured.
