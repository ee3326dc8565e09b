import asyncio
import contextlib
import errno
import os
import threading

import pytest

from mirabel.coordinator.storage import disk
from mirabel.coordinator.storage.spool import (
    QUEUED_WRITE_COUNT_MAX,
    PartialRemovedError,
    UploadSpool,
)
from tests.support.waiting import wait_until_async

SLOT_BYTES = 8192


@pytest.fixture
def spool(tmp_path):
    with contextlib.closing(UploadSpool(tmp_path / "spool", SLOT_BYTES)) as spool:
        yield spool


def store_partial(spool, box_id, content, round_number=1):
    partial = spool.open_partial(round_number, box_id, "digest")
    spool.write_partial(partial, 0, memoryview(content))
    return partial


async def test_a_reused_slot_is_closed_to_its_previous_upload(spool, tmp_path):
    stale, neighbour = (store_partial(spool, name, name.encode() * SLOT_BYTES) for name in "ab")
    pending_read = asyncio.create_task(spool.read_partial(stale, SLOT_BYTES))
    await asyncio.sleep(0)
    spool.remove_partial(stale)
    successor = store_partial(spool, "a", b"c" * SLOT_BYTES)
    spool.remove_partial(stale)

    with pytest.raises(PartialRemovedError):
        spool.write_partial(stale, 0, memoryview(b"x"))
    with pytest.raises(PartialRemovedError):
        await spool.read_partial(stale, SLOT_BYTES)
    assert await pending_read == b"a" * SLOT_BYTES
    assert await spool.read_partial(neighbour, SLOT_BYTES) == b"b" * SLOT_BYTES
    assert await spool.read_partial(successor, SLOT_BYTES) == b"c" * SLOT_BYTES
    assert (tmp_path / "spool" / "slots").stat().st_size == 2 * SLOT_BYTES


async def test_pruning_keeps_later_rounds_and_then_frees_the_disk(spool, tmp_path):
    store_partial(spool, "a", b"old")
    later = store_partial(spool, "b", b"new", round_number=2)
    spool.prune_rounds(1)
    assert spool.get_partial(1, "a") is None
    assert await spool.read_partial(later, 3) == b"new"
    spool.prune_rounds(2)
    await wait_until_async(lambda: (tmp_path / "spool" / "slots").stat().st_size == 0)


async def test_a_failed_write_is_reported_and_cannot_be_resumed(spool, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(os, "pwrite", lambda *_: 1)
        partial = store_partial(spool, "a", b"content")
        with pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
            await spool.read_partial(partial, 7)
    assert spool.get_partial(1, "a") is None
    assert await spool.read_partial(store_partial(spool, "a", b"retry"), 5) == b"retry"


async def test_uploads_in_progress_leave_disk_space_for_the_close(spool, monkeypatch):
    monkeypatch.setattr("mirabel.coordinator.storage.spool.UNCHECKED_BYTES_MAX", 100)
    partials = [store_partial(spool, name, bytes(60)) for name in "ab"]
    await spool.read_partial(partials[-1], 60)
    monkeypatch.setattr(disk, "FREE_BYTES_MIN", 1 << 62)
    for partial in partials:
        spool.write_partial(partial, 60, memoryview(bytes(60)))
        with pytest.raises(OSError, match="bytes are free"):
            await spool.read_partial(partial, 120)


async def test_a_hung_disk_bounds_the_queued_writes(spool, monkeypatch):
    is_released, queued_indices = threading.Event(), []
    monkeypatch.setattr(os, "pwrite", lambda _, content, __: is_released.wait() and len(content))

    async def queue_write(index):
        await spool.wait_for_capacity()
        store_partial(spool, f"box-{index}", b"content")
        queued_indices.append(index)

    tasks = [asyncio.create_task(queue_write(index)) for index in range(100)]
    await asyncio.wait(tasks, timeout=0.1)
    queued_count = len(queued_indices)
    is_released.set()
    await asyncio.gather(*tasks)
    assert (queued_count, len(queued_indices)) == (QUEUED_WRITE_COUNT_MAX, 100)
