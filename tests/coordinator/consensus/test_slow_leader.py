"""A leader transfers the leadership only if its link is slow and a peer's links are fast."""

import contextlib
import socket
from unittest.mock import AsyncMock, Mock

import pytest

from mirabel.cluster.ports import PortReservation
from mirabel.coordinator.consensus import slow_leader
from mirabel.coordinator.consensus.peers import PeerClient
from mirabel.security.credentials import read_secret
from tests.support.replicas import create_configs, create_replicas, move_leadership, start_replicas
from tests.support.waiting import wait_until


@pytest.mark.parametrize(
    ("leader_id", "own_round_trips_s", "peer_round_trips_s", "expected_targets"),
    [
        pytest.param("a", [0.7] * 4, [0.02, 0.004], ["c"], id="slow leader"),
        pytest.param("a", [0.7] * 4, [0.02, None], ["b"], id="one eligible peer"),
        pytest.param("b", [0.7] * 4, [0.004, 0.004], [], id="slow follower"),
        pytest.param("a", [0.05] * 4, [0.001, 0.001], [], id="overload"),
        pytest.param("a", [0.7] * 4, [0.7, 0.6], [], id="all links slow"),
        pytest.param("a", [0.25] * 4, [0.15, 0.15], [], id="similar links"),
        pytest.param("a", [0.7] * 4, [None, None], [], id="no eligible peer"),
        pytest.param("a", [None] * 4, [0.004, 0.004], [], id="no majority"),
        pytest.param("a", [0.7, 0.004, 0.7, 0.7], [0.004, 0.004], [], id="short delay"),
        pytest.param("a", [0.7, 0.7, 0.7, 0.004], [0.004, 0.004], [], id="ended delay"),
    ],
)
async def test_leadership_moves_only_to_a_much_faster_peer(
    monkeypatch, leader_id, own_round_trips_s, peer_round_trips_s, expected_targets
):
    targets = []

    async def call_member(method, request):
        if method == "maintenance/transfer-leadership":
            targets.append(request["targetID"])
        members = [{"ID": name, "peerURLs": [name]} for name in "abc"]
        return {"leader": leader_id, "header": {"member_id": "a"}, "members": members}

    monkeypatch.setattr(slow_leader, "parse_replica_id", str)
    gateway = Mock(call=call_member, has_quorum=AsyncMock(return_value=False))
    peers = Mock(
        timeout_s=1.0,
        measure_majority_round_trip=AsyncMock(side_effect=own_round_trips_s),
        fetch_round_trip=AsyncMock(side_effect=peer_round_trips_s),
    )
    monitor = slow_leader.SlowLeaderMonitor((Mock(id="b"), Mock(id="c")), gateway, peers)
    for _ in range(slow_leader.SLOW_CHECK_COUNT_MIN):
        assert not targets
        await monitor.check_link()
    assert targets == expected_targets


async def test_round_trip_needs_a_majority_but_no_reply_from_its_processes(tmp_path):
    with PortReservation() as ports, contextlib.ExitStack() as listeners:
        config, *others = create_configs(tmp_path, ports, 5)
        peers = PeerClient(config, read_secret(config.secret_file))
        try:
            for other in others[:2]:
                assert await peers.measure_majority_round_trip() is None
                listeners.enter_context(socket.create_server(("127.0.0.1", other.port)))
            assert 0 < await peers.measure_majority_round_trip() < 3 * peers.timeout_s
            assert await peers.fetch_round_trip(others[-1].address) is None
        finally:
            await peers.close()


@pytest.mark.cluster
@pytest.mark.untimed
def test_member_with_a_slow_link_stops_leading(tmp_path, monkeypatch):
    def has_other_leader():
        status = slow.call_member("maintenance/status", {})
        return status and status.get("leader") not in (None, status["header"]["member_id"])

    monkeypatch.setenv("SIMULATE_SLOW_LINK", "1")
    with create_replicas(tmp_path, election_timeout_ms=500) as replicas:
        slow, other, _ = replicas
        start_replicas(replicas)
        other.write_value("1")
        move_leadership(replicas, slow)
        slow.config.data_dir.with_suffix(".slow").touch()
        wait_until(has_other_leader, 30)
        assert other.read_value() == "1"
