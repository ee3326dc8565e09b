"""What a fleet keeps across a backup and a restore."""

import asyncio
import itertools
import shutil
import time

import pytest

from mirabel.cluster.backups import prepare_restore, write_backup
from mirabel.cluster.operator_client import OperatorClient
from mirabel.cluster.rotation import rotate_operator_credential
from mirabel.common.errors import InputError
from mirabel.coordinator.consensus.sqlite_store import SqliteStore
from mirabel.coordinator.fleet import access
from mirabel.coordinator.metadata import MetadataUnavailableError
from mirabel.coordinator.protocol.archive import Archive
from mirabel.coordinator.storage import backup
from mirabel.wire.client import UnavailableError
from tests.support.coordinators import restore_replica, run_embedded_replica


async def test_restored_versions_outlive_the_next_round(tmp_path):
    async with run_embedded_replica(tmp_path) as replica:
        for _ in range(2):
            await asyncio.to_thread(replica.operator.roll_back, 1)
        await asyncio.to_thread(write_backup, replica.operator, tmp_path / "backup.zip")
        version = await restore_replica(replica, tmp_path / "backup.zip")

        # A box that was revoked from another machine must not get a receipt before the resume.
        upload = replica.create_upload("box-a", version + 1, version)
        with pytest.raises(UnavailableError, match="until it is resumed"):
            await replica.create_client("box-a").put_update(replica.urls[0], upload)
        assert (await replica.decide_round(version + 1)).reason == "no_updates"
        assert (await asyncio.to_thread(replica.operator.roll_back, 2)).model.version == version + 1
        await replica.send_upload(replica.create_upload("box-a", *await replica.get_open_round()))


async def test_a_restore_keeps_the_credential_changes_that_followed_the_backup(tmp_path):
    def change_credentials():
        config_file = replica.layout.operator_config_file
        rotate_operator_credential(replica.layout)
        client = OperatorClient(config_file)
        invalid = [client.config.credential_file.read_text(), replica.issue_credential("stolen")]
        invalid += [client.enroll_box(name).credential for name in ("renewed", "remote")]
        # Another machine revokes this box, so the directory's record is older than the backup's.
        client.send_with_failover("POST", "/v1/admin/revoke/remote")
        write_backup(client, tmp_path / "backup.zip")
        client.revoke_box("stolen")
        valid = [client.enroll_box("renewed").credential]
        rotate_operator_credential(replica.layout)
        return [*valid, client.config.credential_file.read_text()], invalid

    async with run_embedded_replica(tmp_path) as replica:
        valid, invalid = await asyncio.to_thread(change_credentials)
        await restore_replica(replica, tmp_path / "backup.zip")
        for credential in valid + invalid:
            headers = {"Authorization": f"Bearer {credential.strip()}"}
            status, _ = await replica.send_request("GET", "/v1/model", headers=headers)
            assert status == (200 if credential in valid else 401), credential


async def test_no_credential_is_judged_before_a_restore_has_written_them(tmp_path, monkeypatch):
    async def read_statuses():
        replies = [
            await replica.send_request("GET", "/v1/versions/1", headers={"Authorization": header})
            for header in (f"Bearer {enrolled}", f"Bearer {replica.issue_credential('revoked')}")
        ]
        return [(status, b"revocations" in body) for status, body in replies]

    async def write_values_late(*arguments):
        await asyncio.sleep(5 * access.READ_INTERVAL_MIN_S)
        early_statuses.extend(await read_statuses())
        await write_values(*arguments)

    early_statuses, write_values = [], backup._write_values
    monkeypatch.setattr(backup, "_write_values", write_values_late)
    async with run_embedded_replica(tmp_path) as replica:
        enrolled = (await asyncio.to_thread(replica.operator.enroll_box, "enrolled")).credential
        await asyncio.to_thread(replica.operator.revoke_box, "revoked")
        await asyncio.to_thread(write_backup, replica.operator, tmp_path / "backup.zip")
        await restore_replica(replica, tmp_path / "backup.zip")
        assert early_statuses == [(503, True), (503, True)]
        assert await read_statuses() == [(200, False), (401, False)]


async def test_a_restore_refuses_a_clock_that_is_before_the_backup(tmp_path, monkeypatch):
    async with run_embedded_replica(tmp_path) as replica:
        await asyncio.to_thread(write_backup, replica.operator, tmp_path / "backup.zip")
    shutil.rmtree(replica.config.data_dir)
    for now_s in (5.0, time.time() - 30 * 86_400):
        monkeypatch.setattr(time, "time", lambda now_s=now_s: now_s)
        with pytest.raises(InputError, match="before the backup"):
            prepare_restore(replica.layout, tmp_path / "backup.zip", None)
    assert prepare_restore(replica.layout, tmp_path / "backup.zip", 1000) == 1000


async def test_a_restore_continues_where_a_timeout_interrupted_it(tmp_path, monkeypatch):
    written_keys, call_counter = [], itertools.count()
    swap_entries, replicate_blobs = SqliteStore.swap_entries, Archive.replicate_blobs

    async def fail_second_write(store, entries):
        if keys := [key for key in entries if key.startswith("v1/")]:
            if next(call_counter) == 1:
                raise MetadataUnavailableError("timeout")
            written_keys.extend(keys)
        return await swap_entries(store, entries)

    async def record_blobs(archive, contents):
        written_keys.extend(key for key in contents if key.kind == "model")
        await replicate_blobs(archive, contents)

    async with run_embedded_replica(tmp_path) as replica:
        for index in range(20):
            await replica.send_request("POST", f"/v1/admin/enroll/box-{index}")
        await asyncio.to_thread(write_backup, replica.operator, tmp_path / "backup.zip")
        monkeypatch.setattr(SqliteStore, "swap_entries", fail_second_write)
        monkeypatch.setattr(Archive, "replicate_blobs", record_blobs)
        await restore_replica(replica, tmp_path / "backup.zip")
        assert len(written_keys) == len(set(written_keys)) == 41
        assert len(await asyncio.to_thread(replica.operator.list_boxes)) == 20
