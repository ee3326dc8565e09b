# After a publish that kept the backbone, a new box could derive one box's step

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** Version 3 was version 2 with one more head, and one box of two made version 4. A new box was refused version 3,
but downloaded 2 and 4, whose backbones differ by that box's step.

**Cause.** [The rule](bug-new-box-derives-small-steps.md) compared digests, and models with different digests can share tensors.

**Fix.** If a small step starts from a published model, every earlier model is withheld from the boxes outside the step.
If it starts from a rollback, every earlier published model is. The current models are served as before.

**Cost.** Such a box gets fewer old models. A model counts as published if no stored delta leads to it, so with 32-bit deltas every model but version 1 does.

**Test.** `test_source_of_a_published_parent_is_withheld` and `test_model_published_from_a_restored_parent_is_withheld`.
