"""A restored copy has the fleet's secret, and exchanges nothing with the original's replicas."""

import asyncio

import pytest
from msgspec.structs import replace

from mirabel.cluster.backups import write_backup
from mirabel.coordinator.api.peer_client import HEARTBEAT_PATH
from mirabel.coordinator.config import RestoreSettings
from mirabel.coordinator.consensus.membership import bootstrap_replica
from mirabel.coordinator.consensus.peers import CLUSTER_HEADER
from tests.support.coordinators import run_embedded_replica, run_embedded_replicas
from tests.support.waiting import wait_until_async

pytestmark = pytest.mark.cluster


async def read_status(replica):
    return await asyncio.to_thread(replica.operator.get_replica_status, replica.config.address.url)


async def test_drill_at_a_stopped_replicas_address_does_not_change_the_fleet(tmp_path):
    async with run_embedded_replicas(tmp_path, 3) as (drill, *others):
        await asyncio.to_thread(write_backup, drill.operator, tmp_path / "backup.zip")
        await drill.stop()
        drill.config = replace(
            drill.config,
            data_dir=tmp_path / "drill",
            progress_dir=None,
            replicas=(drill.config.address,),
            etcd=None,
            restore=RestoreSettings(tmp_path / "backup.zip", 1000),
        )
        bootstrap_replica(drill.config)
        await drill.start(waits_for_health=False)
        await asyncio.sleep(2)  # eight heartbeats
        assert [(await read_status(item)).fleet.model.version for item in others] == [1, 1]
        assert "lost committed writes" not in str(await read_status(drill))


@pytest.mark.parametrize(
    "headers", [{}, {CLUSTER_HEADER: "cluster-1000"}], ids=["0.3.0", "restored"]
)
async def test_peer_that_does_not_name_this_cluster_is_refused(tmp_path, headers):
    async with run_embedded_replica(tmp_path) as replica:
        credential = {"Authorization": f"Bearer {replica.issue_credential('peer', 'replica')}"}
        for path in (HEARTBEAT_PATH, "/v1/membership/trust"):
            status, _ = await replica.send_request("POST", path, headers=headers | credential)
            assert status == 403


async def test_restore_finishes_although_an_old_replica_ran_beside_it(tmp_path):
    async with run_embedded_replicas(tmp_path, 3) as replicas:
        await asyncio.to_thread(write_backup, replicas[0].operator, tmp_path / "backup.zip")
        for replica in replicas:
            await replica.stop()
            replica.config = replace(
                replica.config,
                data_dir=tmp_path / replica.config.id,
                restore=RestoreSettings(tmp_path / "backup.zip", 1000),
            )
            bootstrap_replica(replica.config)
            await replica.start(waits_for_health=False)
            await asyncio.sleep(1)  # four heartbeats

        async def read_final_status():
            status = await read_status(replicas[0])
            return status if status.ready or "lost committed" in status.waiting_reason else None

        assert (await wait_until_async(read_final_status, 60)).waiting_reason is None
