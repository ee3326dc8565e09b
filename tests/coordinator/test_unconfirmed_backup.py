"""`backup` saves one replica's intact copy when no majority is left."""

import asyncio
import json
import shutil

import pytest

from mirabel.coordinator.consensus.etcd_log import get_member_files
from mirabel.coordinator.storage.backup import BackupReader
from tests.support.commands import run_command
from tests.support.coordinators import run_embedded_replicas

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
