"""A box is asked again for an update that has a receipt and no intact copy."""

import asyncio
import contextlib

import pytest

from mirabel.scheduling.demand import DemandReport
from mirabel.wire.boxes import Report
from mirabel.wire.client import UnavailableError
from tests.support.coordinators import run_embedded_replica, run_embedded_replicas
from tests.support.waiting import wait_until_async


@pytest.mark.parametrize("replica_count", [1, pytest.param(3, marks=pytest.mark.cluster)])
async def test_update_that_every_disk_lost_counts_if_its_box_still_reports(tmp_path, replica_count):
    async def is_requested(box_id):
        report = Report(box_id, DemandReport(1, 1, 1.0, *[(0, 0)] * 5), 1, 0.0, 0.0)
        with contextlib.suppress(UnavailableError):
            return (await replica.create_client(box_id).send_report(report)).lacks_update

    async with run_embedded_replicas(tmp_path, replica_count) as replicas:
        replica = replicas[0]
        uploads = [replica.create_upload(f"box-{index}", seed=index) for index in range(4)]
        for upload in uploads:
            await replica.send_upload(upload)
        await asyncio.gather(*(item.stop() for item in replicas))
        payload = bytes(uploads[0].payload)
        for item in replicas:
            for path in (item.config.data_dir / "uploads").glob("*.segment"):
                path.write_bytes(path.read_bytes().replace(payload, bytes(len(payload))))
        await asyncio.gather(*(item.start() for item in replicas))

        await wait_until_async(lambda: is_requested("box-0"))
        assert not await is_requested("box-1")
        await replica.send_upload(uploads[0])
        manifest = await replica.decide_round(1)
    assert (len(manifest.updates), manifest.rejected) == (4, ())


async def test_round_whose_only_update_is_corrupt_gives_that_reason(tmp_path):
    async with run_embedded_replica(tmp_path) as replica:
        await replica.send_upload(upload := replica.create_upload("box-a"))
        await replica.stop()
        (path,) = (replica.config.data_dir / "uploads").glob("*.segment")
        payload = bytes(upload.payload)
        path.write_bytes(path.read_bytes().replace(payload, bytes(len(payload))))
        await replica.start()
        manifest = await replica.decide_round(1)
    assert (manifest.status, manifest.reason) == ("skipped", "every_copy_corrupt")
    assert [item.reason for item in manifest.rejected] == ["every_copy_corrupt"]
