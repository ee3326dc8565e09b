import asyncio

from mirabel.coordinator.api import peer_client
from mirabel.coordinator.api.peer_client import PeerClient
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
