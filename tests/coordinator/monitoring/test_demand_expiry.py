"""The task weights while reports are missing, in virtual time."""

import random

import pytest

from mirabel.scheduling.controller import ControllerSettings, TaskWeightController
from tests.coordinator.monitoring.conftest import MonitoredFleet

REPORT_INTERVAL_S = 10
OUTAGE_START_S = 120


def record_weights(boxes, duration_s):
    """Each box is its rates, its error rates, and the seconds in which it reports."""
    fleet, weights = MonitoredFleet(), []
    controller = TaskWeightController((1, 1), ControllerSettings())
    for fleet.now_s in range(1, duration_s):
        for index, (rates, error_rates, times_s) in enumerate(boxes):
            if fleet.now_s in times_s:
                offered = tuple(rate * fleet.now_s for rate in rates)
                labelled = tuple(count // 5 for count in offered)
                wrong = tuple(int(x * y) for x, y in zip(labelled, error_rates, strict=True))
                counters = {"offered": offered, "labelled": labelled, "wrong": wrong}
                fleet.send_report(f"box-{index}", fleet.now_s, **counters)
        fleet.send_status()
        controller.observe_sums(fleet.monitor.telemetry.take_demand())
        weights.append(controller.advance(fleet.now_s).weights[0])
    return weights


@pytest.mark.parametrize("seed", range(6))
def test_task_weights_hold_through_an_outage_and_the_return_of_the_boxes(seed):
    generator, boxes = random.Random(seed), []
    end_s = OUTAGE_START_S + generator.choice([70, 100, 400])
    for index in range(20):
        phase_s, return_s = generator.randrange(REPORT_INTERVAL_S), generator.randrange(40)
        times_s = {*range(phase_s, OUTAGE_START_S, REPORT_INTERVAL_S)}
        times_s |= {*range(end_s + return_s, end_s + 100, REPORT_INTERVAL_S)}
        rates, error_rates = ((250, 7), (0.5, 0.2)) if index < 3 else ((7, 14), (0.1, 0.2))
        boxes.append((rates, error_rates, times_s))
    weights = record_weights(boxes, end_s + 100)[OUTAGE_START_S:]
    assert max(weights) - min(weights) < 0.05


def test_silent_box_expires_while_another_reports():
    boxes = [((500, 0), (0.2, 0.2), range(0, 100, 10)), ((10, 10), (0.2, 0.2), range(0, 300, 10))]
    weights = record_weights(boxes, 300)
    assert weights[170] > 0.8
    assert weights[200] == pytest.approx(0.5, abs=0.05)
