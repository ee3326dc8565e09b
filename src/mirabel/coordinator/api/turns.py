"""Keeps each iteration of the event loop short when thousands of tasks have expensive work.

Otherwise heartbeats and reports wait behind that work and time out. Their senders then reconnect,
which adds more work; see journal/upload-data-path.md.
"""

import asyncio
import heapq
import itertools


class TurnQueue:
    """Lets one task continue in each iteration of the event loop."""

    def __init__(self) -> None:
        self._waiters: list[tuple[float, int, asyncio.Future[None]]] = []
        self._sequence = itertools.count()
        self._is_turn_taken = False

    async def wait_for_turn(self, rank: float) -> None:
        """Return at once if this iteration's turn is free. Otherwise the lowest `rank` is next."""
        loop = asyncio.get_running_loop()
        if self._is_turn_taken:
            waiter = loop.create_future()
            heapq.heappush(self._waiters, (rank, next(self._sequence), waiter))
            await waiter
        else:
            self._is_turn_taken = True
            loop.call_soon(self._grant_turn, loop)

    def _grant_turn(self, loop: asyncio.AbstractEventLoop) -> None:
        while self._waiters:
            _, _, waiter = heapq.heappop(self._waiters)
            if not waiter.cancelled():
                waiter.set_result(None)
                loop.call_soon(self._grant_turn, loop)
                return
        self._is_turn_taken = False
