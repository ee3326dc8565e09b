"""How the agent's tasks wait for each other and for the disk."""

import asyncio
import contextlib
import logging
import os
import queue
import threading
import weakref
from collections.abc import Callable
from typing import Any, TypeVar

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


def _run_calls(calls: "queue.SimpleQueue[Callable[[], None] | None]", niceness: int) -> None:
    os.nice(niceness)
    while call := calls.get():
        call()
        del call  # its arguments may be large


def _finish_future(future: asyncio.Future[T], result: T, error: BaseException | None) -> None:
    if not future.cancelled():
        future.set_exception(error) if error else future.set_result(result)


class DiskThread:
    """Runs blocking calls in submission order, even if the task that awaits one is cancelled.

    With cold caches, an executor's two futures would cost more than most of these calls.
    """

    def __init__(self, niceness: int = _NICENESS) -> None:
        self._calls = calls = queue.SimpleQueue[Callable[[], None] | None]()
        threading.Thread(target=_run_calls, args=(calls, niceness), daemon=True).start()
        weakref.finalize(self, calls.put, None)
        self._is_stalled = False

    def submit(self, call: Callable[[], None]) -> None:
        """`call` must not raise. Its end does not wake the event loop."""
        self._calls.put(call)

    async def run(self, function: Callable[..., T], *arguments: object) -> T:
        loop = asyncio.get_running_loop()
        future: asyncio.Future[T] = loop.create_future()

        def call_function() -> None:
            outcome: tuple[Any, BaseException | None]
            try:
                outcome = (None if future.cancelled() else function(*arguments), None)
            except BaseException as error:
                outcome = (None, error)
            with contextlib.suppress(RuntimeError):  # the loop is closed
                loop.call_soon_threadsafe(_finish_future, future, *outcome)

        timer = loop.call_later(STALL_TIMEOUT_S, self._report_stall)
        self.submit(call_function)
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
