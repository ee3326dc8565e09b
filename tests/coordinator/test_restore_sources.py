"""What a restore takes from a drill's directory, and from the backup of an older command."""

import asyncio
import json
import shutil
import time
import zipfile

import pytest

from mirabel.cluster.backups import import_records, prepare_restore, write_backup
from mirabel.cluster.change_records import ChangeRecords
from mirabel.cluster.join_tokens import create_token, list_tokens
from mirabel.cluster.layout import FleetLayout
from mirabel.cluster.operator_client import OperatorClient
from mirabel.cluster.rotation import rotate_authority, rotate_operator_credential, rotate_secret
from mirabel.common.errors import InputError
from mirabel.coordinator.fleet.registry import BoxEntry, BoxSnapshot
from mirabel.security.tls import create_client_context
from tests.support.coordinators import restore_replica, run_embedded_replica


@pytest.fixture
async def replica(tmp_path):
    async with run_embedded_replica(tmp_path, shares_small_steps=False) as replica:
        yield replica


async def save_backup(replica):
    await asyncio.to_thread(write_backup, replica.operator, path := replica.layout.directory / "b")
    return path


def edit_index(path, edit_fields):
    with zipfile.ZipFile(path) as archive:
        contents = {name: archive.read(name) for name in archive.namelist()}
    edit_fields(index := json.loads(contents["index.json"]))
    with zipfile.ZipFile(path, "w") as archive:
        for name, content in (contents | {"index.json": json.dumps(index)}).items():
            archive.writestr(name, content)


def enroll_after_other_restore(replica):
    """Return a copy of the directory that has restored the fleet, and then enrolled box `a`."""
    other = FleetLayout(replica.layout.directory / "copy")
    shutil.copytree(replica.layout.operator_config_file.parent, other.operator_config_file.parent)
    entry = BoxEntry(tags={"depot": "test"}, restored_version=1000)
    record = BoxSnapshot(2**60, entry, (1000, 1), time.time())
    ChangeRecords(other.operator_config_file).write_box("a", record)
    return other


async def restore_with_records(replica, other, backup_file):
    """Return whether box `a` is revoked afterwards, and its tags."""
    import_records(replica.layout, other, backup_file)
    await restore_replica(replica, backup_file)
    entry = (await asyncio.to_thread(replica.operator.read_box_snapshot, "a")).entry
    return entry.revoked, entry.tags


@pytest.mark.parametrize("evidence", ["backup", "command"])
async def test_records_of_a_drill_are_skipped(replica, evidence):
    await asyncio.to_thread(replica.operator.enroll_box, "a", ["depot=north"])
    backup_file = await save_backup(replica)
    other = enroll_after_other_restore(replica)
    if evidence == "backup":
        await save_backup(replica)
    else:
        await asyncio.to_thread(replica.operator.enroll_box, "b")
    assert await restore_with_records(replica, other, backup_file) == (False, {"depot": "north"})


@pytest.mark.parametrize("is_revoked", [False, True])
async def test_restore_that_may_be_real_counts_but_clears_no_revocation(replica, is_revoked):
    backup_file = await save_backup(replica)
    if is_revoked:
        await asyncio.to_thread(replica.operator.revoke_box, "a")
    expected = (True, {}) if is_revoked else (False, {"depot": "test"})
    other = enroll_after_other_restore(replica)
    assert await restore_with_records(replica, other, backup_file) == expected


async def test_fields_that_an_older_backup_command_drops_are_restored(replica):
    def drop_fields(index):
        del index["join_tokens"], index["head"]["shares_small_steps"]

    token, _ = await asyncio.to_thread(create_token, replica.operator, 1, 60)
    await asyncio.to_thread(replica.operator.set_small_steps, True)
    shutil.rmtree(replica.layout.operator_config_file.with_name("join-tokens"))
    edit_index(backup_file := await save_backup(replica), drop_fields)
    await restore_replica(replica, backup_file)
    assert (await asyncio.to_thread(replica.operator.read_small_steps)).shares_small_steps
    assert [x.id for x in await asyncio.to_thread(list_tokens, replica.operator)] == [token.id]


async def test_small_steps_stay_off_after_a_backup_that_stores_no_setting(replica):
    def drop_setting(index):
        del index["last_reports"], index["head"]["shares_small_steps"]

    edit_index(backup_file := await save_backup(replica), drop_setting)
    await asyncio.to_thread(replica.operator.set_small_steps, False)
    await restore_replica(replica, backup_file)
    state = await asyncio.to_thread(replica.operator.read_small_steps)
    assert (state.is_stored, state.shares_small_steps) == (True, False)


@pytest.mark.parametrize("is_on_in_backup", [False, True])
async def test_restore_that_shows_a_later_box_small_steps_needs_a_confirmation(
    replica, is_on_in_backup
):
    await asyncio.to_thread(replica.operator.set_small_steps, is_on_in_backup)
    backup_file = await save_backup(replica)
    if not is_on_in_backup:
        await asyncio.to_thread(replica.operator.set_small_steps, True)
    await asyncio.to_thread(replica.operator.set_small_steps, False)
    await asyncio.to_thread(replica.operator.enroll_box, "later")
    await replica.stop_and_delete_data()
    with pytest.raises(InputError, match="box later could derive"):
        prepare_restore(replica.layout, backup_file, 1000)
    assert prepare_restore(replica.layout, backup_file, 1000, accepts_small_steps=True) == 1000


async def test_backup_can_be_restored_again_after_the_largest_first_version(replica):
    backup_file = await save_backup(replica)
    await restore_replica(replica, backup_file, 10**12)
    assert await restore_replica(replica, backup_file) > 10**12 + 10**9


def copy_directory(replica):
    copy = FleetLayout(replica.layout.directory / "copy")
    for name in ("operator", "nodes"):
        shutil.copytree(replica.layout.directory / name, copy.directory / name)
    return copy


async def test_version_exceeds_that_of_another_directorys_restore(replica):
    backup_file, copy = await save_backup(replica), copy_directory(replica)
    await restore_replica(replica, backup_file, 5 * 10**9)
    import_records(copy, replica.layout, backup_file)
    assert prepare_restore(copy, backup_file, None) > 5 * 10**9


@pytest.mark.parametrize("rotate_key", [rotate_secret, rotate_authority])
@pytest.mark.parametrize("copied_step", ["add", "retire"])
async def test_directory_from_before_a_rotation_deploys_no_retired_key(
    tmp_path, rotate_key, copied_step
):
    steps = ("add", "promote", "retire")
    async with run_embedded_replica(tmp_path, tls=True) as replica:
        earlier_file = shutil.copy(await save_backup(replica), tmp_path / "earlier")
        for step in steps:
            if step == copied_step:
                copy = copy_directory(replica)
            rotate_key(replica.layout, step)
        replica.ssl_context = create_client_context(replica.layout.ca_file)
        await replica.stop()
        await replica.start()
        await asyncio.to_thread(rotate_operator_credential, replica.layout)
        replica.operator = OperatorClient(replica.layout.operator_config_file)
        later_file = await save_backup(replica)
        with pytest.raises(InputError, match="has retired the"):
            import_records(copy, replica.layout, earlier_file)
        with pytest.raises(InputError, match="had replaced the"):
            prepare_restore(copy, later_file, 1000)

        import_records(replica.layout, copy, earlier_file)
        assert await restore_replica(replica, earlier_file, 1000) == 1000
        for step in steps:  # the remedy if the other directory is lost
            rotate_key(copy, step)
        assert prepare_restore(copy, later_file, 2000) == 2000
