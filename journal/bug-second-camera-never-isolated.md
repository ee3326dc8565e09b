# A box on a variant was not isolated when another of its cameras failed

**Found by** an independent test of averaging (a model).

**How it showed.** One camera gave noise. Its box counted in the shared variant in 9 of 9 rounds, with the largest
weight and no alarm.

**Cause.** The alarm moved the camera to the variant and was reset. The camera was then judged against the variant's
error rate for its task, which was unknown at first and then this box's own.

**Fix.** A task that the variant is not for is judged against the stable model's level, and keeps its alarm at the
move. So the box founds its own variant.

**Cost.** A drift that spreads to a second camera can found a new variant, where it used to extend the first.

**Tests.**
`tests/learning/test_selection.py::test_a_failed_second_camera_keeps_its_alarm_on_a_variant_for_another_task`.
