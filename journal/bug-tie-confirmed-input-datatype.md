# A task that ignores the input's scale confirmed a wrong datatype

**Found by.** An independent test of the fixes to models (a model).

**Symptom.** A UINT8 export that states no input was accepted with float32 pixels and labels of one kept task. Another kept task
fell from 100% to 46.5%.

**Cause.** [The check](bug-dataset-replaced-input-datatype.md) measured one task, and took equal accuracies as confirmation.

**Fix.** Every kept task with 20 labels is measured, and the clearest difference decides. A tie is refused if a kept task has
fewer labels.

**Cost.** Such a tie is also refused if the datatype is right. `--image-size` (for UINT8), `--force` or labels of the other
kept tasks resolve it.

**Test.** `test_scale_invariant_task_does_not_confirm_a_datatype`.
