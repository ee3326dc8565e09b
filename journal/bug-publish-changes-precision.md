# `publish` silently changed the fleet's precision

**Found by.** Independent test of models and publishing (a model).

**Symptom.** A centrally trained file moved an INT8 fleet to float32, at a sixth of the capacity with ResNet-18.

**Cause.** The precision is one tensor of the file, and only accuracy was compared.

**Fix.** Leaving INT8 needs `--force`. So does entering it, unless `fit --precision` asked for that, which keeps the
documented way of switching. Calibrating on the replica was not chosen: its CPU need not resemble a box's, and the
committed model would not be the operator's file.

**Cost.** An INT8 fleet needs `fit --precision int8` between central training and `publish`.

**Test.** `test_the_fleet_keeps_its_precision_without_force` and the next in
tests/coordinator/api/test_model_replacement.py.
