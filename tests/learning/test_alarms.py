import numpy as np

from mirabel.learning.exchange.variants import ModelPointer
from mirabel.learning.model.examples import Examples
from mirabel.learning.variants.alarms import TaskAlarms


def test_a_version_that_the_gate_has_not_measured_yet_raises_no_alarm():
    alarms, rows = TaskAlarms(), np.arange(300)
    inputs = np.random.default_rng(0).integers(256, size=(len(rows), 8, 8), dtype=np.uint8)
    # After a publish or a rollback, the offer has no error rates at first.
    for offer in (ModelPointer(1, "", error_rates=(1 / 3,)), ModelPointer(2, "")):
        alarms.accept_pointer(offer, 0, task_count=1)
        zeros, versions = np.zeros_like(rows), np.full_like(rows, offer.version)
        alarms.observe_labels(
            Examples(inputs, zeros, zeros, rows % 3 == 0, versions, zeros), (), (), 0
        )
        assert alarms.list_tasks() == ()


def test_a_steady_high_error_alarms_only_once_the_fleet_has_gate_data():
    alarms, rows = TaskAlarms(), np.arange(300)
    inputs = np.random.default_rng(0).integers(256, size=(len(rows), 8, 8), dtype=np.uint8)
    for version, error_rates, expected in ((1, (None,), ()), (2, (0.1,), (0,))):
        alarms.accept_pointer(ModelPointer(version, "", error_rates=error_rates), 0, task_count=1)
        zeros, versions = np.zeros_like(rows), np.full_like(rows, version)
        examples = Examples(inputs, zeros, zeros, rows % 2 == 0, versions, zeros)
        alarms.observe_labels(examples, (), (), 0)
        assert alarms.list_tasks() == expected
