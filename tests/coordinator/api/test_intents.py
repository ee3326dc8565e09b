"""A restore revives no credential that an interrupted command replaced."""

import asyncio
import errno
import shutil
import signal
import sys

import pytest

from mirabel.cluster.backups import write_backup
from mirabel.cluster.intents import Intent, IntentLog
from mirabel.cluster.operator_client import OperatorClient
from mirabel.common.errors import InputError, OperationError
from mirabel.common.toml_files import read_toml
from mirabel.coordinator.api.revocation_sync import RevocationSync
from mirabel.coordinator.config import CoordinatorConfig
from mirabel.security.credentials import Identity, issue_credential
from tests.coordinator.api.test_publishing import run_command
from tests.support.commands import invoke_command
from tests.support.coordinators import restore_replica

COMMANDS = {
    "revoke": ("revoke", "a"),
    "enroll": ("enroll", "a", "--accept-small-steps"),
    "viewer": ("viewer-credential",),
    "operator": ("rotate", "operator"),
}


@pytest.fixture
async def credentials(replica):
    """The credential that each of `COMMANDS` replaces. A backup has all of them."""
    box = (await asyncio.to_thread(replica.operator.enroll_box, "a")).credential
    viewer = await asyncio.to_thread(replica.operator.issue_viewer_credential)
    operator = replica.operator.config.credential_file.read_text().strip()
    await asyncio.to_thread(write_backup, replica.operator, replica.layout.directory / "backup.zip")
    return {"revoke": box, "enroll": box, "viewer": viewer, "operator": operator}


async def restore_backup(replica, first_version=1000):
    await restore_replica(replica, replica.layout.directory / "backup.zip", first_version)
    replica.operator = OperatorClient(replica.layout.operator_config_file)


async def is_accepted(replica, credential):
    path = "/v1/model" if ".box." in credential else "/v1/credential"
    headers = {"Authorization": f"Bearer {credential}"}
    return (await replica.send_request("GET", path, headers=headers))[0] != 401


async def list_warnings(replica):
    return " ".join((await run_command(replica, "status"))["warnings"])


async def kill_after_write(replica, monkeypatch, arguments):
    """Run the command in a process, and kill it between the replica's write and its reply."""

    async def kill_command(_):
        process.kill()
        await process.wait()

    with monkeypatch.context() as patch:
        patch.setattr(RevocationSync, "wait_for_peers", kill_command)
        process = await asyncio.create_subprocess_exec(
            sys.executable, "-m", "mirabel", *arguments, "--data-dir", replica.layout.directory
        )
        assert await process.wait() == -signal.SIGKILL


async def withhold_command(replica, monkeypatch, arguments):
    """Fail the command as if its POST were delayed on the network. Return the POST's path."""
    paths = []

    def delay_command(_client, _url, path, *_):
        paths.append(path)
        raise OperationError("no reply")

    with monkeypatch.context() as patch:
        patch.setattr(OperatorClient, "_send_command", delay_command)
        with pytest.raises(OperationError, match="no reply"):
            await run_command(replica, *arguments)
    return paths[0]


@pytest.mark.parametrize("name", COMMANDS)
async def test_command_that_is_killed_after_the_write_survives_a_restore(
    replica, credentials, monkeypatch, name
):
    await kill_after_write(replica, monkeypatch, COMMANDS[name])
    assert not await is_accepted(replica, credentials[name])
    for first_version in (1000, 2000):  # `resume` resolves the intent before the second
        await restore_backup(replica, first_version)
        for credential in credentials.values():
            assert await is_accepted(replica, credential) == (credential != credentials[name])
        [box] = await asyncio.to_thread(replica.operator.list_boxes)
        assert (box.state == "revoked") == (name == "revoke")
        await run_command(replica, "resume")
        assert "did not finish" not in await list_warnings(replica)


async def test_later_command_records_a_revocation_that_took_effect(
    replica, credentials, monkeypatch
):
    await kill_after_write(replica, monkeypatch, COMMANDS["revoke"])
    assert "`revoke a` did not finish" in await list_warnings(replica)
    await run_command(replica, "freeze")
    assert "did not finish" not in await list_warnings(replica)
    await restore_backup(replica)
    assert not await is_accepted(replica, credentials["revoke"])


@pytest.mark.parametrize("name", ["revoke", "enroll", "viewer"])
async def test_later_command_cancels_a_delayed_one(replica, credentials, monkeypatch, name):
    path = await withhold_command(replica, monkeypatch, COMMANDS[name])
    await run_command(replica, "freeze")
    assert (await replica.send_request("POST", path))[0] == 409
    assert await is_accepted(replica, credentials[name])
    assert ("did not finish" in await list_warnings(replica)) == (name == "revoke")
    await restore_backup(replica)
    assert await is_accepted(replica, credentials[name]) == (name != "revoke")


async def test_status_names_an_interrupted_rotation_that_took_effect(replica, monkeypatch):
    await kill_after_write(replica, monkeypatch, COMMANDS["operator"])
    with pytest.raises(OperationError, match="replaced; `rotate operator` did not finish"):
        await run_command(replica, "status")


async def test_enrollment_after_an_interrupted_revocation_survives_a_restore(
    replica, credentials, monkeypatch
):
    await withhold_command(replica, monkeypatch, COMMANDS["revoke"])
    enrollment = await asyncio.to_thread(replica.operator.enroll_box, "a")
    await restore_backup(replica)
    assert await is_accepted(replica, enrollment.credential)
    assert not await is_accepted(replica, credentials["enroll"])


async def test_running_command_is_not_cancelled(replica, credentials, monkeypatch):
    send_command = OperatorClient._send_command

    def freeze_first(*arguments):
        monkeypatch.undo()
        replica.operator.freeze_fleet()
        return send_command(*arguments)

    monkeypatch.setattr(OperatorClient, "_send_command", freeze_first)
    await run_command(replica, "revoke", "a")
    assert not await is_accepted(replica, credentials["revoke"])


@pytest.mark.parametrize("action", ["revoke", "enroll"])
async def test_restore_applies_only_a_revocation_that_reached_no_replica(
    replica, credentials, action
):
    await replica.stop()
    with pytest.raises(OperationError, match="no coordinator succeeded"):
        await run_command(replica, *COMMANDS[action])
    await restore_backup(replica)
    assert await is_accepted(replica, credentials[action]) == (action == "enroll")


async def test_full_disk_does_not_prevent_a_revocation(replica, credentials, monkeypatch, caplog):
    def fail_write(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(IntentLog, "record_intent", fail_write)
    await asyncio.to_thread(replica.operator.revoke_box, "a")
    assert not await is_accepted(replica, credentials["revoke"])
    assert "Cannot record the intent of `revoke a`" in caplog.text


async def test_status_asks_to_repeat_a_command_that_0_3_0_recorded(replica, credentials):
    await replica.send_request("POST", "/v1/admin/revoke/a")
    _, generation = await replica.send_request("GET", "/v1/admin/generation/a")
    (directory := replica.operator.config_file.with_name("generations")).mkdir(exist_ok=True)
    (directory / "a").write_bytes(generation)
    await restore_backup(replica)
    assert not await is_accepted(replica, credentials["revoke"])
    await asyncio.to_thread(replica.operator.list_boxes)  # refreshes the registry's cache
    assert "repeat `revoke` or `enroll`: a" in await list_warnings(replica)
    await run_command(replica, "revoke", "a")
    assert "repeat `revoke`" not in await list_warnings(replica)


@pytest.mark.parametrize("is_interrupted", [False, True])
async def test_restore_revives_nothing_that_another_directory_changed(
    replica, credentials, tmp_path_factory, is_interrupted
):
    directory, other = replica.layout.directory, tmp_path_factory.mktemp("other")
    shutil.copytree(directory / "operator", other / "operator")
    commands = [("small-steps", "off"), COMMANDS["viewer"], COMMANDS["revoke"]]
    for arguments in commands[:1] if is_interrupted else commands:
        await asyncio.to_thread(invoke_command, *arguments, "--data-dir", other)
    if is_interrupted:
        with IntentLog(other / "operator/config.toml").record_intent(Intent("box", "a", True)):
            pass
    await replica.stop_and_delete_data()
    arguments = ("restore", directory / "backup.zip", "--data-dir", directory)
    with pytest.raises(InputError, match="--records-from"):
        invoke_command(*arguments)
    with pytest.raises(InputError, match=r"has no operator/config\.toml"):
        invoke_command(*arguments, "--records-from", other / "operator")
    foreign = tmp_path_factory.mktemp("foreign")
    shutil.copytree(other / "operator", foreign / "operator")
    credential = issue_credential(b"another fleet's secret", Identity("operator", "operator"))
    (foreign / "operator/credential").write_text(credential)
    with pytest.raises(InputError, match="belongs to another fleet"):
        invoke_command(*arguments, "--records-from", foreign)
    await asyncio.to_thread(invoke_command, *arguments, "--records-from", other)
    replica.config = read_toml(replica.layout.get_config_file("coordinator-0"), CoordinatorConfig)
    await replica.start()
    assert not await is_accepted(replica, credentials["revoke"])
    assert await is_accepted(replica, credentials["viewer"]) == is_interrupted
    assert not (await run_command(replica, "small-steps"))["shares_small_steps"]
