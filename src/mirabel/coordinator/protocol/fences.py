"""Keeps a write from taking effect once the credential that it was checked against is replaced.

The store has no comparison without a write. So a writer reads a fence, checks the credential, and
swaps the fence together with its entries. Whoever replaces a credential then advances the fence.
Only a fence's revision has a meaning.
"""

import asyncio
import secrets
from collections.abc import Awaitable, Callable, Iterable, Mapping
from contextvars import ContextVar

from mirabel.coordinator.metadata import Entry, MetadataStore

# A command uses one of these, so that concurrent commands rarely conflict.
OPERATOR_FENCE_KEYS = tuple(f"fences/operator/{index}" for index in range(32))
ADVANCE_INTERVAL_MIN_S = 0.1  # so that a close can commit between the writes of a bulk `enroll`

# Set while a task runs an operator's command. It raises if that credential has been replaced.
confirm_operator = ContextVar[Callable[[], Awaitable[None]] | None](
    "confirm_operator", default=None
)


async def read_fences(store: MetadataStore, keys: Iterable[str]) -> dict[str, Entry]:
    """Return the part of a `swap_entries` that conflicts with any later write of `keys`."""
    return {key: await store.read_key(key) or Entry(b"0", 0) for key in keys}


async def swap_if_authorized(store: MetadataStore, entries: Mapping[str, Entry]) -> int | None:
    """Like `swap_entries`. Every write that an operator's command can make must use this."""
    if (confirm := confirm_operator.get()) is None:
        return await store.swap_entries(entries)
    while True:
        fence = await read_fences(store, [secrets.choice(OPERATOR_FENCE_KEYS)])
        await confirm()
        revision = await store.swap_entries({**entries, **fence})
        if revision is not None or await read_fences(store, fence) == fence:
            return revision


class FenceWriter:
    def __init__(self, store: MetadataStore, keys: tuple[str, ...]) -> None:
        self._store = store
        self._keys = keys
        self._lock = asyncio.Lock()
        self._started_count = self._finished_number = 0
        self._next_write_time_s = 0.0

    async def advance_fences(self) -> None:
        """Fail every swap that read a fence before this call. Concurrent calls share one write."""
        earlier_count, loop = self._started_count, asyncio.get_running_loop()
        async with self._lock:
            if self._finished_number > earlier_count:
                return
            await asyncio.sleep(max(0.0, self._next_write_time_s - loop.time()))
            self._started_count += 1
            while not await self._store.swap_entries(await read_fences(self._store, self._keys)):
                pass
            self._finished_number = self._started_count
            self._next_write_time_s = loop.time() + ADVANCE_INTERVAL_MIN_S
