"""Keeps each iteration of the event loop short when thousands of tasks have expensive work.

Otherwise heartbeats and reports wait behind that work and time out. Their senders then reconnect,
which adds more work; see journal/slow-uplinks.md.
"""

import asyncio

from mirabel.coordinator.api.ranked_waiters import RankedWaiters


class TurnQueue:
    """Lets `turn_count` tasks continue in each iteration of the event loop."""

    def __init__(self, turn_count: int) -> None:
        self._waiters = RankedWaiters()
        self._free_turn_count = turn_count

    async def wait_for_turn(self, rank: float) -> None:
        """Return at once if this iteration has a free turn. Otherwise the lowest `rank` is next."""
        if self._free_turn_count:
            self._free_turn_count -= 1
            asyncio.get_running_loop().call_soon(self._pass_turn)
        else:
            await self._waiters.add_waiter(rank)

    def _pass_turn(self) -> None:
        if self._waiters.wake_first() is None:
            self._free_turn_count += 1
        else:
            asyncio.get_running_loop().call_soon(self._pass_turn)
