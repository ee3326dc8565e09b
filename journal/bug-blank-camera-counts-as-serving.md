# A box with a blank camera counted as serving

**Found by.** An independent test of the dashboard (a model)

**Symptom.** With one box on blank frames and another on one repeated frame, the page said "0 in trouble", and no alert
fired. `status` counted no box in trouble at all, not even a hung one.

**Cause.** A box's state ignored its cameras.

**Fix.** The state `camera_fault` is the last before `serving`, so it hides no other. An older `mirabel boxes` cannot
decode a new state, so only a client that sends `format` gets it. `status` prints the counts of the page's states.
`MirabelCameraFault` omits `absent`, which every idle bus has.

**Test.** `test_box_whose_only_camera_is_blank_is_in_trouble` and the last two of its file.
