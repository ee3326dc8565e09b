"""Several workers behind one admission queue, in virtual time."""

import heapq
import math
from collections import deque

import numpy as np
import pytest

from mirabel.scheduling.core import ServingCore
from mirabel.scheduling.latency import LatencyModel
from mirabel.scheduling.settings import ServingSettings
from tests.support.scheduling import DEADLINE_S, draw_arrivals, list_requests

OVERHEAD_S, ROW_S, DURATION_S = 0.0005, 0.008, 6


def create_core(worker_count):
    return ServingCore(ServingSettings(), DEADLINE_S, LatencyModel(OVERHEAD_S, ROW_S, worker_count))


def simulate_workers(worker_count, rates_per_s, timeouts_s, drain_times_s=(), idle_times_s=None):
    """Return each route's latencies, with NaN for a refusal, and how long each drain took.

    The second route has priority 1. A batch takes up to 30% longer than the calibrated time.
    With `idle_times_s`, the box has a drift, and that list gets the intervals with an idle worker.
    """
    core, generator = create_core(worker_count), np.random.default_rng(0)
    core.has_drift = idle_times_s is not None
    arrivals = deque(
        zip(*map(np.ndarray.tolist, draw_arrivals(rates_per_s, DURATION_S)), strict=True)
    )
    latencies_s, running, now_s = ([], []), [], 0.0
    drain_times_s, drain_durations_s = deque([*drain_times_s, math.inf]), []
    while arrivals or running:
        previous_s, wake_s = now_s, core.plan_wait(now_s, math.inf)[0]
        now_s = min([wake_s, *(events[0][0] for events in (arrivals, running) if events)])
        core.record_wake(now_s)
        if core.has_drift and len(running) < worker_count:
            idle_times_s.append(now_s - previous_s)
        while running and running[0][0] <= now_s:
            _, duration_s, batch = heapq.heappop(running)
            core.finish_batch(duration_s, now_s, batch=batch)
            for arrival_s, route in list_requests(batch):
                latencies_s[route].append(now_s - arrival_s)
        if now_s > drain_times_s[0] and not running:
            drain_durations_s.append(now_s - drain_times_s.popleft())
        core.drain_workers(now_s > drain_times_s[0])
        while arrivals and arrivals[0][0] <= now_s:
            _, route = request = arrivals.popleft()
            times_s = (now_s, now_s + timeouts_s[route], now_s)
            if core.submit(request, (route,), 1, *times_s, priority=3 - 2 * route):
                latencies_s[route].append(math.nan)
        while batch := core.start_batch(now_s):
            duration_s = (OVERHEAD_S + ROW_S * batch.row_count) * generator.uniform(1, 1.3)
            heapq.heappush(running, (now_s + duration_s, duration_s, batch))
        assert len(running) <= worker_count and not core.expired
    return *map(np.array, latencies_s), drain_durations_s


def compute_capacity(worker_count):
    return worker_count / (1.15 * (ROW_S + OVERHEAD_S / 3))


@pytest.mark.parametrize("worker_count", [2, 8])
def test_overload_keeps_every_worker_busy_and_no_answer_late(worker_count):
    capacity = compute_capacity(worker_count)
    latencies_s, *_ = simulate_workers(worker_count, [2 * capacity], [DEADLINE_S])
    assert np.nanmax(latencies_s) <= DEADLINE_S
    assert np.isfinite(latencies_s).sum() > 0.98 * capacity * DURATION_S


@pytest.mark.parametrize(("worker_count", "load"), [(2, 1.2), (4, 1.2), (4, 2), (8, 1.2)])
def test_allowance_of_a_drift_gives_one_core_to_the_trainer(worker_count, load):
    arguments = (worker_count, [load * compute_capacity(worker_count)], [DEADLINE_S])
    steady_s, *_ = simulate_workers(*arguments)
    drifting_s, *_ = simulate_workers(*arguments, idle_times_s=(idle_times_s := []))
    assert np.nanmax(drifting_s) <= DEADLINE_S
    extra_fraction = np.isnan(drifting_s).mean() - np.isnan(steady_s).mean()
    assert 0.02 < extra_fraction < 7 * 0.015
    assert sum(idle_times_s) / DURATION_S > 0.8 * extra_fraction * load * worker_count


def test_overload_of_the_highest_priority_gives_the_trainer_its_allowance():
    arguments = (2, [5, 1.3 * compute_capacity(2)], [DEADLINE_S, DEADLINE_S])
    _, steady_s, _ = simulate_workers(*arguments)
    _, drifting_s, _ = simulate_workers(*arguments, idle_times_s=(idle_times_s := []))
    assert np.nanmax(drifting_s) <= DEADLINE_S
    extra_fraction = np.isnan(drifting_s).mean() - np.isnan(steady_s).mean()
    assert 0.02 < extra_fraction < 7 * 0.015
    assert sum(idle_times_s) / DURATION_S > 0.8 * extra_fraction * 1.3 * 2


def test_drift_refuses_nothing_more_while_the_workers_have_idle_time():
    arguments = (4, [0.93 * compute_capacity(4)], [DEADLINE_S])
    drifting_s, *_ = simulate_workers(*arguments, idle_times_s=[])
    assert np.isnan(drifting_s).mean() < np.isnan(simulate_workers(*arguments)[0]).mean() + 0.005


def test_idle_worker_takes_a_request_at_once():
    core = create_core(3)
    assert {core.submit(index, (0,), 1, 0.0, DEADLINE_S, 0.0) for index in range(4)} == {None}
    assert [list_requests(core.start_batch(0.0)) for _ in range(3)] == [[0], [1], [2, 3]]


@pytest.mark.parametrize("idle_times_s", [None, []], ids=["steady", "drift"])
def test_urgent_requests_are_on_time_beside_an_overload_and_its_swaps(idle_times_s):
    rates_per_s, timeouts_s = [2 * compute_capacity(4), 30], [DEADLINE_S, 0.06]
    arguments = (4, rates_per_s, timeouts_s, [1, 2, 3, 4, 5], idle_times_s)
    *latencies_s, drains_s = simulate_workers(*arguments)
    assert np.nanmax(latencies_s[0]) <= DEADLINE_S
    assert np.max(latencies_s[1]) <= 0.06
    assert len(drains_s) == 5 and max(drains_s) < DEADLINE_S


def test_reservation_has_every_worker():
    core = create_core(2)
    core.submit("before", (0,), 1, 0.0, DEADLINE_S, 0.0)
    core.reserve_device(0.02, 0.0)
    core.submit("after", (0,), 1, 0.0, DEADLINE_S, 0.0)
    assert list_requests(core.start_batch(0.0)) == ["before"]
    assert core.start_batch(0.0) is None
    core.finish_batch(0.008, 0.008)
    assert core.start_batch(0.008).is_reservation
    assert core.start_batch(0.008) is None
    core.finish_batch(0.0, 0.02)
    assert list_requests(core.start_batch(0.02)) == ["after"]


def test_repair_after_a_stall_keeps_whole_batches():
    core = ServingCore(ServingSettings(), DEADLINE_S, LatencyModel(0.002, 0.001, 4))
    while not core.submit("request", (0,), 1, 0.0, DEADLINE_S, 0.0):
        pass
    assert min(core.start_batch(0.08).row_count for _ in range(4)) > 10


def test_backlog_of_input_goes_before_a_batch_that_has_slack():
    can_postpone = []
    for core in map(create_core, (1, 2)):
        core.submit("first", (0,), 1, 0.0, DEADLINE_S, 0.0)
        core.finish_batch(ROW_S, ROW_S, batch=core.start_batch(0.0))
        core.has_backlog = lambda: True
        core.submit("second", (0,), 1, ROW_S, ROW_S + DEADLINE_S, ROW_S)
        can_postpone.append(core.can_postpone_batch(ROW_S))
    assert can_postpone == [True, True]


def test_backlog_of_input_gets_the_last_core_only_while_the_plan_has_slack():
    core = create_core(2)
    core.submit("first", (0,), 1, 0.0, DEADLINE_S, 0.0)
    core.finish_batch(ROW_S, ROW_S, batch=core.start_batch(0.0))
    core.has_backlog = lambda: True
    core.submit("second", (0,), 1, ROW_S, ROW_S + DEADLINE_S, ROW_S)
    assert core.start_batch(ROW_S)
    assert core.submit("third", (0,), 1, ROW_S, ROW_S + DEADLINE_S, ROW_S) is None
    assert core.start_batch(ROW_S) is None
    assert core.start_batch(ROW_S + 0.04)
