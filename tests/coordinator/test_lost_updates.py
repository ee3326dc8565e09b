"""The box's copy of an update is the durable one, so it replaces any that the replicas lose."""

import asyncio
import contextlib
import math

import pytest

from mirabel.coordinator import main
from mirabel.coordinator.aggregation.fleet_aggregator import ModelAggregator
from mirabel.coordinator.node import Node
from mirabel.scheduling.demand import DemandReport
from mirabel.wire.boxes import Report
from mirabel.wire.client import RefusedError, UnavailableError
from tests.support.coordinators import run_embedded_replica, run_embedded_replicas
from tests.support.waiting import wait_until_async


async def send_report(fleet, box_id, urls=None):
    """Announce an update for round 1."""

    async def try_report():
        demand = DemandReport(1, 1, 1.0, *[(0, 0)] * 5)
        report = Report(box_id, demand, 1, 0.0, 0.0, announced_round=1)
        with contextlib.suppress(UnavailableError):
            return await fleet.create_client(box_id, urls).send_report(report)

    return await wait_until_async(try_report)


def damage_copies(replica, upload):
    paths = (replica.config.data_dir / "spool").iterdir()
    [path] = [path for path in paths if bytes(upload.payload) in path.read_bytes()]
    path.write_bytes(bytes(path.stat().st_size))


@pytest.mark.parametrize("replica_count", [1, pytest.param(3, marks=pytest.mark.cluster)])
async def test_update_that_every_replica_lost_counts_if_its_box_reports(tmp_path, replica_count):
    async with run_embedded_replicas(tmp_path, replica_count) as replicas:
        replica = replicas[0]
        uploads = [replica.create_upload(f"box-{index}", seed=index) for index in range(4)]
        for upload in uploads:
            await replica.send_upload(upload)
            assert not (await send_report(replica, upload.box_id)).lacks_update
        await asyncio.gather(*(item.stop() for item in replicas))
        await asyncio.gather(*(item.start() for item in replicas))
        for upload in uploads:
            assert (await send_report(replica, upload.box_id)).lacks_update
            await replica.send_upload(upload)
        manifest = await replica.decide_round(1)
    assert (len(manifest.updates), manifest.rejected) == (4, ())


@pytest.mark.cluster
async def test_restarted_replica_gets_the_updates_from_its_peers_and_not_from_boxes(tmp_path):
    async def is_held():
        return not (await send_report(fleet, "box-a", fleet.urls[2:])).lacks_update

    async with run_embedded_replicas(tmp_path, 3) as (fleet, _, restarted):
        await fleet.send_upload(fleet.create_upload("box-a"))
        await restarted.stop()
        await restarted.start()
        await wait_until_async(is_held)


@pytest.mark.cluster
async def test_return_of_a_replica_makes_no_closer_wait_for_a_failover(tmp_path, monkeypatch):
    nodes = []
    monkeypatch.setattr(main, "Node", lambda config: nodes.append(Node(config)) or nodes[-1])
    async with run_embedded_replicas(tmp_path, 3) as (*_, restarted):
        await restarted.stop()
        await restarted.start()
        nodes[-1].get_progress()  # it observes its own return
        assert nodes[-1].create_heartbeat().uploads.failure_age_s == math.inf


@pytest.mark.parametrize("box_count", [1, 4])
async def test_update_whose_every_copy_is_damaged_is_listed_and_the_others_count(
    tmp_path, monkeypatch, box_count
):
    monkeypatch.setattr(ModelAggregator, "reduce_terms", lambda *_: None)  # so files are read
    async with run_embedded_replica(tmp_path) as replica:
        uploads = [replica.create_upload(f"box-{index}", seed=index) for index in range(box_count)]
        for upload in uploads:
            await send_report(replica, upload.box_id)
            await replica.send_upload(upload)
        damage_copies(replica, uploads[0])
        manifest = await replica.decide_round(1)
        with pytest.raises(RefusedError, match="round_closed"):
            await replica.create_client("box-0").wait_for_receipt(uploads[0], 0.05)
    assert [item.box_id for item in manifest.updates] == [item.box_id for item in uploads[1:]]
    assert (manifest.absent, manifest.rejected) == ({"late": ("box-0",)}, ())


@pytest.mark.cluster
@pytest.mark.parametrize("intact_index", [0, 1])
async def test_update_with_one_intact_copy_counts(tmp_path, monkeypatch, intact_index):
    monkeypatch.setattr(ModelAggregator, "reduce_terms", lambda *_: None)
    async with run_embedded_replicas(tmp_path, 3) as replicas:
        upload = replicas[0].create_upload("box-a")
        for replica in replicas:
            await replica.send_upload(upload, [replica.config.address.url])
        await wait_until_async(
            lambda: all(len(list(item.config.data_dir.glob("spool/*"))) == 1 for item in replicas)
        )
        for replica in replicas[:intact_index] + replicas[intact_index + 1 :]:
            damage_copies(replica, upload)
        manifest = await replicas[0].decide_round(1)
    assert [item.digest for item in manifest.updates] == [upload.digest]
