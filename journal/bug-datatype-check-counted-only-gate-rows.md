# `fit` refused a dataset with 150 labels of a kept task

**Found by.** An independent test of the fixes to models (a model).

**Symptom.** With an export that states no input, `fit --force` failed with "too few labels".

**Cause.** A regression of [the check of the datatype](bug-dataset-replaced-input-datatype.md), which read only the gate's tenth of the rows.

**Fix.** Without `--validation` it samples the whole dataset, on which no kept head is fitted.

**Cost.** Up to 400 rows for each kept task are computed in each datatype.

**Test.** `test_labels_outside_the_gate_confirm_a_datatype`.
