"""What the old secret and an old token can still do during a rotation."""

import asyncio

import pytest

from mirabel.cluster import rotation
from mirabel.cluster.backups import write_backup
from mirabel.cluster.operator_client import OperatorClient
from mirabel.coordinator.fleet import joins
from mirabel.security.credentials import (
    Identity,
    issue_credential,
    read_credential,
    read_secret,
    verify_credential,
)
from tests.security.test_joins import fleet  # noqa: F401
from tests.security.test_rotation_order import deploy_files, replica, run_command  # noqa: F401
from tests.support.coordinators import restore_replica

# ruff: noqa: F811


async def send_forged_requests(replica, secret):
    """Return the statuses that a thief gets, who also knows the operator's generation."""
    credential = read_credential(
        OperatorClient(replica.layout.operator_config_file).config.credential_file
    )
    operator = verify_credential(read_secret(replica.config.secret_file), credential)
    requests = [
        (operator, "POST", "/v1/admin/enroll/box"),
        (Identity("replica", "coordinator-0"), "GET", "/v1/replica/operator-credential"),
        (Identity("replica", "coordinator-0"), "POST", "/v1/membership/check-empty"),
        (Identity("box", "parked"), "GET", "/v1/model"),
    ]
    statuses = []
    for identity, method, path in requests:
        headers = {"Authorization": f"Bearer {issue_credential(secret, identity)}"}
        statuses.append((await replica.send_request(method, path, headers=headers))[0])
    return statuses


async def promote_secret(replica):
    """Return the old secret."""
    old_secret = read_secret(replica.config.secret_file)
    for step in ("add", "promote"):
        rotation.rotate_secret(replica.layout, step)
        await deploy_files(replica)
    return old_secret


async def test_old_secret_runs_no_command_once_the_operator_has_the_new_one(replica):
    old_secret = await promote_secret(replica)
    assert 401 not in await send_forged_requests(replica, old_secret)
    await run_command(replica, "rotate", "operator")
    for _ in range(2):
        assert await send_forged_requests(replica, old_secret) == [401, 401, 401, 200]
        assert 401 not in await send_forged_requests(
            replica, read_secret(replica.config.secret_file)
        )
        await deploy_files(replica)


async def test_secret_forges_no_operator_that_outlasts_rotate_operator(replica):
    credential = issue_credential(
        read_secret(replica.config.secret_file), Identity("operator", "x")
    )
    headers = {"Authorization": f"Bearer {credential}"}
    assert (await replica.send_request("POST", "/v1/admin/enroll/box", headers=headers))[0] == 401


async def test_old_key_is_kept_while_a_replica_signs_with_it(replica, caplog):
    old_secret = read_secret(replica.config.secret_file)
    rotation.rotate_secret(replica.layout, "add")
    await deploy_files(replica)
    rotation.rotate_secret(replica.layout, "promote")
    await asyncio.to_thread(rotation.rotate_operator_credential, replica.layout)
    assert "Repeat `rotate operator`" in caplog.text
    await deploy_files(replica)
    assert 401 not in await send_forged_requests(replica, old_secret)


@pytest.mark.parametrize("is_operator_rotated", [False, True])
async def test_restore_neither_revives_the_old_key_nor_locks_the_operator_out(
    replica, tmp_path, is_operator_rotated
):
    await asyncio.to_thread(write_backup, replica.operator, backup_file := tmp_path / "backup")
    old_secret = await promote_secret(replica)
    if is_operator_rotated:
        await run_command(replica, "rotate", "operator")
    await restore_replica(replica, backup_file)
    assert (await send_forged_requests(replica, old_secret))[:3].count(
        401
    ) == 3 * is_operator_rotated
    await run_command(replica, "resume")


async def test_token_ends_with_a_rotation_that_0_5_0_began(fleet, monkeypatch):
    layout = fleet.replica.layout
    with monkeypatch.context() as patch:  # as that release creates an authority and a token
        patch.setattr("mirabel.cluster.join_tokens.list_key_ids", lambda _: ())
        patch.setattr(joins, "read_authority_ids", lambda _: ())
        patch.setattr("mirabel.security.certificates.ATTESTING_UNIT", None)
        await fleet.restart_replica()
        token_id = await fleet.create_token()
        rotation.rotate_authority(layout, "add")
    for step in ("promote", "retire"):
        rotation.rotate_authority(layout, step)
    rotation.renew_certificates(layout)
    await fleet.restart_replica()
    assert (await fleet.read_token(token_id))["state"] == "revoked"
    assert (await fleet.read_token(await fleet.create_token()))["state"] == "valid"
