# `versions` listed a canary with the stable model's accuracy

**Found by** an independent trial of a first deployment (a model).

**Symptom.** `publish` measured 0.0%, and the line of that round said `gate: door 100.0%`.

**Cause.** The line ignored the accuracies in the manifest's variants.

**Fix.** It adds `gate of canary 1: door 0.0%`.

**Cost.** A longer line.

**Test.** `test_versions_gives_the_accuracy_of_a_published_canary`.
