# An in-place write through a view was missing from the served graph

**Found by.** The model that fixed the stale constants, by varying that case.

**Symptom.** A module that added a tensor to dark frames through `view` was served with features that differed by 1.9.

**Cause.** The exporter loses such a write, and only its effect on the probe row was checked.

**Fix.** One recorded pass tracks which tensors overlap in memory. If it reads one after writing through another,
PyTorch serves the module. Assignments to slices, which the exporter handles, are exempt.

**Cost.** One more pass at the export.

**Test.** `test_an_in_place_write_that_no_probe_shows_is_served` in tests/learning/test_module_isolation.py.
