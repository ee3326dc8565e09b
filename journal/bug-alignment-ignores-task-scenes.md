# Learning without labels collapsed the camera of one task

**Found by** an independent test of recent changes (a model).

**Symptom.** Each of three tasks had its own scenes in the gate's data, and one task's camera dimmed to 80%. Three real boxes with no label founded a public variant that erred on 75% of those frames, against 28% for the stable model.

**Cause.** The targets were one linear fit over the rows of all tasks, so alignment moved that camera's statistics to those of all cameras together. The other tasks' heads, whose answers mean nothing on those frames, also set the class mix and the confidence.

**Fix.** The fit also measures the offset of each task's rows. The trainer gets each frame with its camera's tasks, so a batch's target follows the cameras' real shares, also in a surge on one of them. Only the tasks that label the same rows
count toward the mix and the confidence. The same run then erred on 13% against 31%. With a dominant class, a darker drift, or both, variants erred on 5 to 13% against 27 to 68%, and with one of three active cameras dimmed, on 28% against 60%. In one process, a small network had lost up to 68 points, and now loses none.

**Format.** A further tensor, or further rows of this one, would break older boxes. A task's shares add up to 1, so the mean of its slopes is free, and the ridge left it at zero. It now holds the offset, and the intercept cancels it, so older boxes compute what they did.

**Cost.** A model that an older release anchored has no offsets. It aligns only cameras whose tasks together have 80% of the gate's rows, until the next `publish`. That also stops tasks that share their scenes and only have partial labels, since such a model does not show which case it is. A camera that only counts or detects, in its own scenes, no longer aligns.

**Open.** Cameras with different scenes for the same task still share one target. That was not measured.

**A related lead.** The labels that decide a doubtful alignment could be mistakes alone, on which no step can lose. They now need one whose answer was right. Asking the trainer's own pass failed, since its precision differs from the server's, and it gets a few of those mistakes right.

**Tests.** `tests/learning/test_task_scenes.py` and `test_labels_of_mistakes_alone_do_not_confirm_an_alignment`.
