"""Reports, task weights and uploads in flight are known on each replica, despite cut links."""

import asyncio
import contextlib

import pytest

from mirabel.box.shared_state import SharedState
from mirabel.cluster.ports import PortReservation
from mirabel.coordinator import main
from mirabel.coordinator.failovers import FailoverTracker
from mirabel.coordinator.grace import Grace
from mirabel.coordinator.node import Node
from mirabel.scheduling.demand import TaskGuidance
from mirabel.scheduling.upload_timing import get_grace_s
from mirabel.wire.boxes import Report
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
                follower.guidance.accept_report(report)
                return (
                    "bus-7" in leader.monitor.telemetry.boxes,
                    follower.guidance.guidance == guidance,
                )

            with contextlib.suppress(TimeoutError):
                await wait_until_async(lambda: all(check_delivery()))
            assert check_delivery() == (True, True)


async def test_grace_waits_for_an_upload_on_a_replica_that_no_peer_can_call(tmp_path, monkeypatch):
    nodes = []
    monkeypatch.setattr(main, "Node", lambda config: nodes.append(Node(config)) or nodes[-1])
    monkeypatch.setattr(FailoverTracker, "record_failure", lambda _: None)  # the cut is old
    with PortReservation() as ports:
        async with run_embedded_replicas(tmp_path, 3):
            closer, third, follower = nodes
            states = [node.peers.states[follower.config.id] for node in (closer, third)]
            for state in states:
                state.url = f"http://127.0.0.1:{ports.reserve_port()}"
            await wait_until_async(lambda: all(state.heartbeat is None for state in states))
            await asyncio.sleep(1)
            is_uploading = property(lambda ingest: ingest is follower.ingest)
            monkeypatch.setattr(type(follower.ingest), "has_uploads_in_flight", is_uploading)
            loop = asyncio.get_running_loop()
            started_at = loop.time()
            await Grace(closer).wait_for_uploads(1, lambda: False)
            assert loop.time() - started_at >= get_grace_s(closer.config.fleet.round_period_s)
            assert third.create_heartbeat().uploading_peer_ids == (follower.config.id,)
