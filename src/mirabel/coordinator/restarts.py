"""Runs a node until a signal, and starts its tasks on soft state again after an error."""

import asyncio
import contextlib
import logging
import signal
from collections.abc import Awaitable, Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVarTuple

from mirabel.common.errors import InputError, OperationError
from mirabel.coordinator.transport.listener import create_event_loop

logger = logging.getLogger(__name__)

THREAD_COUNT = 8  # for disk I/O, hashing and sums
RESTART_DELAY_S = 1.0

Arguments = TypeVarTuple("Arguments")


async def restart_on_error(
    function: Callable[[*Arguments], Awaitable[None]], *arguments: *Arguments
) -> None:
    """Await `function(*arguments)` until a call returns, and log each exception."""
    while True:
        try:
            return await function(*arguments)
        except Exception:
            logger.exception("background_task_failed")
        await asyncio.sleep(RESTART_DELAY_S)


def run_until_signal(coroutine: Coroutine[Any, Any, None]) -> None:
    """SIGINT or SIGTERM cancels `coroutine`. An expected error is raised without its group."""

    async def run_task() -> None:
        loop = asyncio.get_running_loop()
        loop.set_default_executor(ThreadPoolExecutor(THREAD_COUNT))
        task = asyncio.create_task(coroutine)
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            loop.add_signal_handler(signal_number, lambda: task.cancelling() or task.cancel())
        with contextlib.suppress(asyncio.CancelledError):
            await task

    try:
        with asyncio.Runner(loop_factory=create_event_loop) as runner:
            runner.run(run_task())
    except* (InputError, OperationError, OSError) as group:
        error: Exception = group
        while isinstance(error, ExceptionGroup):
            error = error.exceptions[0]
        raise error from None
