"""Reports, task weights and uploads in flight are known on each replica, despite cut links."""

import asyncio
import contextlib

import pytest
from msgspec.structs import replace

from mirabel.box.shared_state import SharedState
from mirabel.cluster.ports import PortReservation
from mirabel.coordinator import main
from mirabel.coordinator.node import Node
from mirabel.coordinator.rounds.closing_rule import UploadActivity
from mirabel.scheduling.demand import TaskGuidance
from mirabel.wire.boxes import Report
from tests.coordinator.api.test_uploads import start_upload
from tests.support.batches import BatchEncoder
from tests.support.coordinators import run_embedded_replicas
from tests.support.waiting import wait_until_async

pytestmark = pytest.mark.cluster


@pytest.mark.parametrize(
    "cut_links",
    [[(1, 0)], [(1, 0), (0, 1)], [(1, 0), (2, 0), (0, 1), (2, 1)]],
    ids=["one way", "both ways", "only a third accepts connections"],
)
async def test_leader_and_follower_hear_each_other(tmp_path, monkeypatch, cut_links):
    nodes = []

    def create_node(config):
        nodes.append(node := Node(config))
        node.membership.store.elect_leader = lambda _: asyncio.sleep(0, nodes[0].config.id)
        return node

    monkeypatch.setattr(main, "Node", create_node)
    with PortReservation() as ports:
        async with run_embedded_replicas(tmp_path, 3) as (replica, *_):
            leader, follower, _ = nodes
            states = [
                nodes[source].peers.states[nodes[target].config.id] for source, target in cut_links
            ]
            for state in states:
                state.url = f"http://127.0.0.1:{ports.reserve_port()}"
            await wait_until_async(lambda: all(state.heartbeat is None for state in states))
            guidance = TaskGuidance((0.7, 0.2, 0.1), (1.0,) * 3, (1.0,) * 3)
            leader.guidance.advance_controller = lambda is_leader: None
            leader.guidance.guidance = guidance
            report = Report("bus-7", SharedState(replica.model).read_demand(1), 1, 0.0, 0.0)

            def check_delivery():
                settings = follower.monitor.telemetry.settings
                follower.accept_batch(BatchEncoder().encode_reports([report], settings))
                return (
                    "bus-7" in leader.monitor.telemetry.indices,
                    follower.guidance.guidance == guidance,
                )

            with contextlib.suppress(TimeoutError):
                await wait_until_async(lambda: all(check_delivery()))
            assert check_delivery() == (True, True)


@pytest.mark.parametrize(
    "cut_links",
    [[(0, 2), (1, 2)], [(2, 0)], [(0, 2), (2, 0)]],
    ids=["no peer can call it", "it cannot call the leader", "both ways"],
)
async def test_upload_on_a_replica_with_cut_links_counts(tmp_path, monkeypatch, cut_links):
    nodes = []

    def create_node(config):
        nodes.append(node := Node(config))
        node.membership.store.elect_leader = lambda _: asyncio.sleep(0, nodes[0].config.id)
        return node

    monkeypatch.setattr(main, "Node", create_node)
    with PortReservation() as ports:
        async with run_embedded_replicas(tmp_path, 3, round_period_s=4.0) as (fleet, _, receiver):
            states = [
                nodes[source].peers.states[nodes[target].config.id] for source, target in cut_links
            ]
            for state in states:
                state.url = f"http://127.0.0.1:{ports.reserve_port()}"
            await wait_until_async(lambda: all(state.heartbeat is None for state in states))
            upload = fleet.create_upload("box-a")
            report = Report("box-a", SharedState(fleet.model).read_demand(1), 1, 0.0, 0.0)
            await fleet.create_client("box-a").send_report(replace(report, announced_round=1))
            _, writer = await start_upload(receiver, upload, 100)
            decision = asyncio.create_task(fleet.decide_round(1, waits_for_deadline=True))
            await wait_until_async(lambda: nodes[0].replica.view.get_remaining_s() < -0.5)
            writer.write(upload.payload[100:])
            assert [item.box_id for item in (await decision).updates] == ["box-a"]
            writer.close()


async def test_cut_link_hides_no_upload_and_a_leader_without_a_majority_gives_way(
    tmp_path, monkeypatch
):
    def create_node(config):
        nodes.append(node := Node(config))
        return node

    async def cut_link(*pair):
        states = [item.peers.states[other.config.id] for item, other in (pair, pair[::-1])]
        for state in states:
            state.url = f"http://127.0.0.1:{ports.reserve_port()}"
        await wait_until_async(lambda: all(state.heartbeat is None for state in states))

    nodes = []
    monkeypatch.setattr(main, "Node", create_node)
    with PortReservation() as ports:
        async with run_embedded_replicas(tmp_path, 3):
            await wait_until_async(lambda: {node.leader_id for node in nodes} - {None})
            await wait_until_async(lambda: len({node.leader_id for node in nodes}) == 1)
            leader, follower, third = sorted(
                nodes, key=lambda node: node.config.id != node.leader_id
            )
            await cut_link(leader, follower)
            await wait_until_async(lambda: not leader._sends_heartbeats(follower.config.id))
            activity = UploadActivity(started_box_ids=("box-a",), idle_s=0.0)
            follower.ingest.describe_activity = lambda _: activity
            await wait_until_async(lambda: activity in leader.get_progress().activities)
            assert leader.get_progress().has_every_replica

            await cut_link(leader, third)
            await wait_until_async(lambda: third.leader_id not in (None, leader.config.id))
