# A box refused every request while it measured another precision

**Found by.** The known issues in the README, which had a test for it.

**Symptom.** After a `publish`, a `rollback` or a canary between INT8 and float32, a box replied `refused: no_model` for up to 1 s.

**Cause.** The calibration needs the device to itself, so the server drained its queue and stopped admission until the end.

**Fix.** Each batch of the calibration is a reservation at the end of the plan. Earlier requests run before it, and admission
counts it for later ones. Its length is 1.25 times the last measurement, scaled by the rows. Nothing bounds the first row, so that
runs once in the loader's thread. The swap waits until the admitted requests fit at the new speed. Admission still stops if
they do not within 2 s, or if repairs of the plan displace a reservation for four deadlines.

A calibration beside the batches was not built: on one core, it would slow admitted requests and distort the fitted line.

Poisson arrivals on one core, through four swaps, one run each. The native model ran in ONNX Runtime, and stood in for the other
precision by running twice: about 1.4 and 2.8 ms a row. No reply was late in these runs.

| Device, requests/s | `no_model` before | After | Other refusals before | After | Seconds to a swap before | After |
| --- | --- | --- | --- | --- | --- | --- |
| Native, 30 | 52 | 0 | 0 | 0 | 0.3 to 0.6 | 0.4 to 0.8 |
| Native, 250 | 410 | 0 | 0 | 0 | 0.3 to 0.6 | 1.6 to 2.2 |
| Native, 700 (overload) | 1,215 | 0 | 608 of 4,916 | 4,191 of 14,559 | 0.4 to 0.7 | 3.5 to 5.0 |
| Metered, 250 | 129 | 0 | 0 | 12 | 0.1 to 0.2 | 0.6 to 0.8 |
| Metered, 600 (overload) | 371 | 0 | 1,515 of 3,554 | 2,476 of 5,152 | 0.2 | 0.9 to 1.0 |

The black-box check's `int8` stage, with `--only "publish a canary" --repeats 2 --seed 1`, passed on both devices.

**Cost.** The old version answers for longer, also after a rollback: up to 6.8 s on an overloaded box that was stopped for
30 ms in every 200.

**Test.** `tests/box/serving/test_model_loading.py::test_box_answers_through_a_change_of_precision` and
`tests/scheduling/test_reservations.py`.
