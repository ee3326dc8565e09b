# A change to batch statistics just before a round's end discarded the round's training

**Found by** the test suite: the main job on real boxes.

**Symptom.** All three boxes shared a variant, and yet its second round left the count task 48% wrong, where other runs reached 23 to 38%. One box had trained for a second or more, and uploaded 3 to 5 steps.

**Cause.** That box rarely sees one class, so it fits its labels with frozen statistics. Once its labels cover the classes, it starts again with batch statistics, which discards up to 190 steps. Their sample credit is spent,
so new steps come only as labels do, and the learner does not know when the round ends. The same holds when a box's frames become enough for statistics.

**Fix.** On an existing variant, the fit remains the update, with its own used labels, until the new steps number 32 or as many as it had. Three runs whose round ended in between reached 26, 33 and 40%, with three fleets on three cores.

**Cost.** Two copies of the scales and heads for that time.

**Tests.** `test_fit_remains_the_update_until_32_steps_with_batch_statistics_have_replaced_it` and `test_new_onset_discards_a_replaced_fit`.
