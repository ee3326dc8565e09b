"""The closer's cache of credentials may be older than that of the replica that took an update."""

import asyncio

from mirabel.coordinator.protocol.rounds import Rounds
from tests.support.coordinators import run_embedded_replica


async def test_close_counts_an_update_whose_credential_its_cache_lacks(tmp_path, monkeypatch):
    close_round = Rounds.close_round

    async def close_with_old_cache(rounds, *arguments):
        access = rounds.revocations.generations
        access._generations, access._revision = {}, 0
        await close_round(rounds, *arguments)

    monkeypatch.setattr("mirabel.coordinator.fleet.access.REFRESH_PERIOD_S", 1000)
    monkeypatch.setattr(Rounds, "close_round", close_with_old_cache)
    async with run_embedded_replica(tmp_path) as replica:
        client = replica.create_client("box-a")
        enrollment = await asyncio.to_thread(replica.operator.enroll_box, "box-a")
        client.credential = enrollment.credential
        await client.upload_update(replica.create_upload("box-a"))
        assert [item.box_id for item in (await replica.decide_round(1)).updates] == ["box-a"]
