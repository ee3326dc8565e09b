# A drift that only labels show moved clean cameras too

**Found by** an independent test of models and learning (a model).

**Symptom.** A box's tilted front camera got a variant, and so did its clean rear camera: 77 to 83% right, against 99%.

**Cause.** A label did not name its camera, and a signature that looks normal matched every normal camera.

**Fix.** The server passes each label's camera to the agent. Cameras that share a task have their own scores, and only those whose labels show the drift move. Such a drift sends no signature if the camera's normal view is unlike the gate's, since other buses' clean cameras would match that. It follows from [one rule](camera-evidence.md).

**Test.** `test_drift_that_only_labels_show_moves_only_its_camera`.

**Cost.** One more field in each answer that waits for its label. The label log's format is unchanged, so a label whose frame came from the disk raises no alarm if several cameras ask for its task.
