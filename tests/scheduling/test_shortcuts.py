"""What the core tells its caller to skip changes no decision."""

import bisect
import math
from typing import NamedTuple
from unittest.mock import Mock

import numpy as np
import pytest

from mirabel.scheduling.core import ServingCore
from mirabel.scheduling.costs import ComputeCosts
from mirabel.scheduling.latency import calibrate_latency
from mirabel.scheduling.meter import Meter
from mirabel.scheduling.replay import ReplayCore
from mirabel.scheduling.settings import ServingSettings
from tests.support.scheduling import create_server, draw_arrivals, simulate_box, stop_periodically


@pytest.mark.parametrize("rate_per_s", [20, 250, 700])
@pytest.mark.parametrize(
    "options",
    [
        {},
        {"target_latency_ms": 90},
        {"target_latency_ms": 90, "batch_rows_max": 5},
        {"target_latency_ms": 90, "budget": 5000},
        {"target_latency_ms": 90, "get_resume_time": stop_periodically(0.04, 0.7)},
    ],
)
def test_replay_that_skips_the_idle_time_has_the_same_outcomes(monkeypatch, rate_per_s, options):
    arrivals = draw_arrivals((rate_per_s, 8, 4), 4)
    generator, count = np.random.default_rng(0), len(arrivals[0])
    row_counts = generator.choice([1, 3], count, p=[0.95, 0.05]).tolist()
    timeouts_s = generator.choice([0.15, 0.08], count, p=[0.98, 0.02]).tolist()
    actual = simulate_box(*arrivals, row_counts, timeouts_s, **options)
    never_idle = property(lambda _: -math.inf, lambda *_: None)
    monkeypatch.setattr(ServingCore, "idle_until_s", never_idle, raising=False)
    expected = simulate_box(*arrivals, row_counts, timeouts_s, **options)
    np.testing.assert_allclose(actual.latencies_s, expected.latencies_s)


class Row(NamedTuple):
    index: int
    arrival_s: float
    deadline_s: float
    camera: int
    row_count: int
    route: int | None

    @property
    def task_indices(self):
        return (self.camera,)


def replay_rows(rows, uses_shortcuts, target_ms, budget):
    """Return each batch's start and requests, the refusals, and the shortened admissions."""
    meter, generator = Meter(budget, ComputeCosts()), np.random.default_rng(1)
    latency = calibrate_latency(meter.get_batch_duration, 0.15, 256)
    core = ReplayCore(ServingSettings(target_latency_ms=target_ms), 0.15, latency)
    core.is_replaying = core.has_drift = True
    log, running, index, shortened_count, now_s = [], [], 0, 0, 0.0

    def run_device(until_s):
        """Return whether a batch has started."""
        count = len(log)
        while True:
            if running and running[0][0] <= now_s:
                core.finish_batch(running.pop()[1], now_s)
            batch = uses_shortcuts and core.replay_batch(now_s, until_s, meter.get_batch_duration)
            if not batch:
                if not (batch := core.start_batch(now_s, until_s)):
                    return len(log) > count
                duration_s = meter.get_batch_duration(batch.row_count)
                running.append((batch.start_s + duration_s, duration_s))
            log.append((round(batch.start_s, 7), [entry.request.index for entry in batch.entries]))

    while index < len(rows):
        wake_at_s, defers_input = core.plan_wait(now_s, running[0][0] if running else math.inf)
        now_s = wake_at_s if defers_input else min(wake_at_s, rows[index].arrival_s)
        now_s += generator.choice([0.001, 0.04], p=[0.995, 0.005])
        if 3.0 < now_s < 3.3 or 4.0 < now_s < 4.3:
            meter.set_budget(budget * (0.7 if now_s < 4.0 else 1.0), now_s)
        core.record_wake(now_s)
        run_device(-math.inf)
        arrived = rows[: bisect.bisect(rows, now_s, key=lambda row: row.arrival_s)]
        while index < len(arrived):
            if uses_shortcuts:
                refusals = []
                start, index = index, core.submit_requests(arrived, index, now_s, refusals)
                log += [(reason, row.index) for row, reason in refusals]
                shortened_count += index - start
            if index == len(arrived) or run_device((row := rows[index]).arrival_s):
                continue
            arguments = (row.row_count, row.arrival_s, row.deadline_s, now_s)
            if reason := core.check_arrival(row.arrival_s, now_s) or core.submit(
                row, row.task_indices, *arguments
            ):
                log.append((reason, index))
            index += 1
        run_device(math.inf)
    return log, shortened_count


@pytest.mark.parametrize("rate_per_s", [10, 250, 330, 700])
@pytest.mark.parametrize(("target_ms", "budget"), [(None, 350), (90, 350), (90, 5000)])
def test_shortcuts_of_a_replay_make_the_same_decisions(rate_per_s, target_ms, budget):
    generator, rows = np.random.default_rng(rate_per_s), []
    times_s = np.cumsum(generator.exponential(1 / rate_per_s, 8 * rate_per_s)).tolist()
    for index, time_s in enumerate(times_s):
        camera = int(generator.choice(3, p=[0.9, 0.06, 0.04]))
        row_count, timeout_s = 1, 0.15
        if generator.random() < 0.01:
            row_count, timeout_s = (3, 0.15) if index % 2 else (1, 0.08)
        route = camera if (row_count, timeout_s) == (1, 0.15) else None
        rows.append(Row(index, time_s, time_s + timeout_s, camera, row_count, route))
    actual, shortened_count = replay_rows(rows, True, target_ms, budget)
    assert actual == replay_rows(rows, False, target_ms, budget)[0]
    assert shortened_count > 0.9 * len(rows)


def get_read_delay(timeout_s=0.15, rate_per_s=20, **options):
    server, times_s = create_server(**options), np.arange(0, 3, 1 / rate_per_s).tolist()
    server.run_until(3.5, [(s, (0,), 1, 0.15 if s else timeout_s) for s in times_s])
    return server.core.read_delay_s


def test_first_input_is_delayed_only_with_a_target_steady_traffic_and_no_short_timeout():
    assert get_read_delay(target_latency_ms=90) == pytest.approx(0.075)
    assert get_read_delay() == 0
    assert get_read_delay(target_latency_ms=90, rate_per_s=1) == 0
    assert get_read_delay(target_latency_ms=90, timeout_s=0.05) == 0


def test_late_wake_up_reads_the_run_queue_time_as_often_for_many_requests_as_for_one():
    def count_readings(request_count):
        latency = calibrate_latency(Meter(350, ComputeCosts()).get_batch_duration, 0.15, 256)
        measure_wait = Mock(return_value=0.1)
        core = ReplayCore(ServingSettings(target_latency_ms=90), 0.15, latency, measure_wait)
        core.plan_wait(0.0, math.inf)
        for index in range(request_count):
            assert core.check_arrival(0.001 * index, 0.2) == "stale"
        return measure_wait.call_count

    assert count_readings(50) == count_readings(1) > 0
