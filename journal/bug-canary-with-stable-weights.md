# A canary's requests were answered with the stable weights

**Found by:** independent test of models and publishing (a model).

**How it showed:** In 8 of 26 tags of a drifted box, replies had a shape of four classes and three
values.

**Cause:** The agent announced the canary before the selector had seen it, so the previous variant's
clean cameras still applied.

**Fix:** The selector reviews a model before its announcement, a canary has no clean cameras, and
the server ignores a stable model of another architecture.

**Cost:** None.

**Test:**
`tests/box/agent/test_variants.py::test_canary_is_never_announced_with_the_stable_model`.
