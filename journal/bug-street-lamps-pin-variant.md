# Street lamps tied the night's variant to the next drift

**Found by** an independent test of models and learning (a model).

**Symptom.** After 12 s of alternating light, a box kept the night's variant in haze: 80 to 85% right, against 98%.

**Cause.** The first view after a mix was recorded as if labels had chosen the variant for it.

**Fix.** Only labels make that record. For a mix it holds the drifted scenes and their share. It follows from [one rule](camera-evidence.md).

**Test.** `test_night_variant_ends_with_the_night`.

**Cost.** None measured.
