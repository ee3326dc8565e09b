# Shadows kept the night's variant all day

**Found by** an independent test of models and learning (a model).

**Symptom.** With one frame in five shadowed, cameras kept the night's variant by day: 34 to 40% right with ResNet-18, against 69 to 80%.

**Cause.** A camera that alternated between conditions had no view, and one with no view kept its model.

**Fix.** The share of its last 48 scenes decides: a variant needs 80% to gain the camera, and 70% to keep it. It follows from [one rule](camera-evidence.md).

**Test.** `test_night_variant_ends_with_the_night`.

**Cost.** A camera with no labels and under 70% of night frames gets the stable model, even if the variant would be better there.
