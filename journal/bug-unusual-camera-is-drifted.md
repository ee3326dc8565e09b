# A clean camera that is unlike the gate's frames is `drifted` (open)

**Found by** the measurements of [input signatures](input-signatures.md) (a model).

**Symptom and cause.** A camera with no history is compared with the gate's frames. Another lens or codec sets it apart, so it alarms until 16 labels show that the stable model answers it well.

**Why it stays.** A box that boots into a haze sends the same frames as a clean camera whose lens gives that haze. Only labels differ, so any rule on frames that calls the second `ok` also leaves the first without a variant.
A lower count of labels would only shorten the wait, and even 16 pass a drift with 35% errors in 13% of cases, if the usual error is 5%. The false alarm moves the camera only if a variant matches its frames, or its alignment raises the confidence.

**Test.** `test_clean_camera_that_is_unlike_the_gates_frames_is_not_drifted` is expected to fail.
