"""A replica that takes over the close of a round."""

import asyncio

import pytest

from mirabel.coordinator import main, node
from mirabel.coordinator.protocol import upload_sync
from mirabel.coordinator.protocol.upload_sync import UploadSync
from mirabel.coordinator.rounds.round_timer import RoundTimer
from mirabel.scheduling.upload_timing import WAIT_LIMIT_MAX_S
from tests.support.coordinators import run_embedded_replicas
from tests.support.waiting import wait_until_async


@pytest.fixture
def nodes(monkeypatch):
    latest = {}

    def create_node(config):
        latest[config.id] = node.Node(config)
        return latest[config.id]

    monkeypatch.setattr(main, "Node", create_node)
    return latest


@pytest.mark.cluster
@pytest.mark.untimed
async def test_successor_of_a_crashed_closer_counts_every_accepted_update(
    tmp_path, monkeypatch, nodes
):
    async def find_closer():
        ids = {key for item in nodes.values() for key in (item._flood_closer_id, item.leader_id)}
        return len(ids) == 1 and ids.pop()

    async def fetch_slowly(*arguments):
        await asyncio.sleep(0.25)
        await fetch_upload(*arguments)

    fetch_upload = UploadSync._fetch_upload
    monkeypatch.setattr(UploadSync, "_fetch_upload", fetch_slowly)
    monkeypatch.setattr(upload_sync, "FETCH_CONCURRENCY_MAX", 1)
    monkeypatch.setattr(upload_sync, "POLL_INTERVAL_S", 1000.0)  # only the close fetches
    monkeypatch.setattr(node, "FLOOD_BYTES_MIN", -1)
    monkeypatch.setattr(node, "FLOOD_UPDATE_BYTES_MIN", 0)
    async with run_embedded_replicas(tmp_path, 3) as replicas:
        closer_id = await wait_until_async(find_closer)
        closer, survivor, holder = sorted(replicas, key=lambda item: item.config.id != closer_id)
        for index in range(12):
            upload = holder.create_upload(f"box-{index}", seed=index)
            await holder.send_upload(upload, [holder.config.address.url])
        await closer.stop()
        successor = nodes[survivor.config.id]
        await wait_until_async(lambda: successor.leader_id not in (None, closer_id))
        await successor.replica.operations.set_frozen(False)
        head = successor.replica.view.get_head()
        await RoundTimer(successor)._close_round(head, waited_s=WAIT_LIMIT_MAX_S)
        [manifest] = await asyncio.to_thread(survivor.operator.list_manifests, 0)
    assert len(manifest.updates) == 12
