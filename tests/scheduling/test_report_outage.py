"""The controller while no report arrives, in virtual time."""

from mirabel.scheduling.controller import ControllerSettings, TaskWeightController
from mirabel.scheduling.demand import DemandReport

REPORT_INTERVAL_S = 10


def measure_weight_drop(outage_s):
    """Ten boxes report in turn until the outage at 100 s. Three have a surge of the first task."""
    controller, zeros, weights = TaskWeightController((1, 1), ControllerSettings()), (0, 0), []
    for now_s in range(100 + outage_s):
        index = now_s % REPORT_INTERVAL_S
        if now_s < 100:
            offered = ((250 if index < 3 else 7) * now_s, 7 * now_s)
            report = DemandReport(1, now_s, now_s, offered, zeros, zeros, zeros, zeros)
            controller.observe_report(f"box-{index}", report, now_s)
        weights.append(controller.advance(now_s).weights[0])
    return weights[99] - min(weights[100:])


def test_task_weights_hold_through_an_outage_of_every_report():
    assert measure_weight_drop(outage_s=100) < 0.05
