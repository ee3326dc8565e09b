# `publish` did not check boxes that had not reported

**Found by.** A review of the project's journal and documents (a model).

**Symptom.** A model with a new task was published while an enrolled box was parked. If that box runs 0.1.0, it
refuses every request after its next boot.

**Cause.** Only a report states a box's release, and no report was taken to mean no problem.

**Fix.** A model that needs a newer format than the stable one needs `--force` while a known box has not reported.
The coordinators do not know a box that `init` created until it reports, so the command names those of its directory.
It skips copies such as `box-0001.bak`, which an independent test (a model) found to block the command.

**What remains.** A box that cannot load the current version still refuses after a reboot unless it has a floor.
It must: its disk, with its software, may be an old image of a box that has already served that version.
A command that has only a copy of `operator/` cannot name any.

**Cost.** Such a `publish` needs `--force`, or the box's revocation. The three commands first list the boxes.

**Test.** `tests/coordinator/api/test_unreported_boxes.py`.
