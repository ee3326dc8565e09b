"""A replica that closes a round just after its restart expects the updates announced before it."""

import asyncio

import pytest

from mirabel.coordinator import main
from mirabel.coordinator.api.peer_client import PeerClient
from mirabel.coordinator.monitoring import last_reports
from mirabel.coordinator.node import Node
from mirabel.coordinator.rounds.closing_rule import ClosingRule
from mirabel.scheduling.demand import DemandReport
from mirabel.wire.boxes import Report
from tests.support.coordinators import run_embedded_replicas
from tests.support.waiting import wait_until_async

BOX_IDS = [f"box-{index}" for index in range(6)]


@pytest.fixture
def nodes(monkeypatch):
    latest = {}

    def create_node(config):
        latest[config.id] = Node(config)
        return latest[config.id]

    monkeypatch.setattr(main, "Node", create_node)
    return latest


async def announce_updates(replica):
    demand = DemandReport(1, 1, 1.0, *[(0,) * replica.model.task_count] * 5)
    for box_id in BOX_IDS:
        report = Report(box_id, demand, 1, 0.0, 0.0, announced_round=1)
        await replica.create_client(box_id).send_report(report)


async def wait_for_roster(node):
    async def is_complete():
        return sorted(node.get_progress().expected) == BOX_IDS

    await wait_until_async(is_complete, 5)


def should_close(node):
    return ClosingRule(120.0).should_close(node.get_progress(), 0.0)


async def test_single_replica_reads_the_announcements_from_its_file(tmp_path, monkeypatch, nodes):
    async def is_saved():
        return path.exists() and BOX_IDS[-1].encode() in path.read_bytes()

    monkeypatch.setattr(last_reports, "_NEW_BOX_CHECK_INTERVAL_S", 0.05)
    async with run_embedded_replicas(tmp_path, 1) as (replica,):
        path = replica.config.data_dir / "last-reports"
        await announce_updates(replica)
        await wait_until_async(is_saved)
        await replica.stop()
        await replica.start()
        await wait_for_roster(nodes[replica.config.id])
        assert not should_close(nodes[replica.config.id])


@pytest.mark.cluster
async def test_replica_closes_no_round_before_it_has_a_peers_announcements(
    tmp_path, monkeypatch, nodes
):
    async def fetch_slowly(*arguments):
        await is_released.wait()
        return await fetch_last_reports(*arguments)

    is_released, fetch_last_reports = asyncio.Event(), PeerClient.fetch_last_reports
    async with run_embedded_replicas(tmp_path, 3) as (first, _, last):
        await last.stop()
        await announce_updates(first)
        await wait_for_roster(nodes["coordinator-1"])
        await asyncio.sleep(1)  # failed heartbeats drop the batches that wait for `last`
        monkeypatch.setattr(PeerClient, "fetch_last_reports", fetch_slowly)
        await last.start()
        node = nodes[last.config.id]
        assert not should_close(node)
        is_released.set()
        await wait_for_roster(node)
        assert not should_close(node)
