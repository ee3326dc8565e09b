# A box showed no error after its drift had ended

**Found by.** An independent test of the dashboard (a model)

**Symptom.** A box that still had its variant installed showed no error, at 30 labels a second.

**Cause.** `boxes` read the counts of the installed variant, while the stable model answered.

**Fix.** It adds the counts of the models that the box's cameras use, and the box keeps those in its report.

**Test.** `test_box_whose_cameras_have_left_its_variant_shows_their_error`.
