"""What still holds at the limits of the fault model in docs/promises.md."""

import asyncio
import json

import pytest

from mirabel.cluster.backups import write_backup
from mirabel.cluster.operator_client import OperatorClient
from mirabel.common.errors import OperationError
from tests.support.coordinators import restore_replica, run_embedded_replica
from tests.support.replicas import create_replicas, start_replicas
from tests.support.waiting import wait_until


@pytest.mark.cluster
def test_emptied_replica_waits_for_a_dead_one_and_joins_when_it_returns(tmp_path):
    with create_replicas(tmp_path) as replicas:
        emptied, dead, _ = replicas
        start_replicas(replicas)
        for replica in (emptied, dead):
            replica.kill()
        emptied.wipe_disk()
        emptied.start()
        wait_until(lambda: "without a reply" in (emptied.get_waiting_reason() or ""))
        dead.start()
        wait_until(lambda: all(replica.get_waiting_reason() is None for replica in replicas))


async def test_update_whose_every_copy_is_damaged_is_rejected_and_the_others_count(tmp_path):
    async with run_embedded_replica(tmp_path) as replica:
        uploads = [replica.create_upload(f"box-{index}", seed=index) for index in range(4)]
        for upload in uploads:
            await replica.send_upload(upload)
        await replica.stop()
        (path,) = (replica.config.data_dir / "uploads").glob("*.segment")
        payload = bytes(uploads[0].payload)
        path.write_bytes(path.read_bytes().replace(payload, bytes(len(payload))))
        await replica.start()
        manifest = await replica.decide_round(1)
    assert manifest.status == "committed"
    assert [item.box_id for item in manifest.updates] == ["box-1", "box-2", "box-3"]
    rejections = [(item.box_id, item.reason) for item in manifest.rejected]
    assert rejections == [("box-0", "every_copy_corrupt")]


async def test_box_that_the_restoring_directory_has_no_record_of_is_refused(tmp_path):
    async with run_embedded_replica(tmp_path) as replica:
        operator = replica.operator
        await asyncio.to_thread(write_backup, operator, tmp_path / "backup.zip")
        _, reply = await replica.send_request("POST", "/v1/admin/enroll/box-a")
        box = OperatorClient(operator.config_file, credential=json.loads(reply)["credential"])
        await asyncio.to_thread(box.send_with_failover, "GET", "/v1/model")
        await restore_replica(replica, tmp_path / "backup.zip")
        with pytest.raises(OperationError, match="credential"):
            await asyncio.to_thread(box.send_with_failover, "GET", "/v1/model")
