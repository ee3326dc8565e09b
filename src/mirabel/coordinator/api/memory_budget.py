"""A limit on the bytes that requests hold in memory, granted to the oldest request first."""

import asyncio
import contextlib
import heapq
import itertools
from collections.abc import AsyncIterator


class MemoryBudget:
    def __init__(self, bytes_max: int) -> None:
        self._bytes_max = bytes_max
        self._reserved_bytes = 0
        self._waiters: list[tuple[float, int, int, asyncio.Future[None]]] = []
        self._sequence = itertools.count()

    @contextlib.asynccontextmanager
    async def reserve_bytes(self, size: int, started_at: float) -> AsyncIterator[None]:
        """Wait until `size` bytes fit. A size above the limit fits if nothing else is reserved."""
        grant = asyncio.get_running_loop().create_future()
        heapq.heappush(self._waiters, (started_at, next(self._sequence), size, grant))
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
        while self._waiters:
            _, _, size, grant = self._waiters[0]
            if not grant.cancelled():
                if size and self._reserved_bytes and self._reserved_bytes + size > self._bytes_max:
                    return
                self._reserved_bytes += size
                grant.set_result(None)
            heapq.heappop(self._waiters)
