# A late label was stored with a later frame that reused its id

**Found by.** The project's own documentation; an independent test (a model) reproduced it.

**Symptom.** Frame A's label was accepted for frame B, which took A's id after A had been evicted.

**Cause.** Only the last evicted generation of ids was kept.

**Fix.** Hashes of the last million evicted answers are kept, so the label is `ambiguous`. Ids that never reached the
disk are still forgotten at a reboot. No answer may wait for the disk, so that remains open.

**Cost.** 13 bytes per evicted answer with an id, up to 14 MB. A client that reuses ids for other frames now gets
`ambiguous` for much longer.

**Test.** `test_id_that_repeats_long_after_its_eviction_is_ambiguous` in tests/box/serving/test_labels.py.
