"""Copies of small updates that share a request."""

import asyncio

import pytest

from mirabel.coordinator.api import upload_batches
from mirabel.coordinator.api.peer_client import PeerClient
from mirabel.coordinator.api.upload_batches import UploadBatcher
from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.coordinator.storage.spool import UploadSpool
from mirabel.learning.exchange.updates import create_random_update
from tests.support.coordinators import run_embedded_replicas
from tests.support.protocol_simulation.event_loop import VirtualTimeLoop


def run_in_virtual_time(coroutine):
    with asyncio.Runner(loop_factory=lambda: VirtualTimeLoop(lambda: 0.0)) as runner:
        return runner.run(coroutine)


def test_each_caller_gets_the_result_of_the_request_with_its_frame():
    frames, bodies = [bytes([index]) * 100_000 for index in range(10)], []

    async def send_frames(body):
        bodies.append(body)
        if frames[4] in body:
            raise UnavailableError("refused")
        return body

    async def send_all():
        calls = map(UploadBatcher(send_frames).send_frame, frames)
        return await asyncio.gather(*calls, return_exceptions=True)

    results = run_in_virtual_time(send_all())
    assert (len(bodies), sorted(b"".join(bodies))) == (4, list(b"".join(frames)))
    assert all(isinstance(item, UnavailableError) for item in results[3:6])
    assert all(frames[index] in results[index] for index in (0, 1, 2, 6, 7, 8, 9))


@pytest.mark.parametrize(
    ("duration_s", "bytes_max", "expected"), [(1.5, 1, [b"a"]), (60, 1, []), (1.5, 0, [])]
)
def test_copy_outlasts_its_caller_within_bounds(duration_s, bytes_max, expected, monkeypatch):
    monkeypatch.setattr(upload_batches, "ABANDONED_BYTES_MAX", bytes_max)
    delivered = []

    async def send_frames(body):
        delivered.append(await asyncio.sleep(duration_s, body))

    async def abandon_copy():
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(UploadBatcher(send_frames).send_frame(b"a"), 0.5)
        await asyncio.sleep(100)

    run_in_virtual_time(abandon_copy())
    assert delivered == expected


def test_shared_file_lasts_until_its_last_update_is_removed(tmp_path):
    spool = UploadSpool(tmp_path / "spool")
    with spool.create_temporary_path() as path:
        path.write_bytes(b"abcd")
        first, second = spool.keep_ranges(path, [(0, 1), (2, 2)])
    first.remove()
    spool._executor.submit(int).result()
    assert bytes(second.read_payload()) == b"cd"
    second.remove()
    spool._executor.submit(int).result()
    assert not second.path.exists()


@pytest.mark.cluster
@pytest.mark.untimed
async def test_batched_updates_count_after_their_first_replica_stops(tmp_path, monkeypatch):
    sizes, send_frames = [], PeerClient._send_upload_frames

    async def record_size(client, replica_id, frames):
        sizes.append(len(frames))
        return await send_frames(client, replica_id, frames)

    monkeypatch.setattr(PeerClient, "_send_upload_frames", record_size)
    monkeypatch.setattr(upload_batches, "BATCH_INTERVAL_S", 0.3)
    async with run_embedded_replicas(tmp_path, 3) as (survivor, holder, _):
        round_number, version = await holder.get_open_round()
        uploads = [
            holder.create_upload(
                f"box-{index}", round_number, version, create_random_update(holder.model, index, 2)
            )
            for index in range(12)
        ]
        urls = [holder.config.address.url]
        await asyncio.gather(*(holder.send_upload(item, urls) for item in uploads))
        await holder.stop()
        manifest = await survivor.decide_round(round_number)
    assert max(sizes) > 2 * len(uploads[0].payload)
    assert {item.digest for item in manifest.updates} == {item.digest for item in uploads}
