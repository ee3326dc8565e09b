# A new camera's first frames got the night's variant

**Found by** an independent test of clients and connectors (a model).

**Symptom.** A lit camera that started on a dark box had the variant until the agent's next tick.

**Cause.** The agent listed the cameras that the stable model answers, and it did not know this one yet.

**Fix.** With scales, the list includes every index that no camera uses.

**Test.** `test_new_camera_has_the_stable_model_before_its_first_frame`.

**Cost.** A new drifted camera has the stable model for up to a tick. With a whole model, or with no name, a new camera still starts on the variant.
