"""The delay from a round's end to its commit, as a replica exports it."""

import asyncio

import pytest

from mirabel.coordinator.protocol.archive import Archive
from tests.support.coordinators import run_embedded_replica
from tests.support.histories import create_manifest
from tests.support.metrics import parse_metrics
from tests.support.waiting import wait_until_async


async def test_metric_of_the_commit_delay_includes_the_replication(tmp_path, monkeypatch):
    async def replicate_slowly(*arguments):
        await asyncio.sleep(0.3)
        await replicate_blobs(*arguments)

    async def read_delay_s():
        _, body = await replica.send_request("GET", "/metrics")
        return parse_metrics(body.decode()).get(("mirabel_last_round_commit_delay_seconds",))

    replicate_blobs = Archive.replicate_blobs
    async with run_embedded_replica(tmp_path) as replica:
        await replica.send_upload(replica.create_upload("box-0"))
        await asyncio.to_thread(replica.operator.resume_fleet)
        monkeypatch.setattr(Archive, "replicate_blobs", replicate_slowly)
        manifest = await replica.end_round(1)
        assert await wait_until_async(read_delay_s) >= manifest.commit_delay_s + 0.29


@pytest.mark.parametrize(("is_paused", "expected_s"), [(False, 30.0), (True, 0.5)])
def test_replica_that_was_away_takes_the_delay_from_the_manifest(fleet, is_paused, expected_s):
    for fleet.now_s in (0, 40) if is_paused else range(41):
        fleet.send_status()
    fleet.monitor.observe_manifest(create_manifest(1, commit_delay_s=0.5), (1, 30.0))
    assert fleet.monitor.rounds[-1].commit_delay_s == expected_s
