# The values of CSV masks became class names

**Found by** an independent test of the clients (a model).

**Symptom.** With cells such as `[np.int64(1), np.int64(0), np.int64(0)]`, or one `[nan, nan, nan]` among masks, the task's classes were those values, and every image got the same answer.

**Cause.** One value other than 0, 1, `true` or `false` made the whole column a column of names.

**Fix.** NumPy scalars are read as their values, and a list of missing values is no label. A mask with some missing values is an error. So is a column of names with a list of `yes` and `no`, a list that repeats 0 or 1, or equally long lists of which one repeats a name.

**Cost.** Equally long lists of real names with a repeat (`dog;dog`, `dog;pram`) are refused too, unless the model has those names. Masks of two values that always differ (`y;n`, `n;y`) cannot be told from names.

**Test.** `tests/learning/test_mask_columns.py`.
