"""Requests aggregated by second, box and task."""

import math
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from mirabel.common.errors import InputError
from mirabel.harness.history.events import Injection
from mirabel.harness.history.histogram import DurationHistogram
from mirabel.harness.history.requests import (
    STATUS_ANSWERED,
    STATUS_EXPIRED,
    STATUS_REFUSED,
    Outcome,
    Requests,
)
from mirabel.harness.history.run import RunInfo

CELL_COUNT_MAX = 300_000_000  # seconds x boxes x tasks, at 32 bytes each
INTERVAL_COUNT_MAX = 480  # of the latency series
NO_VERSION = np.iinfo(np.uint32).max


class Timeline:
    """A request belongs to the second of its scheduled arrival."""

    def __init__(self, run: RunInfo) -> None:
        self.second_count = math.ceil(run.duration_s)
        self.box_count = run.box_count
        shape = (self.second_count, run.box_count, len(run.task_names))
        if math.prod(shape) > CELL_COUNT_MAX:
            raise InputError(f"seconds x boxes x tasks = {shape} exceeds {CELL_COUNT_MAX} cells")
        self.counts = np.zeros((*shape, len(Outcome)), np.uint32)
        self.min_versions = np.full(shape, NO_VERSION, np.uint32)
        self.max_versions = np.zeros(shape, np.uint32)
        self.latency_sums_us = np.zeros(shape[:2], np.float64)  # of correct and wrong answers
        self.latencies = DurationHistogram()  # of admitted requests that got a reply
        self.refusal_latencies = DurationHistogram()
        self.interval_s = math.ceil(self.second_count / INTERVAL_COUNT_MAX)
        self.interval_latencies = [
            DurationHistogram() for _ in range(0, self.second_count, self.interval_s)
        ]

    def observe_requests(self, requests: Requests, outcomes: NDArray[np.uint8]) -> None:
        """Add a block. Its times and indices must be within the run."""
        seconds = np.minimum(requests["scheduled_us"] // 1_000_000, self.second_count - 1)
        box_seconds = seconds * self.box_count + requests["box_index"]
        cells = box_seconds * self.counts.shape[2] + requests["task_index"]
        np.add.at(self.counts.reshape(-1), cells * len(Outcome) + outcomes, np.uint32(1))

        status, latencies_us = requests["status"].copy(), requests["latency_us"].copy()
        answered = status == STATUS_ANSWERED
        answered_cells, versions = cells[answered], requests["version"][answered]
        np.minimum.at(self.min_versions.reshape(-1), answered_cells, versions)
        np.maximum.at(self.max_versions.reshape(-1), answered_cells, versions)

        timely_us = np.where(outcomes <= Outcome.WRONG, latencies_us, 0.0)
        np.add.at(self.latency_sums_us.reshape(-1), box_seconds, timely_us)
        self.refusal_latencies.add_durations(latencies_us[status == STATUS_REFUSED])
        admitted = answered | (status == STATUS_EXPIRED)
        self._add_latencies(seconds[admitted] // self.interval_s, latencies_us[admitted])

    def select_boxes(self, injections: Iterable[Injection]) -> NDArray[np.bool_]:
        """Return a mask of the boxes that any of `injections` covers."""
        mask = np.zeros(self.box_count, np.bool_)
        for injection in injections:
            mask[list(injection.box_indices)] = True
        return mask

    def sum_outcomes(self, seconds: slice, boxes: NDArray[np.bool_]) -> NDArray[np.int64]:
        """Return counts indexed by second, task and outcome, summed over the mask `boxes`."""
        sums = [second[boxes].sum(axis=0, dtype=np.int64) for second in self.counts[seconds]]
        return np.array(sums, np.int64).reshape(-1, *self.counts.shape[2:])

    def _add_latencies(self, intervals: NDArray[np.int64], durations: NDArray[np.uint32]) -> None:
        self.latencies.add_durations(durations)
        order = np.argsort(intervals.astype(np.uint16), kind="stable")
        counts = np.bincount(intervals)
        ends, durations = counts.cumsum(), durations[order]
        for interval in np.flatnonzero(counts):
            part = durations[ends[interval] - counts[interval] : ends[interval]]
            self.interval_latencies[interval].add_durations(part)


def select_seconds_within(start_s: float, end_s: float) -> slice:
    """Return the whole seconds that lie inside an interval, allowing 50 ms of scheduling delay."""
    return slice(max(math.ceil(start_s - 0.05), 0), max(math.floor(end_s + 0.05), 0))


def select_seconds_touching(start_s: float, end_s: float) -> slice:
    return slice(max(math.floor(start_s), 0), max(math.ceil(end_s), 0))
