# `publish` refused a file for its input's name

**Found by** an independent test of the fixes to models (a model).

**Symptom.** After an upgrade from 0.3.0, `publish` refused the output of an unchanged `fit` command.

**Cause.** A regression: `fit` began to keep the name in `--weights`, and the fleet had its dataset's. Formats 2 and 3
had to match in name, which does not affect the weights.

**Fix.** Only the shape and the datatype must match, as in format 1. The published version has the fleet's name.

**Test.** `test_a_model_file_with_another_input_name_gets_the_name_of_the_fleet`.
