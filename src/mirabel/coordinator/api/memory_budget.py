"""A first-come, first-served limit on the bytes that requests hold in memory."""

import asyncio
import contextlib
from collections.abc import AsyncIterator


class MemoryBudget:
    def __init__(self, bytes_max: int) -> None:
        self._bytes_max = bytes_max
        self._reserved_bytes = 0
        self._queue = asyncio.Lock()  # only its holder waits for a release
        self._released = asyncio.Event()

    @contextlib.asynccontextmanager
    async def reserve_bytes(self, size: int) -> AsyncIterator[None]:
        """Wait until `size` bytes fit. A size above the limit fits if nothing else is reserved."""
        async with self._queue:
            while self._reserved_bytes and self._reserved_bytes + size > self._bytes_max:
                self._released.clear()
                await self._released.wait()
            self._reserved_bytes += size
        try:
            yield
        finally:
            self._reserved_bytes -= size
            self._released.set()
