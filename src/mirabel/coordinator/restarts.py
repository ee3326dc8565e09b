"""Restarts the background tasks that hold no state of the protocol."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from typing import TypeVarTuple

logger = logging.getLogger(__name__)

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
