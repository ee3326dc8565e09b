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
