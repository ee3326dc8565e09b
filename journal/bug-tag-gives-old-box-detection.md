# `tag` gave a box of 0.4.0 a detection canary

**Found by:** An independent test of the operator's tools (a model).

**How it showed:** After a restart the box refused every request. In the other order, `publish` was
refused.

**Cause:** Only the commands that change the models checked for such boxes.

**Fix:** `tag` and `enroll --tag` refuse a tag that selects a detection canary, if the box's last
report shows that it cannot load one.

**Cost:** None. As for `publish`, a box that has never reported is not known to be old.

**Test:**
`tests/coordinator/api/test_detection_publishing.py::test_no_tag_gives_an_old_box_a_detection_canary`
