"""Violations that `mirabel check` does not report."""

import numpy as np

from mirabel.harness.history.events import ComputeSample
from tests.harness.checks.test_isolation import INSIDE, LATENCIES_MS, TIMES_S
from tests.harness.checks.test_throughput import count_violations
from tests.support.histories import HistoryBuilder
from tests.support.known_issues import mark_known_issue


@mark_known_issue("boxes on shared cores, or with a latency target, are not judged")
def test_collapse_of_a_box_without_a_dedicated_device_is_reported(tmp_path):
    assert "collapse" in count_violations(tmp_path, [(20, 0), (0, 20)], has_dedicated_devices=False)


@mark_known_issue("a restarted box may refuse for 15 s")
def test_restarted_box_that_refuses_for_10_s_beside_ready_replicas_is_reported(tmp_path):
    phases = [(100, 0), (0, 100), (0, 100), (100, 0)]
    assert "collapse" in count_violations(tmp_path, phases, ("crash", 4, 5))


@mark_known_issue("seconds in which serving takes over 90% of the device are omitted")
def test_wait_for_the_trainer_on_a_nearly_full_device_is_reported(tmp_path):
    history = HistoryBuilder(tmp_path)
    history.events += [
        ComputeSample(time_s=time_s, box_index=0, serving_s=0.92 * time_s, training_s=training_s)
        for time_s, training_s in ((0, 0), (20, 0), (40, 1.5), (60, 1.5))
    ]
    history.add_requests(TIMES_S, latency_ms=LATENCIES_MS + np.where(INSIDE, 30, 0))
    assert "latency_changed_with_trainer_busy" in history.count_violations("P5")
