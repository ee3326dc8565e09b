"""Schedules that are too rare for the simulation's random faults."""

from random import Random

import pytest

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
    recovery = Recovery(replicas, uploads, BlobStore(SimulatedDisk(Random(0))), HeadView())
    await recovery.recover_data(2, disk_is_current=False)
    return uploads


async def test_recovery_does_not_skip_an_update_whose_holder_is_wiped_after_it_answered():
    entry = UploadEntry(1, "box-a", "0" * 64, 16, b"")
    with pytest.raises(UnavailableError, match="b can no longer read"):
        await recover_from(Reply(incarnations={}, entries=(entry,)))


async def test_recovery_adopts_the_highest_fence():
    assert (await recover_from(Reply(incarnations={}, fenced_round=7))).fenced_round == 7
