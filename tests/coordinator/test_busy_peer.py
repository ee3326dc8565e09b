import asyncio
from unittest.mock import Mock

from mirabel.coordinator.api import peer_client
from mirabel.coordinator.api.peer_client import PeerClient, PeerState
from tests.support.coordinators import run_embedded_replicas


async def test_a_slow_peer_that_the_majority_needs_is_not_given_up(tmp_path, monkeypatch, caplog):
    post_frame = PeerClient._post_frame

    async def post_slowly(*arguments):
        reply = await post_frame(*arguments)
        await asyncio.sleep(0.1)
        return reply

    async with run_embedded_replicas(tmp_path, 3) as (first, _, third):
        await third.stop()
        await first.decide_round(1)
        monkeypatch.setattr(peer_client, "HEARTBEAT_TIMEOUT_S", 0.05)
        monkeypatch.setattr(PeerClient, "_post_frame", post_slowly)
        caplog.clear()
        await first.send_upload(first.create_upload("box-a", round_number=2))
        assert [item.box_id for item in (await first.decide_round(2)).updates] == ["box-a"]
        assert "close_failed" not in caplog.messages


async def test_a_slow_peer_that_another_can_replace_is_given_up_early(monkeypatch):
    monkeypatch.setattr(peer_client, "HEARTBEAT_TIMEOUT_S", 0.01)
    client = Mock(states={"b": PeerState(""), "c": PeerState("")}, is_responsive=lambda _: True)
    client._post_frame = lambda *_: asyncio.sleep(1, ("heartbeat", b""))
    assert await PeerClient.exchange_heartbeats(client, "b", None) is None
