"""In a flood, a large update is copied only to a majority."""

import asyncio

import pytest

from mirabel.coordinator import main, node
from tests.support.coordinators import run_embedded_replicas
from tests.support.waiting import wait_until_async

pytestmark = pytest.mark.cluster


async def test_closer_holds_every_update_and_its_successor_fetches_them(tmp_path, monkeypatch):
    async def find_closer():
        closer_ids = {item._flood_closer_id for item in nodes} | {item.leader_id for item in nodes}
        return len(closer_ids) == 1 and closer_ids.pop()

    nodes = []
    monkeypatch.setattr(main, "Node", lambda config: nodes.append(node.Node(config)) or nodes[-1])
    monkeypatch.setattr(node, "FLOOD_BYTES_MIN", -1)
    monkeypatch.setattr(node, "FLOOD_UPDATE_BYTES_MIN", 0)
    async with run_embedded_replicas(tmp_path, 3) as replicas:
        closer_id, fleet = await wait_until_async(find_closer), replicas[0]
        for index, url in enumerate(fleet.urls):
            await fleet.send_upload(fleet.create_upload(f"box-{index}", seed=index), [url])
        counts = {item.config.id: len(item.replica.uploads.get_uploads(1)) for item in nodes}
        assert (counts.pop(closer_id), sorted(counts.values())) == (3, [1, 2])
        closer, survivor, _ = sorted(replicas, key=lambda item: item.config.id != closer_id)
        await closer.stop()
        successor = next(item for item in nodes if item.config.id == survivor.config.id)
        await wait_until_async(lambda: successor.leader_id not in (None, closer_id))
        await successor.replica.operations.set_frozen(False)
        await successor.replica.rounds.close_round(successor.replica.view.get_head(), 10.0)
        [manifest] = await asyncio.to_thread(survivor.operator.list_manifests, 0)
        assert len(manifest.updates) == 3
