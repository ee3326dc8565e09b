# New gate data made every box alarm

**Found by** an independent test of models and publishing (a model).

**How it showed.** After `gate-data` with easier frames, 3 of 3 boxes alarmed and left the stable model, although
their error had not changed.

**Cause.** A detector expects the gate's accuracy times a ratio that it has learned. It kept the ratio of the old
data, and never updates it during an alarm.

**Fix.** The ratio starts again from its prior, as at a boot, when the gate's accuracy moves by over 4 points, appears
or disappears. That covers a publish and a rollback too, and harder data no longer hides a drift for hundreds of
labels.

**Cost.** None measured.

**Tests.** `tests/learning/test_alarms.py::test_new_gate_data_neither_raises_nor_hides_an_alarm`.
