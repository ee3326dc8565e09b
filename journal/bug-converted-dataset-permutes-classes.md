# `convert-dataset` permuted the classes of a model from 0.3.0

**Found by** an independent test of the dataset readers (a model).

**Symptom.** Cells such as `[np.int64(2), np.int64(10)]` were converted again after the upgrade. After `fit` and `publish`, 99 of 100 answers changed.

**Cause.** A regression. 0.3.0 read those as names, in alphabetical order. They are now indices, so the archive has no class names, and its columns were
matched by index.

**Fix.** Unnamed classes are refused for a task whose NumPy names are not in numeric order.

**Cost.** Such a model needs the CSV file itself, or an archive with `classes_<task>`.

**Test.** `test_unnamed_columns_do_not_match_numpy_scalars_by_index`.
