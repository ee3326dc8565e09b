"""A backup of a fleet that commits meanwhile, or has lost files."""

import asyncio
import json

import pytest

from mirabel.cluster import backup_download
from mirabel.cluster.backups import write_backup
from mirabel.cluster.operator_client import OperatorClient
from mirabel.common.errors import OperationError
from mirabel.coordinator.consensus.sqlite_store import SqliteStore
from mirabel.coordinator.protocol import history, records
from tests.support.commands import invoke_command
from tests.support.coordinators import restore_replica, run_embedded_replica
from tests.support.waiting import wait_until


async def commit_rounds(replica, seeds):
    for seed in seeds:
        round_number, version = await replica.get_open_round()
        await replica.send_upload(replica.create_upload("box-a", round_number, version, seed=seed))
        await replica.decide_round(round_number)


async def remove_blobs(replica, keys):
    await replica.stop()
    for key in keys:
        (replica.config.data_dir / "blobs" / key.file_name).unlink()
    await replica.start(waits_for_health=False)


@pytest.mark.parametrize("packs_manifests", [False, True])
async def test_backup_succeeds_while_commits_prune_its_files(
    tmp_path, monkeypatch, packs_manifests
):
    monkeypatch.setattr(records, "RETAINED_VERSION_COUNT", 3)
    if packs_manifests:
        monkeypatch.setattr(history, "PACKED_MANIFEST_COUNT", 2)
    loop, path, key_lists = asyncio.get_running_loop(), tmp_path / "backup.zip", []

    def commit_before_download(keys):
        key_lists.append(keys)
        if len(key_lists) == 1:
            asyncio.run_coroutine_threadsafe(commit_rounds(replica, [3, 4]), loop).result()
            [version_2] = [key for key in keys if (key.round, key.kind) == (1, "model")]
            blob_file = replica.config.data_dir / "blobs" / version_2.file_name
            wait_until(lambda: not blob_file.exists())
        return keys

    async with run_embedded_replica(tmp_path) as replica:
        await commit_rounds(replica, range(3))
        expected = await asyncio.to_thread(replica.operator.download_model, 4)
        index = await asyncio.to_thread(
            write_backup, replica.operator, path, commit_before_download
        )
        assert not index.lost_files
        await restore_replica(replica, path)
        assert await asyncio.to_thread(replica.operator.download_model, 4) == expected
        manifests = await asyncio.to_thread(replica.operator.list_manifests)
        assert [item.round for item in manifests[:3]] == [1, 2, 3]


async def test_backup_omits_and_names_lost_files_of_old_versions(tmp_path, monkeypatch):
    async with run_embedded_replica(tmp_path) as replica:
        path = tmp_path / "backup.zip"
        monkeypatch.setattr(OperatorClient.__init__, "__defaults__", (3.0, None))  # `timeout_s`
        monkeypatch.setattr(backup_download, "LATER_LOSS_TIMEOUT_S", 0.0)
        await commit_rounds(replica, range(3))
        catalog = (await asyncio.to_thread(write_backup, replica.operator, path)).catalog
        lost_keys = [catalog.versions[1].model, catalog.versions[3].delta, catalog.manifests[0]]
        await remove_blobs(replica, [catalog.versions[0].model, *lost_keys])
        await replica.get_open_round()

        output = await asyncio.to_thread(
            invoke_command, "backup", path, "--json", "--data-dir", tmp_path
        )

        assert "Warning: the backup lacks" in output
        lost_files = json.loads(output[output.index("{") : output.index("}") + 1])["lost_files"]
        assert set(lost_files) == {key.file_name for key in lost_keys}
        for version in (1, 3, await restore_replica(replica, path)):
            assert await asyncio.to_thread(replica.operator.download_model, version)
        with pytest.raises(OperationError, match="version 2 is no longer stored"):
            await asyncio.to_thread(replica.operator.download_model, 2)


async def test_backup_without_the_current_model_keeps_the_previous_file(tmp_path):
    async with run_embedded_replica(tmp_path) as replica:
        client, path = OperatorClient(replica.layout.operator_config_file, 3), tmp_path / "b.zip"
        await commit_rounds(replica, [0])
        index = await asyncio.to_thread(write_backup, replica.operator, path)
        expected = path.read_bytes()
        await remove_blobs(replica, [index.head.current.model])
        await replica.get_open_round()
        with pytest.raises(OperationError, match="which the current version 2 needs"):
            await asyncio.to_thread(write_backup, client, path)
        assert path.read_bytes() == expected


async def test_revocation_during_a_backup_is_saved_whole_or_not_at_all(tmp_path, monkeypatch):
    read_prefix = SqliteStore.read_prefix

    async def revoke_after_read(store, prefix, *after_revision):
        entries = await read_prefix(store, prefix, *after_revision)
        if prefix.startswith("v1") and not after_revision:  # the caches pass a revision
            await replica.send_request("POST", "/v1/admin/revoke/box-a")
        return entries

    async with run_embedded_replica(tmp_path) as replica:
        monkeypatch.setattr(SqliteStore, "read_prefix", revoke_after_read)
        index = await asyncio.to_thread(write_backup, replica.operator, tmp_path / "backup.zip")
        assert (await asyncio.to_thread(replica.operator.list_boxes))[0].state == "revoked"
        assert len(index.boxes) == len(index.generations)
