"""Late replies and needless refusals of the scheduler, in virtual time."""

import numpy as np

from tests.scheduling.test_core import SURGE, simulate_crowding
from tests.support.admission import (
    Device,
    Request,
    compute_goodput,
    draw_requests,
    simulate_requests,
)
from tests.support.known_issues import mark_known_issue


@mark_known_issue("load shedding takes any wait for a CPU for an overload of other boxes")
def test_box_with_a_latency_target_answers_although_it_waits_10_ms_for_a_cpu():
    outcomes, _ = simulate_crowding(SURGE, 0.01, end_s=10)
    assert outcomes.get_refused_fraction(outcomes.arrivals_s > 5) < 0.3


@mark_known_issue("a lower priority leaves room for bursts of large requests, and the device idles")
def test_large_requests_of_three_priorities_keep_80_percent_of_the_peak():
    device, generator, requests = Device(0.0003, 0.0065), np.random.default_rng(0), []
    clients = [(1.0, 4, 0.15), (0.3, 2, 0.1), (0.01, 5, 0.06)]
    for load, priority, timeout_s in clients:
        template = Request(0, 0, priority, timeout_s, 4)
        requests += draw_requests(generator, load * device.rows_per_s, 20, template)
    latencies_s = simulate_requests(device, requests := sorted(requests))
    assert compute_goodput(requests, latencies_s, 1, 20) >= 0.8 * 0.97 * device.rows_per_s


@mark_known_issue("an urgent request leaves the workers' slack, and lower priorities ignore that")
def test_urgent_requests_are_answered_beside_an_overload_of_slow_rows():
    device, generator = Device(0.0005, 0.026, 2), np.random.default_rng(0)
    requests = draw_requests(generator, 2 * device.rows_per_s, 30, Request(0))
    requests = sorted(requests + draw_requests(generator, 7, 30, Request(0, 1, 1, 0.06)))
    is_urgent = np.array([request.priority == 1 for request in requests])
    assert np.isfinite(simulate_requests(device, requests)[is_urgent]).mean() > 0.95
