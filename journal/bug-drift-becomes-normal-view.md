# Labels from before a drift made it a camera's normal view

**Found by** the test suite: the main job on real boxes.

**Symptom.** One box's labels alarmed at night, but its camera never counted as drifted, for as long as its agent ran. With no alignment and no signature, it founded a variant of its own, apart from the other boxes of that night.

**Cause.** A first view that is unlike the gate's frames becomes the camera's history once 16 labels show no loss. A label counted for the view if its frame was nearer to the view than to the gate's mean.
The test's JPEG frames are 13 from the gate by day and 15 at night, and those two are 9 apart, so every day frame counted for the night's view. Labels lag behind frames. In one trace, 21 right labels of three day frames,
10.4 from the view, made the night normal. It takes a drift that begins before the camera's first 16 labels have arrived. The rule dates from 0.5.0 or earlier; we did not establish which change of timing made it show more often.

**Fix.** The labels must be of at least 8 distinct frames, whose mean is nearer to the view than an alarm's distance. Otherwise the count starts again, so a drift's wrong labels also no longer count against the view that follows it.

**Cost.** A clean camera that is unlike the gate keeps its first alarm until 8 of its frames have labels. With three tasks, 6 frames or fewer sufficed before.

**Tests.** `test_only_correct_labels_of_several_frames_like_a_first_view_make_it_normal` and `test_wrong_labels_of_an_ended_drift_do_not_count_against_the_next_view`.
