"""How the agent's tasks wait for each other and for the disk."""

import asyncio
import logging
import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

logger = logging.getLogger(__name__)

T = TypeVar("T")

# Rebuilding and hashing a model then takes a tenth of a busy server's core, not a quarter.
_NICENESS = 5
STALL_TIMEOUT_S = 30.0


class Signal:
    """Wakes one task, which then re-examines its state. A notification is never lost."""

    def __init__(self) -> None:
        self._event = asyncio.Event()

    def notify(self) -> None:
        self._event.set()

    async def wait(self, timeout_s: float | None = None) -> None:
        if timeout_s is None:
            await self._event.wait()
        else:
            timer = asyncio.get_running_loop().call_later(timeout_s, self._event.set)
            try:
                await self._event.wait()
            finally:
                timer.cancel()
        self._event.clear()


class DiskThread:
    """Runs blocking calls in submission order, even if the task that awaits one is cancelled."""

    def __init__(self) -> None:
        self._executor = ThreadPoolExecutor(1, initializer=os.nice, initargs=(_NICENESS,))
        self._is_stalled = False

    async def run(self, function: Callable[..., T], *arguments: object) -> T:
        loop = asyncio.get_running_loop()
        timer = loop.call_later(STALL_TIMEOUT_S, self._report_stall)
        future = loop.run_in_executor(self._executor, function, *arguments)
        try:
            return await future
        finally:
            timer.cancel()
            if self._is_stalled and not future.cancelled():
                self._is_stalled = False
                logger.info("disk_recovered")

    def _report_stall(self) -> None:
        if not self._is_stalled:
            self._is_stalled = True
            logger.error("disk_stalled", extra={"duration_s": STALL_TIMEOUT_S})
