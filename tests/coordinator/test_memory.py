import asyncio
import gc
import weakref
from unittest.mock import AsyncMock

from mirabel.coordinator.memory import release_memory_after_rounds
from mirabel.coordinator.protocol.head import HeadView
from mirabel.coordinator.protocol.records import Head, StoredVersion
from mirabel.coordinator.storage.blobs import BlobKey
from mirabel.coordinator.storage.buffers import allocate_buffer
from tests.support.waiting import wait_until_async


def create_head(round_number):
    key = BlobKey(0, "0" * 64, "model")
    return Head(
        sequence=round_number,
        round=round_number,
        current=StoredVersion(version=1, model=key),
        catalog=key,
        frozen=False,
        remaining_s=1.0,
    )


def abandon_buffer_in_cycle():
    """Return a weak reference to the mapping behind a buffer that only a cycle refers to."""
    cycle = [allocate_buffer(2 << 20)]
    cycle.append(cycle)
    return weakref.ref(cycle[0].obj.base.obj)


async def test_each_round_unmaps_unreachable_buffers_and_keeps_those_in_use():
    view = HeadView()
    view.observe_head(create_head(1))
    used_buffer = allocate_buffer(2 << 20)
    used_buffer[:4] = b"data"
    release_workers = AsyncMock()
    task = asyncio.create_task(
        release_memory_after_rounds(view, 0.01, lambda: False, release_workers)
    )
    gc.disable()
    try:
        for round_number in (2, 3):
            mapping_reference = abandon_buffer_in_cycle()
            view.observe_head(create_head(round_number))
            async with asyncio.timeout(10):
                while mapping_reference() is not None:
                    await asyncio.sleep(0.01)
    finally:
        gc.enable()
        task.cancel()
    assert used_buffer[:4] == b"data"
    release_workers.assert_awaited()


async def test_a_busy_replica_releases_nothing(monkeypatch):
    view, events = HeadView(), []
    view.observe_head(create_head(1))
    monkeypatch.setattr(gc, "collect", lambda: events.append("collected"))

    def is_busy():
        events.append("checked")
        return True

    task = asyncio.create_task(release_memory_after_rounds(view, 0.01, is_busy, AsyncMock()))
    await wait_until_async(lambda: events)
    task.cancel()
    assert events == ["checked"]
