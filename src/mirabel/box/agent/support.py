"""What the parts of the agent share: a wake-up signal, the disk thread and quiet failure logs."""

import asyncio
import contextlib
import logging
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

logger = logging.getLogger(__name__)

T = TypeVar("T")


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
        self._executor = ThreadPoolExecutor(max_workers=1)

    async def run(self, function: Callable[..., T], *arguments: object) -> T:
        return await asyncio.get_running_loop().run_in_executor(
            self._executor, function, *arguments
        )


class FailureLog:
    """Logs a recurring operation when it starts to fail, fails differently, and recovers."""

    def __init__(self, operation: str) -> None:
        self._operation = operation
        self._error_type: type[Exception] | None = None

    def record_failure(self, error: Exception) -> None:
        if type(error) is not self._error_type:
            self._error_type = type(error)
            logger.error(f"{self._operation}_failed", extra={"error": str(error)})

    def record_success(self) -> None:
        if self._error_type is not None:
            self._error_type = None
            logger.info(f"{self._operation}_recovered")
