# A head was fitted at 224 px and served at 96

**Found by.** Independent test of models and publishing (a model).

**Symptom.** With numbered classes, `export`, `fit` and `publish` succeeded, and the new task answered at chance.

**Cause.** Format 1 has no input, so `fit` used its default size and `publish` could not compare.

**Fix.** `fit` no longer guesses the size for a model file. It states the input in an optional field of format 1, as
does the export of an anchored model, and `publish` refuses another input. Other exports keep their bytes, since scripts
compare them with the version's digest.

**Cost.** With numbered classes, `fit` on image files may need `--image-size`. A file from `Model.serialize` still
states no input, and is checked by its accuracy alone.

**Test.** `test_a_model_that_was_fitted_at_another_size_is_refused` and the next in
tests/coordinator/api/test_model_replacement.py.
