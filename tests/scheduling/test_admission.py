"""A refused request changes nothing for others, and priorities only order one admission rule."""

import functools

import numpy as np
import pytest

from mirabel.scheduling.core import ServingCore
from mirabel.scheduling.latency import LatencyModel
from mirabel.scheduling.settings import ServingSettings
from tests.scheduling.test_workers import create_core
from tests.support.admission import (
    METERED,
    Device,
    Request,
    compute_goodput,
    draw_requests,
    simulate_requests,
)
from tests.support.scheduling import DEADLINE_S, draw_arrivals, list_requests, simulate_box

DEVICES = [METERED, Device(0.0003, 0.0065), *(Device(0.0005, 0.008, count) for count in (2, 4))]
DURATION_S = 4


@functools.cache
def measure_peak(device):
    generator = np.random.default_rng(0)
    requests = sorted(draw_requests(generator, 2 * device.rows_per_s, DURATION_S, Request(0)))
    return compute_goodput(requests, simulate_requests(device, requests), 1, DURATION_S)


def draw_mix(generator, device, load, timeouts_s):
    """Return the requests of up to four clients, which together offer `load` times the capacity."""
    requests = []
    for share in generator.dirichlet([0.6] * generator.integers(2, 5)):
        task, priority = generator.integers([0, 1], [3, 6]).tolist()
        timeout_s, row_count = generator.choice(timeouts_s), generator.choice([1, 1, 1, 2, 4])
        template = Request(0, task, priority, timeout_s.item(), row_count.item())
        requests += draw_requests(generator, share * load * device.rows_per_s, DURATION_S, template)
    return sorted(requests)


@pytest.mark.parametrize("seed", range(24))
def test_random_mix_is_on_time_and_its_priorities_cost_little(seed):
    generator, device = np.random.default_rng(seed), DEVICES[seed % len(DEVICES)]
    requests = draw_mix(generator, device, generator.uniform(0.5, 3), [0.03, 0.06, 0.1, DEADLINE_S])
    latencies_s = simulate_requests(device, requests)
    assert not np.any(latencies_s > [request.timeout_s for request in requests])
    plain = [request._replace(priority=3) for request in requests]
    expected = compute_goodput(plain, simulate_requests(device, plain), 1, DURATION_S)
    assert compute_goodput(requests, latencies_s, 1, DURATION_S) >= 0.8 * expected


@pytest.mark.parametrize("seed", range(24))
def test_overload_by_a_random_mix_keeps_80_percent_of_the_peak(seed):
    generator, device = np.random.default_rng([1, seed]), DEVICES[seed % len(DEVICES)]
    requests = draw_mix(generator, device, generator.uniform(1.5, 3), [0.07, 0.1, DEADLINE_S])
    latencies_s = simulate_requests(device, requests)
    assert not np.any(latencies_s > [request.timeout_s for request in requests])
    assert compute_goodput(requests, latencies_s, 1, DURATION_S) >= 0.8 * measure_peak(device)


@pytest.mark.parametrize("seed", range(12))
def test_requests_that_no_idle_device_could_answer_change_no_other_outcome(seed):
    generator, device = np.random.default_rng([2, seed]), DEVICES[seed % len(DEVICES)]
    requests = draw_mix(generator, device, generator.uniform(0.5, 3), [0.06, 0.1, DEADLINE_S])
    extra = []
    for index in generator.choice(len(requests), 20, replace=False):
        timeout_s, row_count = [(0.005, 1), (DEADLINE_S, 64), (0.03, 10)][generator.integers(3)]
        priority = int(generator.integers(1, 6))
        extra.append(Request(requests[index].arrival_s, 3, priority, timeout_s, row_count))
    combined = sorted(requests + extra)
    latencies_s = simulate_requests(device, combined)
    is_extra = np.array([request.task == 3 for request in combined])
    assert np.isnan(latencies_s[is_extra]).all()
    np.testing.assert_allclose(latencies_s[~is_extra], simulate_requests(device, requests))


@pytest.mark.parametrize("device", DEVICES)
@pytest.mark.parametrize("priority", [1, 5])
def test_request_that_an_overload_refuses_changes_no_other_outcome(device, priority):
    generator = np.random.default_rng(3)
    requests = sorted(draw_requests(generator, 2 * device.rows_per_s, DURATION_S, Request(0)))
    index, row_count = len(requests) // 2, int((0.129 - device.overhead_s) / device.row_s)
    extra = requests[index]._replace(task=1, priority=priority, row_count=row_count)
    latencies_s = simulate_requests(device, sorted([*requests, extra]))
    assert np.isnan(latencies_s[index + 1])
    expected_s = simulate_requests(device, requests)
    np.testing.assert_allclose(np.delete(latencies_s, index + 1), expected_s)


@pytest.mark.parametrize("device", DEVICES[:2])
@pytest.mark.parametrize("priority", [1, 5])
@pytest.mark.parametrize(("timeout_s", "duration_s"), [(0.02, 0.0), (DEADLINE_S, 0.1)])
def test_one_unusual_answer_leaves_80_percent_of_the_peak(device, priority, timeout_s, duration_s):
    generator = np.random.default_rng(4)
    requests = sorted(draw_requests(generator, 2 * device.rows_per_s, DURATION_S, Request(0)))
    row_count = max(1, int(duration_s / device.row_s))
    requests = [Request(0.0, 1, priority, timeout_s, row_count), *requests]
    latencies_s = simulate_requests(device, requests)
    assert latencies_s[0] <= timeout_s
    assert compute_goodput(requests, latencies_s, 0.5, 2.5) >= 0.8 * measure_peak(device)


@pytest.mark.parametrize("worker_count", [2, 4])
@pytest.mark.parametrize("task_count", [1, 3])
def test_onset_of_a_surge_is_on_time_although_it_slows_the_workers(worker_count, task_count):
    device, generator = Device(0.0005, 0.004, worker_count), np.random.default_rng(5)
    requests = []
    for task in range(task_count):
        requests += draw_requests(
            generator, 3 * device.rows_per_s / task_count, 1, Request(0, task)
        )
    assert np.nanmax(simulate_requests(device, sorted(requests), lambda start_s: 1.6)) <= DEADLINE_S


def compute_answer_rate(outcomes, start_s, end_s):
    is_selected = (outcomes.arrivals_s > start_s) & (outcomes.arrivals_s < end_s)
    return np.isfinite(outcomes.latencies_s[is_selected]).sum() / (end_s - start_s)


@pytest.mark.parametrize("priorities", [{(2,): 5}, {(0,): 1}], ids=["one_low", "urgent_surge"])
def test_overloaded_box_keeps_its_throughput_with_two_priorities(priorities):
    arrivals_s, tasks = draw_arrivals((900, 100), 6)
    tasks[arrivals_s.searchsorted(2)] = 2
    peak_per_s = compute_answer_rate(simulate_box(arrivals_s, tasks), 3, 6)
    outcomes = simulate_box(arrivals_s, tasks, priorities=priorities)
    assert compute_answer_rate(outcomes, 3, 6) > 0.7 * peak_per_s


@pytest.mark.parametrize(("row_count", "timeout_s"), [(1, 0.005), (64, DEADLINE_S)])
def test_refused_urgent_request_costs_others_nothing(row_count, timeout_s):
    arrivals_s, tasks = draw_arrivals((250,), 6)
    row_counts, timeouts_s = [1] * len(tasks), [DEADLINE_S] * len(tasks)
    index = arrivals_s.searchsorted(2)
    tasks[index], row_counts[index], timeouts_s[index] = 2, row_count, timeout_s
    outcomes = simulate_box(arrivals_s, tasks, row_counts, timeouts_s, priorities={(2,): 1})
    assert np.isnan(outcomes.latencies_s[index])
    assert compute_answer_rate(outcomes, 3, 6) > 0.7 * 250


def test_heavy_priority_with_a_short_timeout_is_not_refused_for_a_lower_one():
    arrivals_s, tasks = draw_arrivals((600, 180), 6)
    timeouts_s, is_urgent = np.where(tasks == 1, 0.06, DEADLINE_S), tasks == 1
    options = {"priorities": {(1,): 2}}
    alone = simulate_box(
        arrivals_s[is_urgent], tasks[is_urgent], None, timeouts_s[is_urgent].tolist(), **options
    )
    outcomes = simulate_box(arrivals_s, tasks, None, timeouts_s.tolist(), **options)
    assert outcomes.get_refused_fraction(is_urgent) < alone.get_refused_fraction() + 0.05


def test_calibration_keeps_its_turn_when_an_urgent_request_overtakes():
    core = create_core(1)
    core.reserve_device(0.005, 0.0)
    for _ in range(8):
        assert core.submit("plain", (0,), 1, 0.0, DEADLINE_S, 0.0) is None
    assert core.submit("urgent", (2,), 1, 0.0, 0.06, 0.0, priority=1) is None
    now_s, batches = 0.0, []
    while batch := core.start_batch(now_s):
        batches.append(batch)
        core.finish_batch(batch.end_s - now_s, now_s := batch.end_s)
    assert any(batch.is_reservation for batch in batches)


def test_onset_of_a_surge_makes_no_admitted_request_late():
    """On two cores, two workers and a loop that refuses the surge each get two thirds of one."""
    core = ServingCore(ServingSettings(), DEADLINE_S, LatencyModel(0.0005, 0.002, 2))
    running, latencies_s = [], []
    for now_s in np.arange(0, 0.4, 1 / 6000).tolist():
        core.record_wake(now_s)
        for end_s, batch in [item for item in running if item[0] <= now_s]:
            running.remove((end_s, batch))
            core.finish_batch(end_s - batch.start_s, now_s, batch=batch)
            latencies_s += [now_s - arrival_s for arrival_s in list_requests(batch)]
        core.submit(now_s, (0,), 1, now_s, now_s + DEADLINE_S, now_s)
        while batch := core.start_batch(now_s):
            running.append((now_s + 1.5 * (0.0005 + 0.002 * batch.row_count), batch))
    assert max(latencies_s) <= DEADLINE_S and not core.expired


def test_request_whose_reply_would_wait_past_its_deadline_is_refused():
    core = create_core(2)
    assert core.submit("large", (0,), 11, 0.0, DEADLINE_S, 0.0) is None
    assert core.start_batch(0.0).end_s > 0.06
    assert core.submit("hazard", (2,), 1, 0.0, 0.06, 0.0, priority=1, is_pipelined=True)


@pytest.mark.parametrize("seed", range(3))
def test_overtaken_requests_are_on_time_although_the_speed_of_workers_varies(seed):
    device, generator = Device(0.0005, 0.002, 2), np.random.default_rng(seed)
    requests = draw_requests(generator, 2 * device.rows_per_s, DURATION_S, Request(0))
    requests += draw_requests(
        generator, 0.4 * device.rows_per_s, DURATION_S, Request(0, 1, 1, 0.07)
    )
    requests.sort()
    latencies_s = simulate_requests(
        device, requests, lambda start_s: 1 + 0.8 * (start_s % 0.5 > 0.35)
    )
    assert not np.any(latencies_s > [request.timeout_s for request in requests])


def test_light_task_gets_the_time_that_a_higher_priority_leaves():
    device, generator = Device(0.0003, 0.001), np.random.default_rng(0)
    requests = draw_requests(generator, 0.92 * device.rows_per_s, DURATION_S, Request(0))
    requests = sorted(requests + draw_requests(generator, 20, DURATION_S, Request(0, 1, 5)))
    is_answered = np.isfinite(simulate_requests(device, requests))
    is_light = np.array([request.task == 1 for request in requests])
    assert is_answered[~is_light].all()
    assert is_answered[is_light].mean() > 0.9


@pytest.mark.parametrize(("row_count", "timeout_s"), [(10, 0.04), (1, 0.015), (1, 0.000001)])
@pytest.mark.parametrize("rate_per_s", [20, 200])
def test_timeout_that_no_idle_device_could_keep_is_refused_on_time(
    row_count, timeout_s, rate_per_s
):
    arrivals_s, tasks = draw_arrivals((rate_per_s, 20), 6)
    row_counts, timeouts_s = np.where(tasks, row_count, 1), np.where(tasks, timeout_s, DEADLINE_S)
    outcomes = simulate_box(
        arrivals_s, tasks, row_counts.tolist(), timeouts_s.tolist(), target_latency_ms=90
    )
    delays_s = outcomes.reply_delays_s[(tasks == 1) & (arrivals_s > 1)]
    assert np.mean(delays_s > max(timeout_s, 0.01)) < 0.05


def simulate_large_urgent_requests(row_count, **options):
    """Return the answered part of 150 ordinary requests a second, and the answered rows of all."""
    arrivals_s, tasks = draw_arrivals((150, 12), 10)
    row_counts = np.where(tasks, row_count, 1)
    outcomes = simulate_box(arrivals_s, tasks, row_counts.tolist(), priorities={(1,): 1}, **options)
    is_answered = np.isfinite(outcomes.latencies_s)
    return is_answered[tasks == 0].mean(), row_counts[is_answered].sum()


@pytest.mark.parametrize("row_count", range(30, 41))
def test_urgent_overload_does_not_reduce_the_answered_rows_of_a_box_with_a_target(row_count):
    _, answered_row_count = simulate_large_urgent_requests(row_count, target_latency_ms=90)
    assert answered_row_count > 0.95 * 150 * 10


def test_urgent_requests_that_are_nearly_all_refused_exclude_no_lower_priority():
    assert simulate_large_urgent_requests(42)[0] > 0.7


@pytest.mark.parametrize("row_s", [0.026, 0.03, 0.033])
@pytest.mark.parametrize("seed", range(3))
def test_slow_rows_keep_80_percent_of_the_peak_beside_urgent_requests(row_s, seed):
    device, generator = Device(0.0005, row_s, 2), np.random.default_rng(seed)
    requests = draw_requests(generator, 2 * device.rows_per_s, 30, Request(0))
    requests = sorted(requests + draw_requests(generator, 7, 30, Request(0, 1, 1, 0.06)))
    latencies_s = simulate_requests(device, requests)
    assert not np.any(latencies_s > [request.timeout_s for request in requests])
    assert compute_goodput(requests, latencies_s, 1, 30) > 0.8 * device.rows_per_s


@pytest.mark.parametrize("seed", range(8))
def test_slow_rows_are_on_time_although_the_speed_of_workers_varies(seed):
    generator = np.random.default_rng([3, seed])
    device = Device(0.0005, generator.uniform(0.018, 0.035), int(generator.integers(2, 5)))
    requests = draw_requests(
        generator, generator.uniform(0.5, 3) * device.rows_per_s, 8, Request(0)
    )
    requests = sorted(requests + draw_requests(generator, 7, 8, Request(0, 1, 1, 0.06)))
    latencies_s = simulate_requests(device, requests, lambda start_s: generator.uniform(1, 1.3))
    assert not np.any(latencies_s > [request.timeout_s for request in requests])
