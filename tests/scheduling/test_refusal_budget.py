"""Refusals that buy training time are bounded, and are spent only while a task drifts."""

import functools
import math

import numpy as np
import pytest

from mirabel.scheduling.core import ServingCore
from mirabel.scheduling.costs import ComputeCosts
from mirabel.scheduling.latency import LatencyModel
from mirabel.scheduling.refusal_budget import ADVANCE_S, REPAID_AT_S, RefusalBudget
from mirabel.scheduling.settings import ServingSettings
from tests.support.scheduling import DEADLINE_S, draw_arrivals, simulate_box

BUDGET_UNITS_PER_S = 280  # a surge overloads this device
ALLOWANCE = 0.015


def compute_allowance(duration_s, has_advance):
    """Return the documented bound on the extra refusals in a drift's first `duration_s`."""
    if not has_advance:
        return ALLOWANCE
    early_s = min(duration_s, 35)
    return ALLOWANCE * (7 * early_s + (duration_s - early_s) / 3) / duration_s


def set_drift(server, now_s):
    server.core.has_drift = True


@functools.cache
def simulate_surge(has_drift, rate_per_s=240, **settings):
    arrivals, on_tick = draw_arrivals((rate_per_s, 8, 4), 100), set_drift if has_drift else None
    return simulate_box(*arrivals, on_tick=on_tick, budget=BUDGET_UNITS_PER_S, **settings)


def get_extra_refusals(outcomes, rate_per_s=240):
    greedy = simulate_surge(False, rate_per_s, batching="greedy")
    return outcomes.get_refused_fraction() - greedy.get_refused_fraction()


@pytest.mark.parametrize("reserve_training", [False, True])
def test_surge_without_a_drift_costs_a_tenth_of_a_point_at_most(reserve_training):
    assert get_extra_refusals(simulate_surge(False, reserve_training=reserve_training)) <= 0.001


@pytest.mark.parametrize("has_advance", [False, True])
@pytest.mark.parametrize("rate_per_s", [240, 500])
def test_drift_buys_compute_with_few_refusals_and_no_late_request(rate_per_s, has_advance):
    outcomes = simulate_surge(True, rate_per_s, advance_allowance=has_advance)
    assert (
        outcomes.leftover_units_per_s > 3 * simulate_surge(False, rate_per_s).leftover_units_per_s
    )
    assert 0.001 < get_extra_refusals(outcomes, rate_per_s) < compute_allowance(100, has_advance)
    assert len(outcomes.list_late_arrivals()) == 0


@pytest.mark.parametrize("reserve_training", [False, True])
def test_fraction_of_zero_makes_admission_independent_of_labels(reserve_training):
    settings = {"learning_refusal_fraction": 0.0, "reserve_training": reserve_training}
    steady, drifting = (simulate_surge(has_drift, **settings) for has_drift in (False, True))
    np.testing.assert_array_equal(steady.latencies_s, drifting.latencies_s)


def test_larger_reservation_refuses_only_the_heavy_task_and_stays_within_its_bound():
    outcomes = simulate_surge(True, reserve_training=True)
    even = simulate_surge(True, 240, advance_allowance=False)
    assert outcomes.leftover_units_per_s > 1.1 * even.leftover_units_per_s
    assert get_extra_refusals(outcomes) <= 0.1
    assert outcomes.get_refused_fraction(outcomes.task_indices > 0) < 0.01


def test_reservation_for_training_refuses_at_most_7_5_points_more():
    assert get_extra_refusals(simulate_surge(True, reserve_training=True)) <= 0.075


@pytest.mark.parametrize("has_advance", [False, True])
@pytest.mark.parametrize("fraction", [0.0, ALLOWANCE])
def test_overloaded_box_that_gains_nothing_by_waiting_reserves_the_allowance(fraction, has_advance):
    # As on a CPU with a large model, rows cost much more than a batch's overhead.
    options = {"costs": ComputeCosts(batch_overhead_units=0.1), "on_tick": set_drift}
    arrivals = draw_arrivals((700,), 60)
    outcomes = simulate_box(
        *arrivals,
        learning_refusal_fraction=fraction,
        advance_allowance=has_advance,
        is_replaying=False,
        **options,
    )
    expected = 700 * compute_allowance(60, has_advance) if fraction else 0.0
    assert outcomes.leftover_units_per_s == pytest.approx(expected, rel=0.25, abs=0.1)
    assert len(outcomes.list_late_arrivals()) == 0


def test_advance_buys_a_dozen_steps_in_the_early_rounds_and_is_repaid():
    options = {"on_tick": set_drift}
    early = simulate_box(*draw_arrivals((450, 8, 4), ADVANCE_S), **options)
    assert early.leftover_units_per_s * ADVANCE_S > 12 * 60  # a drift's first steps cost 60
    arrivals = draw_arrivals((450, 8, 4), REPAID_AT_S)
    whole, greedy = simulate_box(*arrivals, **options), simulate_box(*arrivals, batching="greedy")
    assert whole.get_refused_fraction() - greedy.get_refused_fraction() < 0.015
    assert len(whole.list_late_arrivals()) == 0


@pytest.mark.parametrize("alarm_s", [1, 30, 100, 10_000])
def test_alarm_that_keeps_returning_gets_an_advance_only_once_the_last_is_repaid(alarm_s):
    budget = RefusalBudget(ServingSettings())
    budget.debt_row_count = initial_debt = 1e6
    duration_s, unpaid_s = 4 * round(REPAID_AT_S), 6 * ADVANCE_S  # the last may be outstanding
    for now_s in range(duration_s):
        budget.repay_debt(450, 450.0, 1.0, now_s % (alarm_s + 1) < alarm_s, is_overloaded=True)
    assert initial_debt - budget.debt_row_count <= 0.015 * 450 * (duration_s + unpaid_s)


def test_box_whose_batches_have_little_overhead_waits_only_during_a_drift():
    def count_batches(has_drift):
        costs, on_tick = ComputeCosts(batch_overhead_units=0.3), set_drift if has_drift else None
        return simulate_box(*draw_arrivals((200,), 20), on_tick=on_tick, costs=costs).batch_count

    assert count_batches(True) < 0.4 * count_batches(False)


@pytest.mark.parametrize(
    ("has_advance", "surge_s"), [(False, 30), (True, 30), (True, round(REPAID_AT_S))]
)
def test_reservation_that_an_expensive_image_starts_stays_within_the_allowance(
    has_advance, surge_s
):
    """Every second request is an image that is always refused, and costs as much as 100 rows."""

    def count_answers(has_drift):
        settings = ServingSettings(advance_allowance=has_advance)
        core = ServingCore(settings, DEADLINE_S, LatencyModel(0.0002, 0.002))
        core.has_drift, answer_count, duration_s, finish_s = has_drift, 0, 0.0, math.inf
        for index, now_s in enumerate(np.arange(0, surge_s, 1 / 1000).tolist()):
            core.plan_wait(now_s, math.inf)
            if finish_s <= now_s:
                core.finish_batch(duration_s, now_s)
                finish_s = math.inf
            decode_s = 0.0 if index % 2 else 0.2
            core.submit(index, (0,), 1, now_s, now_s + DEADLINE_S, now_s, decode_s)
            if batch := core.start_batch(now_s):
                answer_count += len(batch.entries)
                duration_s = 0.0002 + 0.002 * batch.row_count
                finish_s = now_s + duration_s
        return answer_count

    steady_count = count_answers(False)
    assert steady_count > 0.9 * 500 * surge_s
    extra_fraction = (steady_count - count_answers(True)) / (1000 * surge_s)
    assert 0 < extra_fraction <= compute_allowance(surge_s, has_advance)


def test_greedy_box_reserves_nothing():
    outcomes = simulate_box(*draw_arrivals((700,), 10), on_tick=set_drift, batching="greedy")
    assert outcomes.leftover_units_per_s < 1


def test_box_that_refuses_only_in_bursts_reserves_nothing():
    arrivals = draw_arrivals((100,), 30, clump_size=50)
    steady, drifting = (simulate_box(*arrivals, on_tick=tick) for tick in (None, set_drift))
    assert drifting.get_refused_fraction() == pytest.approx(steady.get_refused_fraction(), abs=1e-3)


@pytest.mark.parametrize("is_replaying", [False, True])
def test_waiting_batch_starts_when_the_expected_arrivals_have_filled_it(is_replaying):
    costs = ComputeCosts(batch_overhead_units=0.3)
    options = {"on_tick": set_drift, "costs": costs, "is_replaying": is_replaying}
    outcomes = simulate_box(*draw_arrivals((200,), 10), **options)
    assert np.nanmedian(outcomes.latencies_s) < 0.04


def test_box_that_is_overloaded_by_decoding_alone_reserves_the_allowance():
    core = ServingCore(ServingSettings(), DEADLINE_S, LatencyModel(0.0001, 0.0001))
    core.has_drift, refusals = True, set()
    for now_s in np.arange(0, 1, 0.002).tolist():
        core.plan_wait(now_s, math.inf)
        refusals.add(core.submit(now_s, (0,), 1, now_s, now_s + DEADLINE_S, now_s, decode_s=0.01))
    assert "training" in refusals
