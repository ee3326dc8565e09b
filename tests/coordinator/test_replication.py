"""Three real replicas on etcd, with real signals and disks."""

import asyncio
import contextlib
import shutil
from pathlib import Path

import pytest

from mirabel.cluster.plan import LOCAL_RECORD_ROOT
from mirabel.wire.client import UnavailableError
from mirabel.wire.operator import ReplicaStatus
from tests.support.clusters import kill_node, run_cluster
from tests.support.coordinators import FleetAccess, run_embedded_replicas
from tests.support.waiting import wait_until_async

pytestmark = pytest.mark.cluster

REPLICA_IDS = [f"coordinator-{index}" for index in range(3)]


@contextlib.asynccontextmanager
async def run_replicas(directory, **options):
    options |= {
        "box_count": 0,
        "coordinator_count": 3,
        "round_period_s": 1000,
        "start_frozen": True,
    }
    with run_cluster(directory, **options) as cluster:
        fleet = FleetAccess(directory)
        async with fleet.session:
            yield cluster, fleet


def get_data_directory(cluster, replica_id):
    return Path(cluster.read_nodes().get_node(replica_id).data_dir)


async def stop_replica(cluster, replica_id):
    async def has_exited():
        return not cluster.read_nodes().get_node(replica_id).pids

    kill_node(cluster, replica_id)
    await wait_until_async(has_exited)


async def wait_for_statuses(fleet, condition):
    async def is_true_everywhere():
        statuses = (await asyncio.to_thread(fleet.operator.get_statuses)).values()
        return all(isinstance(item, ReplicaStatus) and condition(item) for item in statuses)

    await wait_until_async(is_true_everywhere)


async def send_uploads(fleet, count):
    """Send each box's update to one replica in turn, and return the digests by box."""
    round_number, version = await fleet.get_open_round()
    uploads = [fleet.create_upload(f"box-{n}", round_number, version, seed=n) for n in range(count)]
    await asyncio.gather(
        *(
            fleet.send_upload(item, fleet.urls[n % 3 :] + fleet.urls)
            for n, item in enumerate(uploads)
        )
    )
    return round_number, {upload.box_id: upload.digest for upload in uploads}


async def test_updates_survive_losing_every_disk_in_turn(tmp_path):
    async with run_replicas(tmp_path) as (cluster, fleet):
        round_number, digests = await send_uploads(fleet, 9)
        for index, replica_id in enumerate(REPLICA_IDS):
            # The last disk is lost in a restart of the whole cluster.
            stopped_ids = REPLICA_IDS if index == 2 else [replica_id]
            for stopped_id in stopped_ids:
                await stop_replica(cluster, stopped_id)
            shutil.rmtree(get_data_directory(cluster, replica_id))
            for stopped_id in stopped_ids:
                cluster.restart_node(stopped_id)
            await wait_for_statuses(fleet, lambda status: status.ready)

        for index, box_id in enumerate(digests):  # as each box does on its next directive
            upload = fleet.create_upload(box_id, seed=index)
            if (await fleet.create_client(box_id).read_upload_status(upload)).state != "stored":
                await fleet.send_upload(upload)

        manifest = await fleet.decide_round(round_number)

        assert {item.box_id: item.digest for item in manifest.updates} == digests
        await wait_for_statuses(fleet, lambda status: manifest.model_digest in status.stored_models)


async def test_a_round_commits_despite_corrupt_files_and_needs_a_majority(tmp_path):
    async with run_replicas(tmp_path, tls=True) as (cluster, fleet):
        round_number, digests = await send_uploads(fleet, 9)
        await stop_replica(cluster, "coordinator-2")
        cluster.restart_node("coordinator-2")
        await wait_for_statuses(fleet, lambda status: status.ready)
        data_directory = get_data_directory(cluster, "coordinator-2")
        for path in [*data_directory.glob("spool/*"), *data_directory.glob("blobs/*")]:
            path.write_bytes(bytes(path.stat().st_size))
        manifest = await fleet.decide_round(round_number)
        assert {item.box_id: item.digest for item in manifest.updates} == digests

        await stop_replica(cluster, "coordinator-1")
        round_number, digests = await send_uploads(fleet, 4)
        manifest = await fleet.decide_round(round_number)
        assert {item.box_id: item.digest for item in manifest.updates} == digests

        upload = fleet.create_upload("box-0", *await fleet.get_open_round())
        await stop_replica(cluster, "coordinator-2")
        with pytest.raises(UnavailableError, match="503"):
            await fleet.create_client("box-0").put_update(fleet.urls[0], upload)


async def test_replicas_wait_for_the_last_copy_of_the_current_model(tmp_path):
    async def is_waiting_for_model():
        status = await asyncio.to_thread(first.operator.get_replica_status, first.urls[0])
        assert not status.ready
        return "no reachable replica has an intact copy" in status.waiting_reason

    async with run_embedded_replicas(tmp_path, 3, record_root=LOCAL_RECORD_ROOT) as replicas:
        first, second, holder = replicas
        await asyncio.gather(*(replica.stop() for replica in replicas))
        paths = [next(item.config.data_dir.glob("blobs/*.model")) for item in (first, second)]
        for path in paths:
            path.write_bytes(b"")
        await asyncio.gather(*(item.start(waits_for_health=False) for item in (first, second)))
        await wait_until_async(is_waiting_for_model)
        await holder.start()
        await wait_until_async(lambda: asyncio.to_thread(lambda: all(map(Path.read_bytes, paths))))
