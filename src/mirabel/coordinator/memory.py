"""Returns what a round has freed to the kernel, so that memory does not stay at its highest peak.

See journal/coordinator-memory.md.
"""

import asyncio
import gc
from collections.abc import Awaitable, Callable

from mirabel.common.allocator import release_free_memory
from mirabel.coordinator.protocol.head import HeadView
from mirabel.coordinator.storage.buffers import release_idle_buffers

# By this fraction of a round the downloads have ended, and paced uploads have not started.
RELEASE_PERIOD_FRACTION = 0.25


def reduce_garbage_collection() -> None:
    """Collections would otherwise keep traversing every module and thousands of connections."""
    gc.freeze()
    gc.set_threshold(20_000, 20, 20)


async def release_memory_after_rounds(
    view: HeadView,
    round_period_s: float,
    is_busy: Callable[[], bool],
    release_gateway_memory: Callable[[], Awaitable[None]],
) -> None:
    """Release once at the start and once after each decided round, unless `is_busy`, forever.

    With thousands of connections, a release blocks the event loop for up to 0.5 s.
    """
    while True:
        round_number = view.get_head().round
        await asyncio.sleep(RELEASE_PERIOD_FRACTION * round_period_s)
        if not is_busy():
            # The collector counts objects, not bytes. A cancelled call's traceback holds a model.
            gc.collect()
            release_idle_buffers()
            await asyncio.to_thread(release_free_memory)
            await release_gateway_memory()
        while view.get_head().round == round_number:
            await view.wait_for_change(view.head, round_period_s)
