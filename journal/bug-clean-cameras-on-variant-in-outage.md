# An outage left clean cameras on a variant

**Found by:** independent test of averaging and variants (a model).

**How it showed:** A link that failed between two deltas took the clean cameras from 6% to 76% wrong
until it returned. A boot without coverage had the same fault.

**Cause:** A new version was announced with its variant alone, and the stable model followed. A new
agent knew no clean camera.

**Fix:** A copy of the selector predicts whether a camera will need the stable model. If so, both
files are downloaded before either is written or announced, in the simulator too. `selection.json`
also stores the clean cameras. A camera that first appears during an outage still gets the variant
if the box lacks the stable model.

**Cost:** A box with clean cameras gets each version one delta later. `selection.json` has two more
fields, which 0.3.0 ignores.

**Test:**
`tests/box/agent/test_variants.py::test_variant_is_not_announced_before_the_stable_model_for_its_clean_camera`.
