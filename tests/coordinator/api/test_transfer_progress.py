"""A replica's estimates of when its uploads will end."""

import asyncio

import pytest

from mirabel.coordinator.api.transfer_progress import TransferProgress
from mirabel.coordinator.storage.spool import UploadSpool
from mirabel.wire.client import CoordinatorClient, UnavailableError
from tests.support.coordinators import run_embedded_replica

BOX_ID = "box-0"


@pytest.mark.parametrize(("offset", "expected_delay_s"), [(0, 9), (1_000_000, 4)])
async def test_estimate_follows_the_spool_file(tmp_path, monkeypatch, offset, expected_delay_s):
    loop, spool = asyncio.get_running_loop(), UploadSpool(tmp_path / "spool")
    progress, get_time_s = TransferProgress(spool), loop.time
    with (
        spool.open_file(1, BOX_ID, "digest", resumes=False) as file,
        progress.track_transfer(file, offset, offset + 4_000_000, retry_delay_s=9.0),
    ):
        file.path.write_bytes(bytes(offset + 2_000_000))
        monkeypatch.setattr(loop, "time", lambda: get_time_s() + 12)  # 2 s of bytes may be unread
        assert progress.estimate_transfers([BOX_ID])[BOX_ID].remaining_s == 0
        await progress._sampler
        estimate = progress.estimate_transfers([BOX_ID, "other"])[BOX_ID]
        assert 5 < estimate.remaining_s < 8
        assert estimate.delay_s == pytest.approx(expected_delay_s, abs=1)
    assert progress.estimate_transfers([BOX_ID]) == {}


async def test_replica_learns_how_long_a_failed_attempt_took(tmp_path, monkeypatch):
    put_update, track_transfer = CoordinatorClient.put_update, TransferProgress.track_transfer
    delays_s = []

    async def fail_once(*_):
        monkeypatch.setattr(CoordinatorClient, "put_update", put_update)
        await asyncio.sleep(0.6)
        raise UnavailableError("the replica has crashed")

    def record_delay(self, file, offset, size, retry_delay_s):
        delays_s.append(retry_delay_s)
        return track_transfer(self, file, offset, size, retry_delay_s)

    monkeypatch.setattr(CoordinatorClient, "put_update", fail_once)
    monkeypatch.setattr(TransferProgress, "track_transfer", record_delay)
    async with run_embedded_replica(tmp_path) as replica:
        await replica.create_client(BOX_ID).upload_update(replica.create_upload(BOX_ID))
    assert 0.6 <= delays_s[0] < 60
