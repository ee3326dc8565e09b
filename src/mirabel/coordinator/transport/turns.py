"""Keeps the event loop's iterations short, however much work is waiting."""

import asyncio
import contextlib
import heapq
import itertools
import math
import time
from collections.abc import Iterator


class TurnQueue:
    """Resumes `count_per_iteration` callers in each iteration of the event loop, by lowest rank.

    Work that takes no turn, such as a heartbeat or a report, then waits for one short iteration.
    """

    def __init__(self, count_per_iteration: int, backlog_bytes_max: float = math.inf) -> None:
        self._count_per_iteration = count_per_iteration
        self._backlog_bytes_max = backlog_bytes_max
        self._backlog_bytes = 0
        self._waiters: list[tuple[float, int, asyncio.Future[None]]] = []  # a heap
        self._sequence = itertools.count()
        self._is_scheduled = False
        self._last_empty_time_s = 0.0

    def get_busy_duration_s(self) -> float:
        """Return for how long there has always been a caller that waits."""
        return time.monotonic() - self._last_empty_time_s if self._waiters else 0.0

    async def wait_for_turn(self, rank: float) -> None:
        if not self._waiters:
            self._last_empty_time_s = time.monotonic()
        waiter = asyncio.get_running_loop().create_future()
        heapq.heappush(self._waiters, (rank, next(self._sequence), waiter))
        self._schedule_turns()
        await waiter

    @contextlib.contextmanager
    def track_backlog(self, byte_count: int) -> Iterator[None]:
        """No turn is granted while the callers inside this block have `backlog_bytes_max`."""
        self._backlog_bytes += byte_count
        try:
            yield
        finally:
            self._backlog_bytes -= byte_count
            self._schedule_turns()

    def _schedule_turns(self) -> None:
        if self._waiters and not self._is_scheduled:
            self._is_scheduled = True
            asyncio.get_running_loop().call_soon(self._grant_turns)

    def _grant_turns(self) -> None:
        self._is_scheduled = False
        if self._backlog_bytes >= self._backlog_bytes_max:
            return
        for _ in range(min(self._count_per_iteration, len(self._waiters))):
            if not (waiter := heapq.heappop(self._waiters)[2]).cancelled():
                waiter.set_result(None)
        self._schedule_turns()
