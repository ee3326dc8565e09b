import math

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from mirabel.scheduling.fairness import compute_fair_rate
from tests.support.scheduling import DEADLINE_S, create_scheduler, draw_arrivals, simulate_box

SURGE = (250, 8, 4)
WINDOW_S = 0.13 + 1e-9


def test_quiet_box_answers_at_once():
    outcomes = simulate_box(*draw_arrivals((8, 8, 4), 100))
    assert outcomes.get_refused_fraction() == 0
    assert np.median(outcomes.latencies_s) == pytest.approx(3 / 350)


def test_sequential_client_is_never_delayed():
    arrivals_s = np.arange(1000) * 0.009
    outcomes = simulate_box(arrivals_s, np.zeros(1000, int))
    assert outcomes.latencies_s.max() == pytest.approx(3 / 350)


def test_lazy_batching_leaves_compute_for_training_in_a_surge():
    arrivals = draw_arrivals(SURGE, 120)
    assert simulate_box(*arrivals).leftover_units_per_s > 50
    assert simulate_box(*arrivals, batching="greedy").leftover_units_per_s < 2


@pytest.mark.parametrize(("rate", "clump_size"), [(250, 1), (280, 1), (200, 3), (250, 3)])
def test_lazy_batching_refuses_at_most_a_tenth_of_a_point_more(rate, clump_size):
    arrivals = draw_arrivals((rate, 8, 4), 240, clump_size)
    lazy = simulate_box(*arrivals).get_refused_fraction()
    assert lazy <= simulate_box(*arrivals, batching="greedy").get_refused_fraction() + 0.001


@pytest.mark.parametrize("duration_s", [60, 240])
def test_lazy_batching_at_462_per_s_refuses_at_most_one_point_more(duration_s):
    arrivals = draw_arrivals((450, 8, 4), duration_s, 3)
    lazy = simulate_box(*arrivals).get_refused_fraction()
    assert lazy <= simulate_box(*arrivals, batching="greedy").get_refused_fraction() + 0.01


def test_overload_stays_near_the_bound_and_spares_light_tasks():
    outcomes = simulate_box(*draw_arrivals((450, 8, 4), 120, clump_size=3))
    assert outcomes.get_refused_fraction() < 1 - 322 / 462 + 0.05
    assert outcomes.get_refused_fraction(outcomes.task_indices == 2) < 0.02
    assert np.nanmax(outcomes.latencies_s) <= WINDOW_S


def test_two_overloaded_tasks_get_similar_rates():
    outcomes = simulate_box(*draw_arrivals((900, 250, 4), 30))
    answered = np.bincount(outcomes.task_indices[~np.isnan(outcomes.latencies_s)])
    assert answered[0] / answered[1] == pytest.approx(1, abs=0.15)


def test_static_share_gives_training_a_fixed_rate():
    outcomes = simulate_box(*draw_arrivals(SURGE, 30), batching="greedy", serving_share=0.5)
    assert outcomes.leftover_units_per_s == pytest.approx(175)
    assert outcomes.get_refused_fraction() > 0.4


@pytest.mark.parametrize("factor", [0.6, 0.25, 0.02])
def test_slowdown_causes_misses_only_in_its_first_second_and_capacity_recovers(factor):
    outcomes = simulate_box(
        *draw_arrivals(SURGE, 40), get_factor=lambda now_s: factor if 10 <= now_s < 20 else 1
    )
    late_arrivals_s = outcomes.arrivals_s[outcomes.latencies_s > DEADLINE_S]
    assert np.all((late_arrivals_s > 10 - DEADLINE_S) & (late_arrivals_s < 11))
    assert outcomes.get_refused_fraction(outcomes.arrivals_s > 24) < 0.005


@settings(max_examples=150, deadline=None)
@given(
    st.lists(
        st.tuples(
            st.floats(0, 0.03),
            st.integers(0, 2),
            st.sampled_from([1, 1, 1, 2, 7, 40, 300]),
            st.sampled_from([DEADLINE_S, DEADLINE_S, 0.001, 0.03, 0.09, 10]),
        ),
        min_size=1,
        max_size=200,
    ),
    st.sampled_from([1, 8, 256]),
    st.booleans(),
)
def test_every_admitted_request_finishes_by_its_deadline(requests, batch_rows_max, shared_host):
    gaps_s, task_indices, row_counts, timeouts_s = zip(*requests, strict=True)
    outcomes = simulate_box(
        np.cumsum(gaps_s),
        np.array(task_indices),
        row_counts,
        timeouts_s,
        batch_rows_max=batch_rows_max,
        shared_host=shared_host,
    )
    is_admitted = ~np.isnan(outcomes.latencies_s)
    assert np.all(outcomes.latencies_s[is_admitted] > 0)
    assert np.all((outcomes.latencies_s <= np.minimum(timeouts_s, WINDOW_S))[is_admitted])


def test_admission_counts_from_arrival():
    scheduler, _ = create_scheduler()
    assert scheduler.admit("old", 0, 1, arrival_s=0.0, now_s=0.125) == "deadline"
    assert scheduler.admit("new", 1, 2, arrival_s=0.1, now_s=0.125) is None
    assert scheduler.count_backlog() == [0, 2, 0]


def test_late_start_splits_the_batch_and_expires_only_what_cannot_finish():
    scheduler, _ = create_scheduler()
    for index in range(16):
        assert scheduler.admit(index, 0, 1, index * 0.004, index * 0.004) is None
    first = scheduler.start_batch(0.11)  # all 16 rows would finish at 0.161
    assert not first.expired
    assert 0.11 + (2 + first.row_count) / 350 < DEADLINE_S
    scheduler.finish_batch((2 + first.row_count) / 350, 0.3)
    second = scheduler.start_batch(0.3)
    assert first.requests + second.expired == list(range(16))
    assert scheduler.get_start_time() == math.inf


def draw_onset(warm_up_rates_per_s, warm_up_s, overload_rates_per_s, seed, clump_size=1):
    """Return the times and task indices of a warm-up and of one second of overload after it."""
    before_s, tasks_before = draw_arrivals(warm_up_rates_per_s, warm_up_s, seed=seed)
    after_s, tasks_after = draw_arrivals(overload_rates_per_s, 1, clump_size, seed)
    return np.append(before_s, warm_up_s + after_s), np.append(tasks_before, tasks_after)


@pytest.mark.parametrize(("warm_up_s", "wake_delay_s"), [(0, 0.005), (2, 0.003)])
def test_onset_of_an_overload_is_on_time_although_every_batch_ends_late(warm_up_s, wake_delay_s):
    for seed in range(20):
        outcomes = simulate_box(
            *draw_onset((90, 90, 80), warm_up_s, (300, 300, 300), seed, clump_size=6),
            get_wake_delay_s=lambda now_s: wake_delay_s if now_s >= warm_up_s else 0.0,
        )
        assert np.nanmax(outcomes.latencies_s) <= DEADLINE_S


def test_onset_of_an_overload_spares_the_small_tasks():
    refused = []
    for seed in range(20):
        arrivals_s, task_indices = draw_onset((30, 10, 10), 3, (900, 10, 10), seed)
        latencies_s = simulate_box(arrivals_s, task_indices).latencies_s
        refused.extend(np.isnan(latencies_s[(arrivals_s > 3) & (task_indices > 0)]))
    assert np.mean(refused) < 0.08


def test_margin_follows_timer_lateness_and_decays():
    scheduler, _ = create_scheduler()
    scheduler.record_lateness(0.025)
    scheduler.admit(None, 0, 1, 0.0, 0.0)
    assert scheduler.margin_s > 0.025
    scheduler.record_lateness(5.0)  # a pause
    scheduler.admit(None, 0, 1, 600.0, 600.0)
    assert scheduler.margin_s == pytest.approx(0.02)


def test_fair_rate():
    assert compute_fair_rate([400, 10, 200], 310) == 150
    assert compute_fair_rate([100, 10], 310) == math.inf


def test_caller_may_pause_only_within_the_slack_of_admitted_requests():
    scheduler, _ = create_scheduler()
    assert scheduler.can_pause(10, 0)
    assert scheduler.admit("request", 0, 19, 0, 0) is None  # takes 60 ms, and is due at 130 ms
    assert scheduler.can_pause(0.06, 0)
    assert not scheduler.can_pause(0.09, 0)
    scheduler.start_batch(0)
    assert scheduler.can_pause(0.12, 0)
    assert not scheduler.can_pause(0.14, 0)
