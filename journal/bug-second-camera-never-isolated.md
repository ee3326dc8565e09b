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

## Open again since 0.6.0, for a variant of scales

**Found by** a rerun of that test (a model). A box served a night variant on one camera, and its other camera got wrong labels or gave noise. It raised no alarm, and counted in the shared variant in
7 to 9 of 9 rounds (three runs). 0.5.0 isolated it in the first round.

**Cause.** [A variant needs evidence](camera-evidence.md). A certain alarm moves its camera to the box's variant, and a variant of scales is wrong for a camera that sees other conditions.
So `_attribute_labels` does not score that camera's labels at all. A real drift that only labels show is missed there in the same way, until the first drift ends.

**What it costs.** The variant trains only on the night camera's labels, which are right: the healthy boxes ended at 5 to 6% wrong, as with 0.5.0. The faulty labels train the stable model in the box's turns,
behind the gate. The healthy boxes' error on that task went from 5.9 to 6.3%, against 6.3 to 6.6% with 0.5.0 (one run each), which also counted that box in the stable model in 2 of 9 rounds.

**No fix was tried.** It needs an alarm that neither moves its camera nor marks the update of the other drift, since a box trains one drift at a time.

**Test.** `test_wrong_labels_of_a_clean_camera_alarm_beside_a_variant_of_scales` is expected to fail.
