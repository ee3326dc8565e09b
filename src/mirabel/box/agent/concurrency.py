"""How the agent's tasks wait for each other and for the disk."""

import asyncio
import contextlib
import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

T = TypeVar("T")

# Rebuilding and hashing a model then takes a tenth of a busy server's core, not a quarter.
_NICENESS = 5


class Signal:
    """Wakes one task, which then re-examines its state. A notification is never lost."""

    def __init__(self) -> None:
        self._event = asyncio.Event()

    def notify(self) -> None:
        self._event.set()

    async def wait(self, timeout_s: float | None = None) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                await self._event.wait()
        self._event.clear()


class DiskThread:
    """Runs blocking calls in submission order, even if the task that awaits one is cancelled."""

    def __init__(self) -> None:
        self._executor = ThreadPoolExecutor(1, initializer=os.nice, initargs=(_NICENESS,))

    async def run(self, function: Callable[..., T], *arguments: object) -> T:
        return await asyncio.get_running_loop().run_in_executor(
            self._executor, function, *arguments
        )
