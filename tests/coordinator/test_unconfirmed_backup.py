"""`backup` saves one replica's intact copy when no majority is left."""

import asyncio
import json
import shutil

import pytest

from mirabel.cluster.backups import write_unconfirmed_backup
from mirabel.cluster.operator_client import OperatorClient
from mirabel.coordinator.consensus.etcd_log import get_member_files
from mirabel.coordinator.protocol.archive import Archive
from mirabel.coordinator.storage.backup import BackupReader
from tests.support.commands import run_command
from tests.support.coordinators import restore_replica, run_embedded_replica, run_embedded_replicas
from tests.support.waiting import wait_until_async

pytestmark = pytest.mark.cluster


@pytest.mark.parametrize("has_lost_etcd_files", [False, True])
async def test_last_intact_copy_is_saved_with_a_warning(tmp_path, has_lost_etcd_files):
    async with run_embedded_replicas(tmp_path, 3) as (survivor, *others):
        await survivor.send_upload(survivor.create_upload("box-a"))
        await survivor.decide_round(1)
        await others[0].stop_and_delete_data()
        await asyncio.to_thread(survivor.operator.revoke_box, "box-a")
        version = (await asyncio.to_thread(survivor.operator.roll_back, 1)).model.version
        await others[1].stop_and_delete_data()
        if has_lost_etcd_files:
            await survivor.stop()
            for directory in get_member_files(survivor.config):
                shutil.rmtree(directory)
            await survivor.start(waits_for_health=False)

        path = tmp_path / "backup.zip"
        result = await asyncio.to_thread(
            run_command, "backup", path, "--data-dir", tmp_path, "--json"
        )
        assert "no majority" in result.stderr
        assert json.loads(result.stdout)["confirmed"] is False
        with BackupReader(path, survivor.config) as backup:
            assert backup.index.head.current.version == version
            assert backup.index.boxes["box-a"].revoked and backup.index.generations
            assert all(map(backup.read_blob, backup.index.catalog.list_keys()))
        assert (await survivor.send_request("POST", "/v1/replica/backup"))[0] == 403


@pytest.mark.parametrize("lost_kind", ["model", "catalog"])
async def test_survivor_that_lacks_the_newest_version_saves_the_one_before(
    tmp_path, monkeypatch, lost_kind
):
    async def skip_catch_up(*_):
        pass

    async with run_embedded_replica(tmp_path) as replica:
        monkeypatch.setattr(Archive, "catch_up", skip_catch_up)
        await replica.send_upload(replica.create_upload("box-a"))
        await replica.decide_round(1)
        await replica.stop()
        for path in replica.config.data_dir.glob(f"blobs/1-*.{lost_kind}"):
            path.unlink()
        await replica.start(waits_for_health=False)
        await wait_until_async(lambda: has_unconfirmed_index(replica))
        path = tmp_path / "backup.zip"
        monkeypatch.setattr(OperatorClient.__init__, "__defaults__", (1.0, None))
        index = await asyncio.to_thread(write_unconfirmed_backup, replica.layout, path)
        assert (index.head.current.version, index.lost_version) == (1, 2)
        monkeypatch.undo()
        version = await restore_replica(replica, path)
        model = await asyncio.to_thread(replica.operator.download_model, version)
        assert model == replica.config.initial_model_file.read_bytes()


async def has_unconfirmed_index(replica):
    status, _ = await replica.send_request("POST", "/v1/replica/backup", "coordinator-0", "replica")
    return status == 200
