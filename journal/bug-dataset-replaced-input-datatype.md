# A dataset replaced the input datatype of a model file

**Found by** an independent test of the clients (a model).

**Symptom.** `up --weights` with a UINT8 model, and a new task from an archive of int64 `inputs`, served an FP32
input. The model's old task fell from 99% right to 0%. `fit` wrote such a file without an error.

**Cause.** The spec came from the dataset, and only its shape was compared with the model file's input. UINT8 inputs
are divided by 255, and FP32 inputs are not.

**Fix.** Another datatype is an error, as it already was for `--validation`. The model keeps its input's name.

**A file that states no input.** A format 1 version has no datatype to compare. If one of its heads is kept, the command
is refused unless `--image-size` declares UINT8 images, or the data has labels of a kept task. That task is then
measured in both datatypes, and the command is refused if the other is better by three standard errors.
[A tie confirms nothing](bug-tie-confirmed-input-datatype.md).

**Cost.** Adding a task from an archive to such a file needs `--image-size`, or a `fit --validation` first, which
writes a file that states its input.

**Test.** `test_a_dataset_of_another_datatype_than_the_model_file_is_refused` and the next three in
tests/learning/test_ambiguous_datasets.py.
