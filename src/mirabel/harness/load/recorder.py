"""Collects a shard's records for the history and for the live view."""

from pathlib import Path

import numpy as np

from mirabel.harness.history.requests import (
    REQUEST_DTYPE,
    Outcome,
    RequestWriter,
    classify_outcomes,
)
from mirabel.harness.shared_arrays import create_shared_array


class LiveCounters:
    """Running totals in shared memory. Only a box's shard writes to that box's entries."""

    def __init__(self, box_count: int, task_count: int) -> None:
        self.outcome_counts = create_shared_array((box_count, task_count, len(Outcome)), np.int64)
        self.versions = create_shared_array(box_count, np.uint32)  # the highest that answered


class Recorder:
    def __init__(
        self, directory: Path, shard_name: str, counters: LiveCounters, deadline_ms: float
    ) -> None:
        self.records: list[tuple[int, ...]] = []  # append in the order of REQUEST_DTYPE
        self._writer = RequestWriter(directory, shard_name)
        self._counters = counters
        self._deadline_ms = deadline_ms

    def flush_records(self) -> None:
        if not self.records:
            return
        requests = np.array(self.records, REQUEST_DTYPE)
        self.records.clear()
        self._writer.append_requests(requests)
        outcomes = classify_outcomes(requests, self._deadline_ms)
        box_indices = requests["box_index"]
        np.add.at(self._counters.outcome_counts, (box_indices, requests["task_index"], outcomes), 1)
        np.maximum.at(self._counters.versions, box_indices, requests["version"])

    def close(self, scheduled_count: int) -> None:
        self.flush_records()
        self._writer.close(scheduled_count)
