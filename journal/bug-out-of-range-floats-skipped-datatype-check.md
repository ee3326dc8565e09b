# One float outside 0 to 255 skipped the datatype check

**Found by** an independent test of models and datasets (a model).

**Symptom.** With a pixel of 255.00003, a UINT8 export was accepted as FP32, and a kept task answered at chance.

**Cause.** Such inputs were not converted to UINT8, so nothing was compared.

**Fix.** They are clipped and compared. If the maximum is between 1 and 2, both scales are tested.

**Cost.** An FP32 model that is as accurate on clipped inputs needs `--force` if another kept task has too few labels.

**Test.** `tests/learning/test_ambiguous_datasets.py`.
