"""With `shared_host`, a box leaves slack for a pause of its client or of itself."""

import numpy as np
import pytest

from mirabel.scheduling.client_delay import ClientDelayEstimator
from tests.support.scheduling import DEADLINE_S, create_scheduler, draw_arrivals, simulate_box

SURGE = (250, 8, 4)
QUIET = (8, 8, 4)


def pause_client(scheduled_s, pause_s):
    """Return the send times of a client that pauses once a second and catches up at 3x its rate."""
    pause_starts_s = np.floor(scheduled_s)
    return np.maximum(scheduled_s, pause_starts_s + pause_s + (scheduled_s - pause_starts_s) / 3)


def count_late_requests(rates_per_s, pause_s, **settings):
    scheduled_s, task_indices = draw_arrivals(rates_per_s, 120)
    arrivals_s = pause_client(scheduled_s, pause_s)
    latencies_s = simulate_box(arrivals_s, task_indices, **settings).latencies_s
    is_late = latencies_s + arrivals_s - scheduled_s > DEADLINE_S
    return is_late[scheduled_s > 5].sum()  # the estimate of the interval needs a few seconds


@pytest.mark.parametrize(
    ("rates_per_s", "pause_s"), [(SURGE, 0.03), (SURGE, 0.06), (SURGE, 0.1), (QUIET, 0.07)]
)
def test_paused_client_gets_no_late_answer(rates_per_s, pause_s):
    assert count_late_requests(rates_per_s, pause_s, shared_host=True) == 0


def test_default_box_does_not_infer_a_delay():
    assert count_late_requests(SURGE, 0.06) > 0


def test_surging_box_refuses_little_and_still_trains():
    outcomes = simulate_box(*draw_arrivals(SURGE, 300), shared_host=True)
    assert outcomes.get_refused_fraction() < 0.002
    assert outcomes.leftover_units_per_s > 45


def test_quiet_box_answers_within_half_of_the_deadline():
    outcomes = simulate_box(*draw_arrivals(QUIET, 300), shared_host=True)
    assert outcomes.get_refused_fraction() == 0
    assert np.percentile(outcomes.latencies_s, 99) == pytest.approx(DEADLINE_S / 2, abs=0.003)


@pytest.mark.parametrize(("rate_per_s", "clump_size"), [(60, 1), (120, 1), (262, 1), (262, 10)])
def test_steady_traffic_is_rarely_considered_delayed(rate_per_s, clump_size):
    arrivals_s, _ = draw_arrivals((rate_per_s,), 120, clump_size)
    estimator = ClientDelayEstimator(DEADLINE_S)
    delays_s = np.array([estimator.estimate_delay(arrival_s) for arrival_s in arrivals_s.tolist()])
    assert np.mean(delays_s > 0) < 0.05


@pytest.mark.parametrize(("row_count", "timeout_s"), [(1, None), (35, None), (1, 0.02)])
def test_idle_box_admits_a_request_after_a_gap(row_count, timeout_s):
    scheduler, _ = create_scheduler(shared_host=True)
    for index in range(1000):  # each is refused at once, so the box stays idle
        assert scheduler.admit(index, 0, 1, index * 0.004, index * 0.004, timeout_s=0.001)
    assert scheduler.admit("request", 0, row_count, 4.14, 4.14, timeout_s) is None
