import random

import numpy as np
import pytest
from msgspec.structs import replace

from mirabel.scheduling.controller import ControllerSettings, TaskWeightController
from mirabel.scheduling.demand import DemandReport

NO_FLOOR = ControllerSettings(floor_share=0.0)


def create_report(second, rates, error_rates=(0.5, 0.5), backlog=(0, 0), boot_id=1):
    """Return the counters of a box that has had constant rates, all labelled, since its boot."""
    offered = tuple(rate * second for rate in rates)
    wrong = tuple(round(count * rate) for count, rate in zip(offered, error_rates, strict=True))
    return DemandReport(boot_id, second, second, offered, (0, 0), offered, wrong, backlog)


def feed_reports(controller, seconds, *arguments, box_id="box", **options):
    for second in seconds:
        controller.observe_report(box_id, create_report(second, *arguments, **options), second)
        guidance = controller.advance(second)
    return guidance


@pytest.mark.parametrize(
    ("importances", "rates", "error_rates", "backlog", "expected"),
    [
        ((1, 1), (300, 100), (0.5, 0.5), (0, 0), 0.75),
        ((1, 1), (100, 100), (0.8, 0.2), (0, 0), 0.8),
        ((1, 3), (100, 100), (0.5, 0.5), (0, 0), 0.25),
        ((1, 1), (100, 100), (0.5, 0.5), (15, 0), 2 / 3),  # 15 rows / 0.15 s = 100/s
    ],
)
def test_weights_converge_to_pressure_shares(importances, rates, error_rates, backlog, expected):
    controller = TaskWeightController(importances, NO_FLOOR)
    guidance = feed_reports(controller, range(90), rates, error_rates, backlog)
    assert guidance.weights == pytest.approx((expected, 1 - expected), abs=0.002)
    assert guidance.demand_per_s == pytest.approx(rates)


def test_a_task_without_demand_keeps_its_floor_and_recovers_quickly():
    controller = TaskWeightController((1, 1), ControllerSettings(floor_share=0.2))
    assert feed_reports(controller, range(2000), (100, 0)).weights[1] == pytest.approx(
        0.1, abs=0.01
    )
    guidance = feed_reports(controller, range(2000, 2025), (0, 100), boot_id=2)
    assert guidance.weights[1] > 0.8


def test_repeated_and_reordered_reports_do_not_change_the_result():
    ordered, shuffled = (TaskWeightController((1, 1), NO_FLOOR) for _ in range(2))
    generator = random.Random(1)
    for second in range(60):
        report = create_report(second, (300, 100), (0.1, 0.6))
        ordered.observe_report("box", report, second)
        shuffled.observe_report("box", report, second)
        for earlier in (second, generator.randint(0, second)):
            shuffled.observe_report("box", create_report(earlier, (300, 100), (0.1, 0.6)), second)
        assert shuffled.advance(second) == ordered.advance(second)


def test_a_reboot_neither_adds_nor_removes_demand():
    controller = TaskWeightController((1, 1), NO_FLOOR)
    feed_reports(controller, range(60), (300, 100))
    for second in range(60, 70):
        controller.observe_report("box", create_report(second - 60, (300, 100), boot_id=2), second)
        if second == 63:  # a delayed report of the previous boot
            controller.observe_report("box", create_report(59, (300, 100)), second)
        assert controller.advance(second).demand_per_s == pytest.approx((300, 100))


def test_a_silent_box_is_held_and_then_expires():
    controller = TaskWeightController((1, 1), ControllerSettings(expiry_s=30))
    feed_reports(controller, range(10), (500, 0), box_id="silent")
    assert feed_reports(controller, range(10, 38), (10, 10)).demand_per_s[0] == pytest.approx(510)
    assert feed_reports(controller, range(38, 70), (10, 10)).demand_per_s[0] == pytest.approx(10)


def test_a_new_leader_holds_the_recorded_weights_until_it_has_demand():
    controller = TaskWeightController((1, 1), ControllerSettings(), initial_weights=(0.7, 0.3))
    controller.advance(0)
    assert controller.advance(100).weights == pytest.approx((0.7, 0.3))
    assert feed_reports(controller, range(101, 106), (1, 99)).weights == pytest.approx((0.7, 0.3))
    assert feed_reports(controller, range(106, 140), (1, 99)).weights[0] < 0.2


@pytest.mark.parametrize("interval_s", [0.1, 1, 7, 60])
def test_the_step_response_never_overshoots_at_any_interval(interval_s):
    controller = TaskWeightController((1, 1), NO_FLOOR)
    feed_reports(controller, range(2), (600, 400))
    weights = [controller.advance(1 + time_s).weights[0] for time_s in np.arange(0, 80, interval_s)]
    assert weights[-1] == pytest.approx(0.6, abs=0.002)
    assert max(weights) <= 0.6 + 1e-3


def test_absurd_counters_are_clipped_and_leave_no_residue():
    controller = TaskWeightController((1, 1), ControllerSettings(expiry_s=10))
    huge = (2**63 - 1, 0)
    controller.observe_report("broken", create_report(0, (0, 0)), 0)
    controller.observe_report("broken", DemandReport(1, 1, 1e-300, *[huge] * 5), 0)
    guidance = feed_reports(controller, range(90), (10, 10))
    assert guidance.demand_per_s == pytest.approx((10, 10))
    assert guidance.weights == pytest.approx((0.5, 0.5), abs=0.01)


def test_a_report_with_the_wrong_task_count_is_refused():
    with pytest.raises(ValueError, match="must have 3 values"):
        TaskWeightController((1, 1, 1), NO_FLOOR).observe_report("box", create_report(1, (1, 1)), 0)


def test_guidance_has_the_label_fraction_of_each_task():
    controller = TaskWeightController((1, 1, 1), NO_FLOOR)
    assert controller.advance(0).label_fractions == ()
    for second in range(60):
        offered, labelled = (1000 * second, 100 * second, 0), (20 * second, 100 * second, 0)
        zeros = (0, 0, 0)
        report = DemandReport(1, second, second, offered, zeros, labelled, zeros, zeros)
        controller.observe_report("box", report, second)
        guidance = controller.advance(second)
    assert guidance.label_fractions == pytest.approx((0.02, 1, 120 / 1100), rel=0.02)


@pytest.mark.parametrize("counter", ["backlog", "labelled"])
def test_a_counter_beyond_what_one_box_was_offered_does_not_outweigh_a_surge(counter):
    controller = TaskWeightController((1, 1), NO_FLOOR)
    for second in range(90):
        values = {"backlog": (0, 2**32 - 1), "labelled": (10**6 * second, 20 * second)}
        report = replace(create_report(second, (20, 20)), **{counter: values[counter]})
        controller.observe_report("faulty", report, second)
        guidance = feed_reports(controller, [second], (9000, 3000))
    assert guidance.weights == pytest.approx((0.75, 0.25), abs=0.015)
