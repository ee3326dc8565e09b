# `[nan]` among lists of classes dropped negative images

**Found by** an independent test of models and datasets (a model).

**Symptom.** Rows with `[nan]` for an image with no object became unlabelled, so the model reported objects in empty frames. `dog;-;-` was refused as a mask.

**Cause.** a73a9c2 applied the rule for missing masks to every multi-label column.

**Fix.** Outside a column of masks, a list of only missing values is an error. Repeated missing values do not make a cell a mask.

**Cost.** 0.3.0 read such a column of names, with a spurious class `nan`. It is now refused, unless the model has that class. `dog;NA` still makes a class `na`.

**Test.** `tests/learning/test_mask_columns.py`.
