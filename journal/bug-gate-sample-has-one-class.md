# The gate's sample could hold one class

**Found by.** Independent test of models and publishing (a model).

**Symptom.** With 4,000 rows of two alternating classes, `publish` accepted a constant model as 100% right.

**Cause.** The gate took evenly spaced rows, whose stride was the period of the file.

**Fix.** Both of the gate's samples are random, from one seeded ranking of the rows, so tasks still share their passes.

**Cost.** With over 2,000 labels of a task, the gate's reference starts again at the upgrade, and whenever the closing
replica's release changes.

**Test.** `test_the_sample_has_the_class_mix_of_the_data_in_any_row_order` in tests/learning/test_gate.py.
