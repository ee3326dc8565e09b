"""Poll until a condition holds."""

import asyncio
import inspect
import select
import time


def wait_until(condition, timeout_s=30.0):
    """Return the first true result of `condition`."""
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{condition} was still false after {timeout_s} s")
        time.sleep(0.05)
    return result


async def wait_until_async(condition, timeout_s=20.0):
    """Return the first true result of `condition`, a function or a coroutine function."""
    async with asyncio.timeout(timeout_s):
        while True:
            result = condition()
            if inspect.iscoroutine(result):
                result = await result
            if result:
                return result
            await asyncio.sleep(0.01)


def is_ready(file, timeout_s=0.0, event_mask=select.POLLIN):
    """Unlike `select.select`, this accepts a descriptor above 1,023, as a long test run has."""
    poller = select.poll()
    poller.register(file, event_mask)
    return bool(poller.poll(1000 * timeout_s))
