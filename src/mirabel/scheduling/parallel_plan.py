"""The plan of a device with several workers. Each batch goes to the one that is free first."""

import heapq
import math
from collections.abc import Callable

from mirabel.scheduling.latency import LatencyModel
from mirabel.scheduling.plan import Batch, Plan, R

# A worker also waits for the event loop between two batches, so longer ones pay.
_FULL_FACTOR = 1.6


class ParallelPlan(Plan[R]):
    def __init__(self, latency: LatencyModel, batch_rows_max: int, running: list[Batch[R]]) -> None:
        """The caller keeps `running` current."""
        super().__init__(latency, batch_rows_max)
        self._running = running
        self._is_repairing = False
        self.withheld_until_s = -math.inf  # one worker starts no batch before this

    def limit_duration(self, duration_s: float) -> None:
        super().limit_duration(duration_s)
        self._duration_max_s = min(duration_s, _FULL_FACTOR * self._full_s)

    def compute_room(self, batch: Batch[R], row_count: int) -> float:
        """It uses the present speed, since busy cores slow each other."""
        if batch.is_closed or batch.row_count + row_count > self.batch_rows_max:
            return 0.0
        if not batch.entries:
            return math.inf
        return self._duration_max_s - self._latency.predict_work(batch.row_count, batch.decode_s)

    def repair(self, compute_margin: Callable[[float], float], start_s: float) -> list[R]:
        """An idle worker gets a whole batch here, or each repair would start a single row."""
        self._is_repairing = True
        expired = super().repair(compute_margin, start_s)
        self._is_repairing = False
        return expired

    def find_batch(
        self, row_count: int, start_s: float, work_s: float, joining_s: float = 0.0
    ) -> tuple[Batch[R], float]:
        free_times_s, finish_s = self._list_free_times(start_s), start_s
        for batch in self.batches:
            finish_s = self._assign_batch(batch, free_times_s)
        if (
            self.batches
            and (free_times_s[0] > start_s or self._is_repairing)  # or else a worker is idle
            and finish_s + work_s + joining_s <= self.batches[-1].due_s
            and self.compute_room(self.batches[-1], row_count) > 0.0
        ):
            return self.batches[-1], finish_s + work_s + joining_s
        return Batch([]), free_times_s[0] + self._latency.overhead_s + work_s

    def predict_end(self, start_s: float) -> float:
        free_times_s = self._list_free_times(start_s)
        ends_s = [self._assign_batch(batch, free_times_s) for batch in self.batches]
        return max([start_s, *ends_s, *(batch.end_s for batch in self._running)])

    def compute_slack(self, start_s: float) -> float:
        free_times_s = self._list_free_times(start_s)
        slacks_s = [batch.due_s - self._assign_batch(batch, free_times_s) for batch in self.batches]
        return min(slacks_s, default=math.inf)

    def _list_free_times(self, start_s: float) -> list[float]:
        """Return a heap of the times from `start_s` on at which the workers can start a batch."""
        running, worker_count = self._running, self._latency.worker_count
        ends_s = sorted([batch.end_s if batch.end_s > start_s else start_s for batch in running])
        if running and (self.is_draining or running[0].is_reservation):
            return [ends_s[-1]] * worker_count
        free_times_s = [start_s] * (worker_count - len(running)) + ends_s
        if self.withheld_until_s > free_times_s[0] and not self.is_draining:
            heapq.heapreplace(free_times_s, self.withheld_until_s)
        return free_times_s

    def _assign_batch(self, batch: Batch[R], free_times_s: list[float]) -> float:
        """Return when `batch` ends."""
        duration_s = self._latency.predict_duration(batch.row_count, batch.decode_s)
        if batch.is_reservation:
            free_times_s[:] = [max(free_times_s) + duration_s] * len(free_times_s)
            return free_times_s[0]
        return heapq.heapreplace(free_times_s, free_times_s[0] + duration_s) + duration_s
