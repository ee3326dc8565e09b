"""Keeps each iteration of the event loop short when thousands of tasks have expensive work.

Otherwise heartbeats and reports wait behind that work and time out. Their senders then reconnect,
which adds more work; see journal/slow-uplinks.md.
"""

import asyncio
import heapq
import itertools


class TurnQueue:
    """Lets `turn_count` tasks continue in each iteration of the event loop."""

    def __init__(self, turn_count: int) -> None:
        self._waiters: list[tuple[float, int, asyncio.Future[None]]] = []
        self._sequence = itertools.count()
        self._free_turn_count = turn_count

    async def wait_for_turn(self, rank: float) -> None:
        """Return at once if this iteration has a free turn. Otherwise the lowest `rank` is next."""
        loop = asyncio.get_running_loop()
        if not self._free_turn_count:
            waiter = loop.create_future()
            heapq.heappush(self._waiters, (rank, next(self._sequence), waiter))
            await waiter
        else:
            self._free_turn_count -= 1
            loop.call_soon(self._pass_turn, loop)

    def _pass_turn(self, loop: asyncio.AbstractEventLoop) -> None:
        while self._waiters:
            _, _, waiter = heapq.heappop(self._waiters)
            if not waiter.cancelled():
                waiter.set_result(None)
                loop.call_soon(self._pass_turn, loop)
                return
        self._free_turn_count += 1
