# The gate file that `fit` wrote was refused

**Found by.** Independent test of models and publishing (a model).

**Symptom.** If the dataset lacked one of the model's tasks, `gate-data` and `up` failed with "has no label".

**Cause.** The writer kept a task with no label, and the reader refused one. The writer also stored FP32 and one-channel
inputs as `images`, which the reader converts.

**Fix.** For an existing model the reader accepts such a task. `gate-data` omits it from what it sends, since a replica
of 0.3.0 would refuse it. The writer uses `inputs` for whatever would be converted.
That first fix still failed the full workflow, since the replica refuses data with no label for any known task. The
command now tells it when the file extends the fleet's model.

**Cost.** Such data gates no accuracy until the new task is published.

**Test.** `test_a_model_reads_the_gate_file_that_was_written_for_it` in tests/learning/test_ambiguous_datasets.py.
