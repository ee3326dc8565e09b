"""Which uploads a replica reports as arriving."""

import asyncio
from types import SimpleNamespace

import pytest

from mirabel.coordinator import main
from mirabel.coordinator.api.upload_progress import UploadProgress
from mirabel.coordinator.node import Node
from tests.coordinator.api.test_uploads import start_upload
from tests.support.coordinators import run_embedded_replica
from tests.support.protocol_simulation.event_loop import VirtualTimeLoop
from tests.support.waiting import wait_until_async


@pytest.mark.parametrize(
    ("offset", "bytes_per_s", "stall_time_s", "expected"),
    [
        pytest.param(0, 50, 99, ("box-a",), id="fast enough"),
        pytest.param(0, 10, 99, (), id="too slow"),
        pytest.param(0, 0, 99, (), id="no bytes"),
        pytest.param(0, 500, 2, (), id="stalled"),
        pytest.param(1500, 10, 99, ("box-a",), id="resumed"),
        pytest.param(1500, 1, 99, (), id="resumed and too slow"),
    ],
)
def test_only_uploads_that_can_finish_are_listed(offset, bytes_per_s, stall_time_s, expected):
    async def read_file_sizes(files):
        write_time_s = min(asyncio.get_running_loop().time() // 2 * 2, stall_time_s)
        return [offset + bytes_per_s * write_time_s] * len(files)

    async def run_transfers():
        progress = UploadProgress(SimpleNamespace(read_file_sizes=read_file_sizes))
        arguments = (SimpleNamespace(box_id="box-a"), offset, 2000)
        with progress.track_transfer(*arguments), progress.track_transfer(*arguments):
            await asyncio.sleep(9.9)
            assert progress.list_arriving_box_ids(60) == expected
        assert progress.list_arriving_box_ids(60) == ()
        await asyncio.sleep(1)
        assert len(asyncio.all_tasks()) == 1

    with asyncio.Runner(loop_factory=lambda: VirtualTimeLoop(lambda: 0.0)) as runner:
        runner.run(run_transfers())


@pytest.mark.parametrize("worker_count", [0, 1])
async def test_heartbeat_lists_an_upload_while_it_arrives(tmp_path, monkeypatch, worker_count):
    nodes = []
    monkeypatch.setattr(main, "Node", lambda *items: nodes.append(Node(*items)) or nodes[0])
    async with run_embedded_replica(tmp_path, worker_count=worker_count) as replica:
        upload = replica.create_upload("box-a")
        _, writer = await start_upload(replica, upload, len(upload.payload) - 1)
        await wait_until_async(lambda: nodes[0].create_heartbeat().arriving_box_ids == ("box-a",))
        writer.close()
        await wait_until_async(lambda: not nodes[0].create_heartbeat().arriving_box_ids)
