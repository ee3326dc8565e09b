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
