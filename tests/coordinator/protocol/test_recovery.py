"""Schedules that are too rare for the simulation's random faults."""

import asyncio
from random import Random

import pytest

from mirabel.coordinator.protocol import recovery as recovery_module
from mirabel.coordinator.protocol.head import HeadView
from mirabel.coordinator.protocol.messages import Recover, RefusalError, Reply, UnavailableError
from mirabel.coordinator.protocol.quorum import ReplicaSet
from mirabel.coordinator.protocol.recovery import Recovery
from mirabel.coordinator.storage import blobs as blobs_module
from mirabel.coordinator.storage.blobs import BlobKey, BlobStore
from tests.support.protocol_simulation.disk import SimulatedDisk

KEY = BlobKey(1, "0" * 64, "model")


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
    """Recover replica `a` of five while `e` is silent."""
    replies = dict.fromkeys("cd", Reply(incarnations={})) | {"b": first_reply}
    replicas = ReplicaSet("a", "abcde", None, WipedPeers(replies))
    recovery = Recovery(replicas, BlobStore(SimulatedDisk(Random(0))), HeadView())
    await recovery.recover_data(2, disk_is_current=False)


async def test_recovery_does_not_skip_a_blob_whose_holder_is_wiped_after_it_answered():
    with pytest.raises(UnavailableError, match="b can no longer read"):
        await recover_from(Reply(incarnations={}, blobs=(KEY,)))


async def test_recovery_does_not_count_a_recovering_peer_while_another_is_silent():
    await recover_from(Reply(incarnations={}))
    with pytest.raises(UnavailableError, match="needs an answer from e"):
        await recover_from(Reply(incarnations={}, ready=False))


async def test_recovery_skips_a_blob_only_once_the_same_boot_failed_to_read_it_before():
    replies = {"c": Reply(incarnations={})}
    replicas = ReplicaSet("a", "abc", None, WipedPeers(replies))
    recovery = Recovery(replicas, BlobStore(SimulatedDisk(Random(0))), HeadView())
    for boot_id in ("first", "second"):
        replies["b"] = Reply(incarnations={}, boot_id=boot_id, blobs=(KEY,))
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


CONTENTS = {BlobKey.from_content(1, "model", name.encode()): name for name in "bc"}


class HoldingPeers:
    """`b` and `c` each hold the only copy of one blob. `b` runs `before_read` for each read."""

    def __init__(self, is_ready=True, before_read=None):
        self._is_ready = is_ready
        self._before_read = before_read

    async def call(self, replica_id, request, payload=b""):
        if isinstance(request, Recover):
            blobs = tuple(key for key, name in CONTENTS.items() if name == replica_id)
            return Reply(incarnations={}, blobs=blobs, ready=self._is_ready), b""
        if replica_id == "b" and self._before_read:
            await self._before_read()
        return Reply(incarnations={}), CONTENTS[request.key].encode()


async def try_recovery(peers, replica_ids, disk_is_current, is_disk_full=False):
    """Return the peers whose blobs replica `a` has copied, or `None` if it does not recover."""
    blobs = BlobStore(SimulatedDisk(Random(0), lambda _: is_disk_full))
    recovery = Recovery(ReplicaSet("a", replica_ids, None, peers), blobs, HeadView())
    try:
        await asyncio.wait_for(recovery.recover_data(2, disk_is_current), 3)
    except (UnavailableError, OSError):
        return None
    return sorted(CONTENTS[key] for key in blobs.list_keys())


@pytest.mark.parametrize("does_hang", [False, True])
@pytest.mark.parametrize(
    ("replica_ids", "disk_is_current", "expected"),
    [("abc", True, ["c"]), ("abcde", False, ["c"]), ("abc", False, None)],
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


@pytest.mark.parametrize(("disk_is_current", "expected"), [(True, []), (False, None)])
async def test_full_disk_needs_no_copies_only_if_it_is_current(disk_is_current, expected):
    peers = HoldingPeers(is_ready=False)
    assert await try_recovery(peers, "abc", disk_is_current, is_disk_full=True) == expected


class ListingPeers:
    """Both list every blob, and only `c` can read them."""

    async def call(self, replica_id, request, payload=b""):
        if isinstance(request, Recover):
            return Reply(incarnations={}, blobs=tuple(CONTENTS)), b""
        if replica_id == "b":
            raise RefusalError("unreadable", "it is corrupt")
        return Reply(incarnations={}), CONTENTS[request.key].encode()


async def test_recovery_copies_a_blob_that_a_majority_lists():
    assert await try_recovery(ListingPeers(), "abc", False) == ["b", "c"]


async def test_recovery_beside_a_ready_majority_first_verifies_every_history(monkeypatch):
    monkeypatch.setattr(blobs_module, "VERIFIED_BYTES_MAX", 1)
    disk, keys = SimulatedDisk(Random(0)), [BlobKey(index, "0" * 64, "history") for index in (1, 2)]
    disk.replace_contents({key.file_name: b"damaged" for key in keys})
    blobs = BlobStore(disk)
    blobs.load_files()
    recovery = Recovery(ReplicaSet("a", "abc", None, ListingPeers()), blobs, HeadView())
    await recovery.recover_data(2, disk_is_current=True)
    assert set(blobs.list_keys()) == set(CONTENTS)


class FailingPeers:
    """`b` dies at the first read, which `c` fails too. `c` lists the blobs in `shared_names`."""

    def __init__(self, shared_names, is_ready):
        self._shared_names, self._is_ready, self._has_failed = shared_names, is_ready, False

    async def call(self, replica_id, request, payload=b""):
        if isinstance(request, Recover) and not (self._has_failed and replica_id == "b"):
            names = "bc" if replica_id == "b" else self._shared_names
            blobs = tuple(key for key, name in CONTENTS.items() if name in names)
            return Reply(incarnations={}, blobs=blobs, ready=self._is_ready), b""
        if replica_id == "c" and self._has_failed:
            return Reply(incarnations={}), CONTENTS[request.key].encode()
        if not self._has_failed:
            self._has_failed = replica_id == "c" or CONTENTS[request.key] not in self._shared_names
        raise UnavailableError(f"{replica_id} is unreachable")


@pytest.mark.parametrize(
    ("shared_names", "is_ready", "does_recover"),
    [("bc", True, True), ("c", True, False), ("bc", False, False)],
)
async def test_peer_that_dies_during_the_copy_is_needed_only_for_blobs_of_a_minority(
    shared_names, is_ready, does_recover
):
    blobs = BlobStore(SimulatedDisk(Random(0)))
    replicas = ReplicaSet("a", "abc", None, FailingPeers(shared_names, is_ready))
    recovery = Recovery(replicas, blobs, HeadView())
    with pytest.raises(UnavailableError, match="b is unreachable"):
        await recovery.recover_data(2, disk_is_current=False)
    errors = await asyncio.gather(recovery.recover_data(2, False), return_exceptions=True)
    if does_recover:
        assert errors == [None]
        assert set(blobs.list_keys()) == set(CONTENTS)
    else:
        assert "needs an answer from b" in str(errors[0])
