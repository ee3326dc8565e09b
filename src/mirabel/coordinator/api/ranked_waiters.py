"""Tasks that wait for a share of a resource, in the order of their ranks."""

import asyncio
import heapq
import itertools
import math


class RankedWaiters:
    """The lowest rank is first, and equal ranks keep their order. Cancelled waiters are skipped."""

    def __init__(self) -> None:
        self._heap: list[tuple[float, int, int, asyncio.Future[None]]] = []
        self._sequence = itertools.count()

    def __bool__(self) -> bool:
        return bool(self._heap)

    def add_waiter(self, rank: float, amount: int = 1) -> asyncio.Future[None]:
        waiter = asyncio.get_running_loop().create_future()
        heapq.heappush(self._heap, (rank, next(self._sequence), amount, waiter))
        return waiter

    def wake_first(self, amount_max: float = math.inf) -> int | None:
        """Wake the first waiter and return its amount, unless that exceeds `amount_max`."""
        while self._heap:
            _, _, amount, waiter = self._heap[0]
            if waiter.cancelled():
                heapq.heappop(self._heap)
            elif amount > amount_max:
                break
            else:
                heapq.heappop(self._heap)
                waiter.set_result(None)
                return amount
        return None
