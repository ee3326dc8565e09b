"""One box's serving side: the product's scheduler and meter on the scenario's arrivals.

Admission and batching never depend on the model or on training (P5), so the trace is computed
before any learning, and cached for every policy that has the same serving settings.
"""

import functools
import math
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from mirabel.common.files import compute_digest
from mirabel.harness.conditions import BoxConditions
from mirabel.harness.data.cache import get_cached_directory
from mirabel.harness.events import Crash, TaskEvent, Throttle
from mirabel.harness.history.requests import (
    STATUS_ANSWERED,
    STATUS_EXPIRED,
    STATUS_NO_CONNECTION,
    STATUS_NO_REPLY,
    STATUS_REFUSED,
)
from mirabel.harness.scenario import DataSettings, Scenario
from mirabel.harness.simulation.faults import select_outages
from mirabel.harness.simulation.processes import run_in_processes
from mirabel.harness.traffic import Traffic
from mirabel.learning.spec import ModelSpec
from mirabel.scheduling.latency import calibrate_latency
from mirabel.scheduling.meter import Meter
from mirabel.scheduling.report_timing import get_tick_interval_s
from mirabel.scheduling.scheduler import BatchScheduler
from mirabel.scheduling.settings import ServingSettings

# A change to any of these files invalidates the cached traces. They are read on import, so that the
# digests describe the code that is running.
_SOURCE_DIGESTS = [
    compute_digest(path.read_bytes())
    for pattern in (
        "scheduling/*.py",
        "harness/conditions.py",
        "harness/events.py",
        "harness/scenario.py",
        "harness/traffic.py",
        "harness/simulation/serving.py",
    )
    for path in sorted(Path(__file__).parents[2].glob(pattern))
]
_GOLDEN_RATIO = (1 + math.sqrt(5)) / 2


class ServingTrace(NamedTuple):
    # By request, in order of arrival.
    statuses: NDArray[np.uint16]
    latencies_us: NDArray[np.uint32]
    # By tick of the box's agent. The first is at 0 and the last is after the scenario's end.
    tick_times_s: NDArray[np.float64]
    idle_units: NDArray[np.float64]  # cumulative
    busy_s: NDArray[np.float64]  # cumulative
    backlogs: NDArray[np.int64]  # [ticks, tasks]


class _Server:
    """The server's event loop around `BatchScheduler`. A request is its index."""

    def __init__(
        self, scenario: Scenario, settings: ServingSettings, task_count: int, budget: float
    ) -> None:
        deadline_s = scenario.deadline_ms / 1000
        self.meter = Meter(budget, scenario.compute.costs, settings.serving_share)
        latency = calibrate_latency(
            self.meter.get_batch_duration, deadline_s, settings.batch_rows_max
        )
        self.scheduler = BatchScheduler[int](settings, deadline_s, task_count, latency)
        self.reply_times_s: list[float] = []
        self.refused: list[int] = []
        self.expired: list[int] = []
        self._now_s = 0.0
        self._batch_start_s = 0.0
        self._batch_end_s: float | None = None

    def receive_request(self, time_s: float, task_index: int) -> None:
        self.advance(time_s)
        request = len(self.reply_times_s)
        self.reply_times_s.append(time_s)
        if self.scheduler.admit(request, task_index, 1, time_s, time_s) is not None:
            self.refused.append(request)

    def advance(self, until_s: float) -> None:
        """Start and finish batches before `until_s`. Simultaneous arrivals share a batch."""
        scheduler = self.scheduler
        while True:
            if (end_s := self._batch_end_s) is not None:
                if end_s > until_s:
                    break
                scheduler.finish_batch(end_s - self._batch_start_s, end_s)
                self._now_s, self._batch_end_s = end_s, None
            start_s = max(scheduler.get_start_time(), self._now_s)
            if start_s >= until_s:
                break
            self._start_batch(start_s)
        self._now_s = until_s

    def _start_batch(self, now_s: float) -> None:
        batch = self.scheduler.start_batch(now_s)
        self._now_s = self._batch_start_s = now_s
        for request in batch.expired:
            self.expired.append(request)
            self.reply_times_s[request] = now_s
        if batch.row_count:
            self._batch_end_s = end_s = self.meter.start_batch(batch.row_count, now_s)
            for request in batch.requests:
                self.reply_times_s[request] = end_s


def simulate_serving(
    scenario: Scenario, settings: ServingSettings, traffic: Traffic, task_count: int, box_index: int
) -> ServingTrace:
    conditions = BoxConditions(scenario, box_index)
    arrivals = traffic.generate_arrivals(box_index, 0, scenario.duration_s)
    tick_times_s = _list_tick_times(scenario, box_index)
    throttle_times_s = set(conditions.list_change_times(Throttle))
    stop_times_s = np.union1d(tick_times_s, list(throttle_times_s))
    server = _Server(scenario, settings, task_count, conditions.budget_units_per_s)
    samples = []
    for stop_s in stop_times_s.tolist():
        part = slice(len(server.reply_times_s), arrivals.time_s.searchsorted(stop_s))
        times_s, task_indices = arrivals.time_s[part].tolist(), arrivals.task_indices[part].tolist()
        for time_s, task_index in zip(times_s, task_indices, strict=True):
            server.receive_request(time_s, task_index)
        server.advance(stop_s)
        meter = server.meter
        if stop_s in throttle_times_s:
            factor = conditions.get_budget_factor(stop_s)
            meter.set_budget(conditions.budget_units_per_s * factor, stop_s)
        samples.append(
            (meter.get_idle_units(stop_s), meter.busy_s, *server.scheduler.count_backlog())
        )
    server.advance(math.inf)

    statuses = np.full(len(arrivals.time_s), STATUS_ANSWERED, np.uint16)
    statuses[server.refused] = STATUS_REFUSED
    statuses[server.expired] = STATUS_EXPIRED
    reply_times_s = np.array(server.reply_times_s)
    _apply_outages(conditions, arrivals.time_s, reply_times_s, statuses)
    latencies_us = np.minimum(np.rint((reply_times_s - arrivals.time_s) * 1e6), 2**32 - 1)
    ticks = np.array(samples)[np.isin(stop_times_s, tick_times_s)]
    idle_units, busy_s, backlogs = ticks[:, 0], ticks[:, 1], ticks[:, 2:].astype(np.int64)
    return ServingTrace(
        statuses, latencies_us.astype(np.uint32), tick_times_s, idle_units, busy_s, backlogs
    )


def _list_tick_times(scenario: Scenario, box_index: int) -> NDArray[np.float64]:
    interval_s = get_tick_interval_s(scenario.round_period_s)
    phase_s = interval_s * ((box_index + 1) * _GOLDEN_RATIO % 1)  # spreads the boxes evenly
    return np.append(0.0, np.arange(phase_s, scenario.duration_s + 2 * interval_s, interval_s))


def _apply_outages(
    conditions: BoxConditions,
    arrival_times_s: NDArray[np.float64],
    reply_times_s: NDArray[np.float64],
    statuses: NDArray[np.uint16],
) -> None:
    """Overwrite the replies of requests that overlap a crash or pause of the box."""
    outages = select_outages(conditions.events, "box")
    for outage in sorted(outages, key=lambda outage: isinstance(outage, Crash)):
        overlaps = (arrival_times_s < outage.end_s) & (reply_times_s >= outage.start_s)
        if isinstance(outage, Crash):
            was_sent = arrival_times_s[overlaps] < outage.start_s
            statuses[overlaps] = np.where(was_sent, STATUS_NO_REPLY, STATUS_NO_CONNECTION)
            reply_times_s[overlaps] = np.maximum(arrival_times_s[overlaps], outage.start_s)
        else:
            statuses[overlaps] = STATUS_EXPIRED
            reply_times_s[overlaps] = np.maximum(reply_times_s[overlaps], outage.end_s)


def prepare_traces(
    scenario: Scenario,
    settings: ServingSettings,
    spec: ModelSpec,
    traffic: Traffic,
    process_count: int,
) -> Path:
    """Return a directory for `read_trace` with every box's trace."""

    def write_traces(directory: Path, box_indices: range) -> bool:
        for index in box_indices:
            trace = simulate_serving(scenario, settings, traffic, len(spec.tasks), index)
            np.savez_compressed(directory / f"{index}.npz", **trace._asdict())
        return True

    def write_all_traces(directory: Path) -> None:
        shards = (range(first, scenario.box_count, process_count) for first in range(process_count))
        jobs = [functools.partial(write_traces, directory, shard) for shard in shards]
        list(run_in_processes(jobs, bool, process_count))

    events = [event for event in scenario.events if isinstance(event, TaskEvent | Throttle)]
    workload = msgspec.structs.replace(
        scenario,
        name="",
        data=DataSettings(),
        events=(*events, *select_outages(scenario.events, "box")),
    )
    # Of the data, only the class counts reach the random streams, and only through label noise.
    tasks = spec.tasks if scenario.traffic.label_noise else spec.task_names
    key = [workload, tasks, settings, _SOURCE_DIGESTS]
    return get_cached_directory("serving", key, write_all_traces)


def read_trace(directory: Path, box_index: int) -> ServingTrace:
    with np.load(directory / f"{box_index}.npz") as arrays:
        return ServingTrace(**arrays)
