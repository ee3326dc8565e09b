"""Schedules that are too rare for the simulation's random faults."""

import asyncio
import errno
from random import Random
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from mirabel.common.files import compute_digest
from mirabel.coordinator.protocol import recovery as recovery_module
from mirabel.coordinator.protocol.head import HeadView
from mirabel.coordinator.protocol.messages import Recover, RefusalError, Reply, UnavailableError
from mirabel.coordinator.protocol.quorum import ReplicaSet
from mirabel.coordinator.protocol.recovery import Recovery
from mirabel.coordinator.storage.blobs import BlobStore
from mirabel.coordinator.storage.segments import UploadEntry
from mirabel.coordinator.storage.upload_log import UploadLog
from tests.support.protocol_simulation.disk import SimulatedDisk


class WipedPeers:
    """They give their listed replies to `Recover`, and then can read nothing."""

    def __init__(self, replies):
        self._replies = replies

    async def call(self, replica_id, request, payload=b""):
        if replica_id not in self._replies:
            raise UnavailableError(f"{replica_id} is unreachable")
        if not isinstance(request, Recover):
            raise RefusalError("unreadable", "it is not stored")
        return self._replies[replica_id], b""


async def recover_from(first_reply):
    """Recover replica `a` of five while `e` is silent, and return its upload log."""
    replies = dict.fromkeys("cd", Reply(incarnations={})) | {"b": first_reply}
    replicas = ReplicaSet("a", "abcde", None, WipedPeers(replies))
    uploads = UploadLog(SimulatedDisk(Random(0)))
    recovery = Recovery(replicas, uploads, BlobStore(SimulatedDisk(Random(0))), HeadView(), None)
    await recovery.recover_data(2, disk_is_current=False)
    return uploads


async def test_recovery_does_not_skip_an_update_whose_holder_is_wiped_after_it_answered():
    entry = UploadEntry(1, "box-a", "0" * 64, 16, b"")
    with pytest.raises(UnavailableError, match="b can no longer read"):
        await recover_from(Reply(incarnations={}, entries=(entry,)))


async def test_recovery_skips_an_update_only_once_the_same_boot_failed_to_read_it_before():
    entry = UploadEntry(1, "box-a", "0" * 64, 16, b"")
    replies = {"c": Reply(incarnations={})}
    replicas = ReplicaSet("a", "abc", None, WipedPeers(replies))
    uploads, blobs = UploadLog(SimulatedDisk(Random(0))), BlobStore(SimulatedDisk(Random(0)))
    recovery = Recovery(replicas, uploads, blobs, HeadView(), None)
    for boot_id in ("first", "second"):
        replies["b"] = Reply(incarnations={}, boot_id=boot_id, entries=(entry,))
        with pytest.raises(UnavailableError, match="b can no longer read"):
            await recovery.recover_data(2, disk_is_current=False)
    await recovery.recover_data(2, disk_is_current=False)


async def test_recovery_does_not_count_a_peer_that_restarts_between_its_two_answers():
    class RestartingPeers:
        call_count = 0

        async def call(self, replica_id, request, payload=b""):
            self.call_count += 1
            return Reply(incarnations={}, boot_id=str(self.call_count * (replica_id == "b"))), b""

    assert await try_recovery(RestartingPeers(), "abc", False) is None
    assert await try_recovery(RestartingPeers(), "abcde", False) == []


async def test_recovery_adopts_the_highest_fence():
    assert (await recover_from(Reply(incarnations={}, fenced_round=7))).fenced_round == 7


def create_entry(box_id):
    return UploadEntry(1, box_id, compute_digest(box_id.encode()), len(box_id), b"")


class HoldingPeers:
    """`b` and `c` each hold the only copy of one upload. `b` runs `before_read` for each read."""

    def __init__(self, is_ready=True, remaining_s=0.0, before_read=None):
        head = SimpleNamespace(sequence=1, round=1, frozen=False)
        self._fields = {"ready": is_ready, "head": head, "remaining_s": remaining_s}
        self._before_read = before_read

    async def call(self, replica_id, request, payload=b""):
        if isinstance(request, Recover):
            entries = (create_entry(f"box-{replica_id}"),) if replica_id in "bc" else ()
            return Reply(incarnations={}, entries=entries, **self._fields), b""
        if replica_id == "b" and self._before_read:
            await self._before_read()
        return Reply(incarnations={}), request.entry.box_id.encode()


async def try_recovery(peers, replica_ids, disk_is_current, receipts=None, oversized_ids=()):
    """Return the boxes whose uploads replica `a` has copied, or `None` if it does not recover."""
    stored_ids = set()

    async def append_upload(entry, payload, recovered):
        if entry.box_id in oversized_ids:
            raise OSError(errno.ENOSPC, "No space left on device")
        stored_ids.add(entry.box_id)

    uploads = UploadLog(SimulatedDisk(Random(0)))
    uploads.append_upload = append_upload
    replicas = ReplicaSet("a", replica_ids, None, peers)
    blobs = BlobStore(SimulatedDisk(Random(0)))
    recovery = Recovery(replicas, uploads, blobs, HeadView(), receipts)
    try:
        await asyncio.wait_for(recovery.recover_data(2, disk_is_current), 3)
    except (UnavailableError, OSError):
        return None
    return sorted(stored_ids)


@pytest.mark.parametrize("does_hang", [False, True])
@pytest.mark.parametrize(
    ("replica_ids", "disk_is_current", "expected"),
    [("abc", True, ["box-c"]), ("abcde", False, ["box-c"]), ("abc", False, None)],
)
async def test_peer_with_a_failed_disk_counts_as_silent(
    monkeypatch, does_hang, replica_ids, disk_is_current, expected
):
    async def fail_read():
        await asyncio.sleep(60 * does_hang)
        raise RefusalError("storage_failed", "disk failure")

    monkeypatch.setattr(recovery_module, "OPTIONAL_PEER_TIMEOUT_S", 0.05)
    peers = HoldingPeers(before_read=fail_read)
    assert await try_recovery(peers, replica_ids, disk_is_current) == expected


async def test_full_disk_that_is_current_needs_no_copies():
    assert (
        await try_recovery(
            HoldingPeers(is_ready=False), "abc", True, oversized_ids=["box-b", "box-c"]
        )
        == []
    )


@pytest.mark.parametrize(
    ("are_peers_ready", "remaining_s", "expected"),
    [(False, 0.0, ["box-c"]), (False, 60.0, None), (True, 0.0, None)],
)
async def test_full_disk_copies_only_receipted_uploads_once_it_blocks_the_close(
    monkeypatch, are_peers_ready, remaining_s, expected
):
    monkeypatch.setattr(recovery_module, "SEAL_DELAY_S", 0)
    receipts = SimpleNamespace(seal_round=AsyncMock(return_value={"box-c": ""}))
    peers = HoldingPeers(are_peers_ready, remaining_s)
    assert await try_recovery(peers, "abc", False, receipts, oversized_ids=["box-b"]) == expected
    assert receipts.seal_round.called == bool(expected)
