# A change of precision during a probe batch crashed the box

**Found by.** An independent check of clients' histories (a model).

**Symptom.** A box that was refusing every request exited with `finish_batch was called with no running batch`
after a `publish` or `rollback` between INT8 and float32.

**Cause.** A change of runtime waited for an empty queue, but a probe is a batch with no request. The core was
replaced while the probe ran, and the new core was told of its end.

**Fix.** `can_swap_model` requires an idle device for every kind of swap.

**Cost.** Such a swap can wait for one row.

**Test.** `tests/box/serving/test_engine.py::test_change_of_runtime_waits_for_a_running_probe`.
