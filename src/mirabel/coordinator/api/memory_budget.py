"""A limit on the bytes that requests hold in memory, granted to the oldest request first."""

import contextlib
import math
from collections.abc import AsyncIterator

from mirabel.coordinator.api.ranked_waiters import RankedWaiters


class MemoryBudget:
    def __init__(self, bytes_max: int) -> None:
        self._bytes_max = bytes_max
        self._reserved_bytes = 0
        self._waiters = RankedWaiters()

    @contextlib.asynccontextmanager
    async def reserve_bytes(self, size: int, started_at: float) -> AsyncIterator[None]:
        """Wait until `size` bytes fit. A size above the limit fits if nothing else is reserved."""
        grant = self._waiters.add_waiter(started_at, size)
        self._grant_reservations()
        try:
            await grant
            yield
        finally:
            if not grant.cancel() and not grant.cancelled():
                self._reserved_bytes -= size
            self._grant_reservations()

    async def wait_for_older_requests(self, started_at: float) -> None:
        """Return once no request from before `started_at` waits for memory."""
        if self._waiters:
            async with self.reserve_bytes(0, started_at):
                pass

    def _grant_reservations(self) -> None:
        while (size := self._waiters.wake_first(self._get_grant_bytes_max())) is not None:
            self._reserved_bytes += size

    def _get_grant_bytes_max(self) -> float:
        return max(self._bytes_max - self._reserved_bytes, 0) if self._reserved_bytes else math.inf
