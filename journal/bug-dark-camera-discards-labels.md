# One dark FP32 camera discarded the other cameras' examples

**Found by** an independent test of the clients (a model).

**How it showed.** A covered camera had 60% of the labels. Another camera drifted, and was still 70-76% wrong after
seven commits.

**Cause.** The filter for sensor faults took one median over all tasks, so ordinary frames were a hundred times too
large.

**Fix.** Each task has its own median.

**Cost.** None measured.

**Tests.** `tests/learning/test_learner.py::test_a_dark_camera_does_not_make_another_camera_s_frames_outliers`.
