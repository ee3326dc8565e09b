# A new camera's first frames got the night's variant

**Found by** an independent test of clients and connectors (a model).

**Symptom.** A lit camera that started on a dark box had the variant until the agent's next tick.

**Cause.** The agent listed the cameras that the stable model answers, and it did not know this one yet.

**Fix.** With scales, or once the box has a named camera, the list includes every index that no camera uses. The routes of the variant's tasks are announced but not stored, since a boot reads a stored route as a clean task.

**Tests.** `test_new_camera_has_the_stable_model_before_its_first_frame` and `test_first_unnamed_frame_beside_a_named_camera_gets_the_stable_model`.

**Cost.** A new drifted camera has the stable model for up to a tick. A box with named cameras holds the stable model beside a whole variant.

**Open.** With a whole model and no named camera, a new one still starts on the variant. The stable model can answer only if it is loaded, so every drifted box would have to download and load two models in each round,
for at most 2.5 s of a camera that may never come. A box that has it loaded for another route is treated alike, to keep the list short that each batch scans. The known issue is `test_first_named_camera_of_a_model_that_trains_whole_starts_on_the_stable_model`.
