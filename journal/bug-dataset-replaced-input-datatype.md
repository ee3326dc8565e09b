# A dataset replaced the input datatype of a model file

**Found by** an independent test of the clients (a model).

**Symptom.** `up --weights` with a UINT8 model, and a new task from an archive of int64 `inputs`, served an FP32
input. The model's old task fell from 99% right to 0%. `fit` wrote such a file without an error.

**Cause.** The spec came from the dataset, and only its shape was compared with the model file's input. UINT8 inputs
are divided by 255, and FP32 inputs are not.

**Fix.** Another datatype is an error, as it already was for `--validation`. The model keeps its input's name.

**What remains.** A format 1 file that does not state its input has no datatype to compare.

**Test.** `test_a_dataset_of_another_datatype_than_the_model_file_is_refused` and the next one in
tests/learning/test_ambiguous_datasets.py.
