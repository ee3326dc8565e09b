"""Refusals that buy training time are bounded, and are spent only while a task drifts."""

import functools

import numpy as np
import pytest

from mirabel.scheduling.drift import DriftDetector
from tests.support.scheduling import draw_arrivals, simulate_box

BUDGET_UNITS_PER_S = 280  # a surge overloads this device
LABELS_PER_TICK = 6


@functools.cache
def simulate_surge(drifted_error, importances=(1, 1, 1), duration_s=150, **settings):
    """The first task's error is 10% for 30 s, and `drifted_error` after that."""
    labelled, wrong = [0, 0, 0], [0, 0, 0]
    generator = np.random.default_rng(0)

    def add_labels(server, now_s):
        if not labelled[0]:
            server.core.budget.record_swap(importances)
        labelled[0] += LABELS_PER_TICK
        wrong[0] += generator.binomial(LABELS_PER_TICK, 0.1 if now_s < 30 else drifted_error)
        if now_s % 2.5 == 0:
            server.core.record_labels(labelled, wrong, now_s)

    arrivals = draw_arrivals((240, 8, 4), duration_s)
    return simulate_box(*arrivals, on_tick=add_labels, budget=BUDGET_UNITS_PER_S, **settings)


def get_extra_refusals(outcomes):
    return (
        outcomes.get_refused_fraction()
        - simulate_surge(0.1, batching="greedy").get_refused_fraction()
    )


@pytest.mark.parametrize("reserve_training", [False, True])
def test_surge_without_a_drift_costs_a_tenth_of_a_point_at_most(reserve_training):
    assert get_extra_refusals(simulate_surge(0.1, reserve_training=reserve_training)) <= 0.001


def test_drift_buys_compute_with_few_refusals_and_no_late_request():
    outcomes = simulate_surge(0.7)
    assert outcomes.leftover_units_per_s > 3 * simulate_surge(0.1).leftover_units_per_s
    assert 0.001 < get_extra_refusals(outcomes) < 0.02
    assert len(outcomes.list_late_arrivals()) == 0


def test_fraction_of_zero_makes_admission_independent_of_labels():
    steady, drifting = (simulate_surge(e, learning_refusal_fraction=0.0) for e in (0.1, 0.7))
    np.testing.assert_array_equal(steady.latencies_s, drifting.latencies_s)


def test_reservation_refuses_only_the_drifting_task_and_stays_within_the_bound():
    outcomes = simulate_surge(0.7, reserve_training=True)
    assert outcomes.leftover_units_per_s > 1.1 * simulate_surge(0.7).leftover_units_per_s
    assert get_extra_refusals(outcomes) <= 0.015 * (150 + 600) / 150
    assert outcomes.get_refused_fraction(outcomes.task_indices > 0) < 0.01


def test_reservation_spares_an_important_task():
    outcomes = simulate_surge(0.7, (2, 1, 1), reserve_training=True)
    np.testing.assert_array_equal(outcomes.latencies_s, simulate_surge(0.7).latencies_s)


@pytest.mark.parametrize("error", [0.03, 0.2, 0.4])
def test_detector_ignores_a_steady_error_and_follows_a_rise_and_its_repair(error):
    detector, generator = DriftDetector(), np.random.default_rng(0)

    def list_excesses(label_count, error, tick_count):
        excesses = []
        for wrong_count in generator.binomial(label_count, error, tick_count):
            detector.record_labels(label_count, wrong_count, 2.5)
            excesses.append(detector.excess)
        return excesses

    assert not any(list_excesses(1, error, 100) + list_excesses(30, error, 100))
    assert list_excesses(30, error + 0.5, 6)[-1] > 0.2
    detector.record_swap()
    assert list_excesses(30, error, 8)[-1] < 0.1
