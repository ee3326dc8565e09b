"""What a replica's heartbeat says about the uploads that are arriving."""

import asyncio

import pytest

from mirabel.coordinator import main
from mirabel.coordinator.node import Node
from mirabel.coordinator.transport import transfers
from tests.coordinator.api.test_uploads import start_upload, wait_for_partial
from tests.support.coordinators import run_embedded_replica
from tests.support.waiting import wait_until_async


@pytest.mark.parametrize("worker_count", [0, 1])
async def test_heartbeat_shows_progress_only_while_bytes_arrive(
    tmp_path, monkeypatch, worker_count
):
    def get_activity():
        return nodes[0].create_heartbeat().uploads

    nodes = []
    monkeypatch.setattr(main, "Node", lambda *items: nodes.append(Node(*items)) or nodes[0])
    async with run_embedded_replica(tmp_path, 0.9, worker_count=worker_count) as replica:
        upload = replica.create_upload("box-a")
        _, writer = await start_upload(replica, upload, len(upload.payload) - 2)
        await wait_until_async(lambda: get_activity().started_box_ids == ("box-a",))
        await asyncio.sleep(1)
        assert get_activity().idle_s == 0
        await wait_until_async(lambda: get_activity().idle_s > 0.2)
        writer.write(upload.payload[-2:-1])
        await wait_until_async(lambda: get_activity().idle_s == 0)
        writer.write(upload.payload[-1:])
        await wait_until_async(lambda: not get_activity().started_box_ids)
        assert get_activity().held_count == 1
        writer.close()


async def test_upload_that_is_too_slow_to_finish_in_time_is_no_progress(tmp_path, monkeypatch):
    nodes = []
    monkeypatch.setattr(main, "Node", lambda *items: nodes.append(Node(*items)) or nodes[0])
    monkeypatch.setattr(transfers, "COLLECTION_TIMEOUT_S", 0.01)
    async with run_embedded_replica(tmp_path) as replica:
        upload = replica.create_upload("box-a")
        _, writer = await start_upload(replica, upload, 0)
        for offset in range(3):
            await asyncio.sleep(0.1)
            writer.write(upload.payload[offset : offset + 1])
            await wait_for_partial(replica, upload, offset + 1)
        assert nodes[0].create_heartbeat().uploads.idle_s > 2
        writer.close()
