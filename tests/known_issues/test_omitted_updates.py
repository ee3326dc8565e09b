"""Updates that arrive in time, or have a 202, and do not count in their round."""

import asyncio

import pytest

from mirabel.coordinator import main, node
from mirabel.coordinator.protocol import upload_sync
from mirabel.coordinator.protocol.upload_sync import UploadSync
from mirabel.coordinator.rounds.round_timer import RoundTimer
from mirabel.scheduling.upload_timing import WAIT_LIMIT_MAX_S
from tests.coordinator.protocol.test_stable_step import fleet  # noqa: F401
from tests.support.coordinators import run_embedded_replicas
from tests.support.known_issues import mark_known_issue
from tests.support.waiting import wait_until_async


@pytest.fixture
def nodes(monkeypatch):
    latest = {}

    def create_node(config):
        latest[config.id] = node.Node(config)
        return latest[config.id]

    monkeypatch.setattr(main, "Node", create_node)
    return latest


async def close_round_with_straggler(fleet):  # noqa: F811
    """Return the reasons by box. The last update arrives 100 s before the round's end."""
    await fleet.send_updates(range(12))
    await fleet.prepare_step()
    await fleet.send_updates([12])
    return (await fleet.close_round())[1]


@mark_known_issue("a slow gate measures only the updates that arrived before it began")
async def test_timely_update_counts_although_a_slow_gate_has_begun(fleet):  # noqa: F811
    assert await close_round_with_straggler(fleet) == {}


@mark_known_issue("only the process that decided the last round knows whom it rejected")
async def test_new_closer_does_not_reject_a_box_in_a_second_successive_round(fleet, nodes):  # noqa: F811
    first_reasons = await close_round_with_straggler(fleet)
    await fleet.replica.stop()
    await fleet.replica.start()
    [fleet.node] = nodes.values()
    second_reasons = await close_round_with_straggler(fleet)
    assert not first_reasons.keys() & second_reasons.keys()


@pytest.mark.cluster
@pytest.mark.untimed
@mark_known_issue("at the limit of the wait, a successor gets 2 s to fetch what it lacks")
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
