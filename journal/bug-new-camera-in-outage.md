# A camera whose first frame came during an outage got the variant

**Found by** an independent test of the box's fixes (a model).

**How it showed.** The variant answered a clean camera until the link returned.

**Cause.** The box downloaded the stable model only for routes that had had a frame.

**Fix.** The box holds and announces the stable model for every task that does not need the variant, unless the
variant is harmless on it.

**Cost.** Beside a variant that is not harmless, a box with no clean camera downloads the stable model's delta too: 5
deltas instead of 2 in the test's three rounds.

**Tests.** `tests/box/agent/test_variants.py::test_camera_that_first_appears_in_an_outage_gets_the_stable_model`.
