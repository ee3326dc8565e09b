"""`join-token`, `join` and `enroll`, against a replica in this process."""

import asyncio
import json
import shutil

import pytest
from msgspec.structs import replace

from mirabel.box.config import BoxConfig
from mirabel.cluster import joining, rotation
from mirabel.cluster.backups import import_records, write_backup
from mirabel.cluster.layout import FleetLayout
from mirabel.common import files
from mirabel.common.errors import InputError, OperationError
from mirabel.common.toml_files import read_toml
from mirabel.coordinator.fleet import joins
from mirabel.security.certificates import create_authority
from mirabel.security.credentials import read_credential, read_secret
from mirabel.security.join_tokens import JoinToken, encode_join_token, hash_key, read_join_token
from mirabel.security.tls import create_client_context
from mirabel.wire.client import CoordinatorClient, RefusedError, create_session
from tests.support.commands import invoke_command
from tests.support.coordinators import restore_replica, run_embedded_replica


class Fleet:
    def __init__(self, replica, directory):
        self.replica, self.directory = replica, directory
        self.token_file = directory / "token"

    async def run_command(self, *arguments):
        options = ("--data-dir", self.replica.layout.directory, "--json")
        return json.loads(await asyncio.to_thread(invoke_command, *arguments, *options))

    async def create_token(self, *options):
        return (await self.run_command("join-token", "-o", self.token_file, *options))["id"]

    async def renew_token(self, token_id, use_count=1):
        limits = ("--uses", use_count, "--expires-in", "1d")
        await self.run_command("join-token", "--renew", token_id, *limits)

    async def read_token(self, token_id):
        tokens = await self.run_command("join-token", "--list")
        return next(item for item in tokens if item["id"] == token_id)

    async def join_box(self, box_id, directory_name=None, url=None, timeout_s=None):
        arguments = (self.token_file, box_id, self.directory / (directory_name or box_id))
        url = url or self.replica.urls[0]
        return await asyncio.to_thread(joining.join_fleet, url, *arguments, timeout_s=timeout_s)

    async def read_version(self, directory_name):
        """Use nothing but the box's own files."""
        config = read_toml(self.directory / directory_name / "config.toml", BoxConfig)
        async with create_session(create_client_context(config.ca_file)) as session:
            credential = read_credential(config.credential_file)
            client = CoordinatorClient(session, config.coordinator_urls, credential)
            return (await client.read_current_model()).version

    async def restart_replica(self):
        await self.replica.stop()
        self.replica.ssl_context = create_client_context(self.replica.layout.ca_file)
        await self.replica.session.close()
        self.replica.session = create_session(self.replica.ssl_context)
        await self.replica.start()


@pytest.fixture
async def fleet(tmp_path):
    (tmp_path / "fleet").mkdir()
    async with run_embedded_replica(tmp_path / "fleet", tls=True, shares_small_steps=False) as item:
        yield Fleet(item, tmp_path)


async def test_token_is_limited_revocable_and_stored_as_a_hash(fleet):
    token_id = await fleet.create_token("--uses", 2, "--tag", "depot=north")
    secret = read_join_token(fleet.token_file).secret
    assert fleet.token_file.stat().st_mode & 0o077 == 0
    for box_id in ("a", "a", "b"):
        await fleet.join_box(box_id)
        assert await fleet.read_version(box_id) == 1
    with pytest.raises(OperationError, match="is exhausted"):
        await fleet.join_box("c")
    summary = await fleet.read_token(token_id)
    assert (summary["state"], summary["box_ids"]) == ("exhausted", ["a", "b"])
    assert len(await fleet.run_command("boxes", "--tag", "depot=north")) == 2

    await fleet.run_command("join-token", "--renew", token_id, "--uses", 1, "--expires-in", "1s")
    await asyncio.sleep(1)
    with pytest.raises(OperationError, match="is expired"):
        await fleet.join_box("c")
    with pytest.raises(InputError, match="needs --uses and --expires-in"):
        await fleet.run_command("join-token", "--renew", token_id, "--expires-in", "30d")
    await fleet.renew_token(token_id, 5)
    await fleet.join_box("c")
    assert (await fleet.run_command("join-token", "--revoke", token_id))["remaining_uses"] == 4
    with pytest.raises(OperationError, match="is revoked"):
        await fleet.join_box("d")
    with pytest.raises(OperationError, match="is revoked"):
        await fleet.renew_token(token_id)
    fleet.token_file.unlink()
    assert (await fleet.join_box("a")).changed_files == []
    paths = [path for path in fleet.directory.rglob("*") if path.is_file()]
    assert not [path for path in paths if secret.encode() in path.read_bytes()]


async def test_join_takes_over_no_id(fleet):
    token_id = await fleet.create_token("--uses", 9)
    await fleet.run_command("enroll", "enrolled", "revoked")
    for box_id in ("joined", "joined-revoked", "joined-replaced"):
        await fleet.join_box(box_id)
    for box_id in ("revoked", "joined-revoked"):
        await fleet.run_command("revoke", box_id)
    await fleet.run_command("enroll", "joined-replaced")
    for box_id in ("enrolled", "revoked", "joined", "joined-revoked"):
        with pytest.raises(OperationError, match="already enrolled or revoked"):
            await fleet.join_box(box_id, "other")
    for box_id in ("joined-revoked", "joined-replaced"):
        with pytest.raises(OperationError, match="no valid join"):
            await fleet.join_box(box_id)
    with pytest.raises(InputError, match="not from a join of clone"):
        await fleet.join_box("clone", "joined")
    assert await fleet.read_version("joined") == 1

    # The boxes of `init` have no record on the replicas, and release 0.4.0 did not count them.
    for count, message in ((2, "was enrolled when"), (None, "may have been enrolled")):
        fleet.replica.config = replace(fleet.replica.config, initial_box_count=count)
        await fleet.restart_replica()
        with pytest.raises(OperationError, match=message):
            await fleet.join_box("box-0001")
        if count:
            await fleet.join_box("box-0002")
    assert (await fleet.read_token(token_id))["remaining_uses"] == 5


async def test_wrong_token_or_fleet_admits_nothing(fleet):
    token_id = await fleet.create_token()
    token = read_join_token(fleet.token_file)
    other_ca_pem = create_authority("test").certificate_pem.decode()
    for text, error_type, message in (
        (JoinToken(token.ca_pem, token.template, token.id), OperationError, "no join token"),
        (JoinToken(other_ca_pem, token.template, token.id, token.secret), OperationError, "sent"),
        (encode_join_token(token)[:-8], InputError, "the whole token"),
    ):
        fleet.token_file.write_text(text if isinstance(text, str) else encode_join_token(text))
        with pytest.raises(error_type, match=message):
            await fleet.join_box("a")
    text = encode_join_token(token)
    fleet.token_file.write_text(f"\ufeff{text[:80]}\r\n{text[80:]}\r\n")
    with pytest.raises(InputError, match="expected https"):
        await fleet.join_box("a", url=fleet.replica.urls[0].replace("https", "http"))
    await fleet.run_command("small-steps", "on")
    with pytest.raises(OperationError, match="--accept-small-steps"):
        await fleet.join_box("a")
    with pytest.raises(OperationError, match="no token was created"):
        await fleet.create_token()
    await fleet.run_command("small-steps", "off")
    await fleet.join_box("a")
    assert (await fleet.read_token(token_id))["box_ids"] == ["a"]


@pytest.mark.parametrize("write_count", range(6))
async def test_join_that_lost_power_is_repeated_by_that_box_alone(fleet, monkeypatch, write_count):
    """After the first write the reply arrives, so a loss of the second is also a lost reply."""
    open_replacement, remaining_counts = files.open_replacement, [write_count]

    def open_until_power_loss(path, **options):
        if path.parent.name == "a":
            if not remaining_counts[0]:
                raise OSError("power loss")
            remaining_counts[0] -= 1
        return open_replacement(path, **options)

    token_id = await fleet.create_token()
    with monkeypatch.context() as patch:
        patch.setattr(files, "open_replacement", open_until_power_loss)
        with pytest.raises(OSError, match="power loss"):
            await fleet.join_box("a")
    if write_count:
        await fleet.renew_token(token_id)
        with pytest.raises(OperationError, match="already enrolled"):
            await fleet.join_box("a", "other")
        await fleet.run_command("join-token", "--revoke", token_id)
    await fleet.join_box("a")
    assert await fleet.read_version("a") == 1


async def test_boot_without_coverage_fails_only_before_the_first_join(fleet):
    await fleet.create_token()
    await fleet.join_box("a")
    await fleet.replica.stop()
    assert "unavailable" in (await fleet.join_box("a", timeout_s=0)).unavailable_reason
    with pytest.raises(OperationError, match="unavailable"):
        await fleet.join_box("b", timeout_s=0)


async def test_repeated_join_that_reaches_no_server_fails_so_that_its_unit_retries(fleet):
    await fleet.create_token()
    await fleet.join_box("a")
    await fleet.replica.stop()
    options = ("--token-file", fleet.token_file, "--id", "a", "--timeout", 0)
    with pytest.raises(OperationError, match="nothing was refreshed"):
        invoke_command(
            "join", fleet.replica.urls[0], *options, "--output-dir", fleet.directory / "a"
        )


async def test_token_commands_work_in_a_directory_that_cannot_be_written(fleet):
    for name in ("join-tokens", "revoked-join-tokens"):
        fleet.replica.layout.operator_config_file.with_name(name).touch()
    token_id = await fleet.create_token()
    assert (await fleet.run_command("join-token", "--revoke", token_id))["state"] == "revoked"


async def test_joins_survive_a_restore_and_no_token_is_revived(fleet):
    token_id = await fleet.create_token("--uses", 3, "--tag", "depot=north")
    await fleet.join_box("before")
    backup_file = fleet.directory / "backup.zip"
    await asyncio.to_thread(write_backup, fleet.replica.operator, backup_file)
    for box_id in ("after", "revoked"):
        await fleet.join_box(box_id)
    await fleet.run_command("revoke", "revoked")
    version = await restore_replica(fleet.replica, backup_file)

    assert await fleet.read_version("before") == version
    with pytest.raises(OperationError, match="is suspended"):
        await fleet.join_box("new")
    with pytest.raises(OperationError, match="no valid join"):
        await fleet.join_box("revoked")
    for box_id in ("before", "after"):
        assert "credential" not in {x.name for x in (await fleet.join_box(box_id)).changed_files}
        assert await fleet.read_version(box_id) == version
    await fleet.renew_token(token_id)
    await fleet.join_box("new")
    assert len(await fleet.run_command("boxes", "--tag", "depot=north")) == 4


async def test_restore_keeps_the_later_commands_on_tokens(fleet):
    revoked_id = await fleet.create_token()
    backup_file = fleet.directory / "backup.zip"
    await asyncio.to_thread(write_backup, fleet.replica.operator, backup_file)
    await fleet.run_command("join-token", "--revoke", revoked_id)
    later_id = await fleet.create_token("--tag", "depot=north")
    # Another copy of the fleet's directory ran those commands.
    layout, other = fleet.replica.layout, FleetLayout(fleet.directory / "other")
    shutil.copytree(layout.operator_config_file.parent, other.operator_config_file.parent)
    for path in layout.operator_config_file.parent.glob("*join-tokens"):
        shutil.rmtree(path)
    import_records(layout, other, backup_file)
    await restore_replica(fleet.replica, backup_file)

    with pytest.raises(OperationError, match="is revoked"):
        await fleet.renew_token(revoked_id)
    with pytest.raises(OperationError, match="is suspended"):
        await fleet.join_box("new")
    await fleet.renew_token(later_id)
    await fleet.join_box("new")
    assert len(await fleet.run_command("boxes", "--tag", "depot=north")) == 1


async def test_repeated_join_follows_both_rotations(fleet):
    await fleet.create_token("--uses", 2)
    for box_id in ("a", "parked"):
        await fleet.join_box(box_id)
    layout, ca_file = fleet.replica.layout, fleet.directory / "a" / "ca.pem"
    for step in ("add", "promote", "retire"):
        rotation.rotate_secret(layout, step)
    await fleet.restart_replica()
    with pytest.raises(RefusedError, match="not signed"):
        await fleet.read_version("parked")
    await fleet.join_box("parked")
    assert await fleet.read_version("parked") == 1

    other_pem = create_authority("balancer").certificate_pem
    ca_file.write_bytes(ca_file.read_bytes() + other_pem)
    for step in ("add", "promote", "retire"):
        rotation.rotate_authority(layout, step)
        await fleet.restart_replica()
        await fleet.join_box("a")
        assert ca_file.read_bytes() == layout.ca_file.read_bytes() + other_pem
        assert await fleet.read_version("a") == 1


async def test_enroll_takes_many_ids(fleet):
    (ids_file := fleet.directory / "ids.txt").write_text("\ufeffb\r\n\r\nc \r\na\r\n")
    options = ("--ids-file", ids_file, "--output-dir", fleet.directory)
    with pytest.raises(InputError, match="x/y"):
        await fleet.run_command("enroll", "a", "x/y", *options)
    assert await fleet.run_command("boxes") == []
    results = await fleet.run_command("enroll", "a", *options)
    assert [item["box_id"] for item in results] == ["a", "b", "c"]
    assert [await fleet.read_version(box_id) for box_id in "abc"] == [1, 1, 1]
    shutil.copy(fleet.directory / "a" / "config.toml", fleet.directory / "b")
    with pytest.raises(OperationError, match=r"of 3 ids; b: .* expected 'b'"):
        await fleet.run_command("enroll", *options)


async def join_after_backup_and_restore(fleet, box_id, revokes_token=False):
    """Return the token's id."""
    token_id, backup_file = await fleet.create_token("--uses", 3), fleet.directory / "backup.zip"
    await asyncio.to_thread(write_backup, fleet.replica.operator, backup_file)
    await fleet.join_box(box_id)
    if revokes_token:
        await fleet.run_command("join-token", "--revoke", token_id)
    await restore_replica(fleet.replica, backup_file)
    return token_id


async def test_token_that_is_revoked_after_a_restore_readmits_no_unlisted_box(fleet):
    token_id = await join_after_backup_and_restore(fleet, "thief")
    assert (await fleet.run_command("join-token", "--revoke", token_id))["box_ids"] == []
    with pytest.raises(OperationError, match="was revoked after a restore"):
        await fleet.join_box("thief")


async def test_box_that_its_tokens_revocation_listed_returns_after_a_restore(fleet):
    await join_after_backup_and_restore(fleet, "a", revokes_token=True)
    await fleet.join_box("a")
    assert await fleet.read_version("a") > 1


@pytest.mark.parametrize("restores_again", [False, True])
async def test_revocation_that_is_repeated_after_a_restore_readmits_no_unlisted_box(
    fleet, restores_again
):
    token_id = await join_after_backup_and_restore(fleet, "thief", revokes_token=True)
    backup_file = fleet.directory / "later.zip"
    await asyncio.to_thread(write_backup, fleet.replica.operator, backup_file)
    assert (await fleet.run_command("join-token", "--revoke", token_id))["box_ids"] == []
    if restores_again:
        await restore_replica(fleet.replica, backup_file, 2_000_000_000)
    with pytest.raises(OperationError, match="was revoked after a restore"):
        await fleet.join_box("thief")


def erase_revocation_versions(layout):
    """Leave the records as release 0.5.0 or an interrupted command does."""
    directory = layout.operator_config_file.with_name("join-token-revocation-versions")
    shutil.rmtree(directory, ignore_errors=True)


@pytest.mark.parametrize("has_version", [True, False])
async def test_box_that_its_tokens_revocation_listed_returns_after_two_restores(fleet, has_version):
    token_id, backup_file = await fleet.create_token(), fleet.directory / "backup.zip"
    await asyncio.to_thread(write_backup, fleet.replica.operator, backup_file)
    await fleet.join_box("a")
    await fleet.run_command("join-token", "--revoke", token_id)
    if not has_version:
        erase_revocation_versions(fleet.replica.layout)
    for first_version in (1000, 2000):
        await restore_replica(fleet.replica, backup_file, first_version)
    await fleet.join_box("a")
    assert await fleet.read_version("a") == 2000


@pytest.mark.parametrize("has_version", [True, False])
@pytest.mark.parametrize("is_revoked_in_copy", [True, False])
async def test_restore_in_an_older_copy_readmits_no_unlisted_box(
    fleet, has_version, is_revoked_in_copy
):
    layout, backup_file = fleet.replica.layout, fleet.directory / "backup.zip"
    [config_file] = layout.list_config_files("coordinator")
    older_config = config_file.read_bytes()
    token_id = await join_after_backup_and_restore(fleet, "thief")
    await fleet.run_command("join-token", "--revoke", token_id)
    if not has_version:
        erase_revocation_versions(layout)
    other = FleetLayout(fleet.directory / "other")
    for name in ("operator", "nodes"):
        shutil.copytree(layout.directory / name, other.directory / name)
    config_file.write_bytes(older_config)
    for path in (layout if not is_revoked_in_copy else other).directory.glob("operator/*revo*"):
        shutil.rmtree(path)
    import_records(layout, other, backup_file)
    await restore_replica(fleet.replica, backup_file, 2_000_000_000)
    with pytest.raises(OperationError, match="was revoked after a restore"):
        await fleet.join_box("thief")


async def test_earlier_join_takes_its_id_back_after_a_restore(fleet):
    await fleet.renew_token(await join_after_backup_and_restore(fleet, "a"), 3)
    await fleet.join_box("a", "other")
    await fleet.join_box("a")
    assert await fleet.read_version("a") > 1
    with pytest.raises(RefusedError, match="revoked or replaced"):
        await fleet.read_version("other")
    with pytest.raises(OperationError, match="already enrolled"):
        await fleet.join_box("a", "other")


async def test_parked_box_joins_anew_after_a_restore_and_a_rotation(fleet):
    await fleet.renew_token(await join_after_backup_and_restore(fleet, "a"))
    for step in ("add", "promote", "retire"):
        rotation.rotate_secret(fleet.replica.layout, step)
    await fleet.restart_replica()
    await fleet.join_box("a")
    assert await fleet.read_version("a") > 1


@pytest.mark.parametrize("is_enrolled", [False, True])
async def test_certificate_that_the_secret_signed_yields_no_unrecorded_credential(
    fleet, is_enrolled
):
    """A thief of the old secret could otherwise exchange it for a credential of the new one."""
    operator, key, generation = fleet.replica.operator, "0" * 64, 0
    if is_enrolled:
        await asyncio.to_thread(operator.enroll_box, "a")
        generation = (await asyncio.to_thread(operator.read_box_snapshot, "a")).generation
    record = {"token_id": "none", "key_hash": hash_key(key), "generation": generation}
    claims = json.dumps({"box_id": "a", "record": record, "tags": {}, "restored_version": 0})
    signature = joins._compute_signature(read_secret(fleet.replica.config.secret_file), claims)
    body = {"box_id": "a", "certificate": f"{signature}.{claims}"}
    headers = {"Authorization": f"Join {key}"}
    assert (await fleet.replica.send_request("POST", "/v1/join", json=body, headers=headers))[
        0
    ] == 401


async def test_token_ends_when_a_later_authority_signs(fleet):
    older_id = await fleet.create_token()
    older = read_join_token(fleet.token_file)
    rotation.rotate_authority(fleet.replica.layout, "add")
    await fleet.create_token()  # before that step is deployed
    rotation.rotate_authority(fleet.replica.layout, "promote")
    await fleet.restart_replica()
    await fleet.join_box("a")
    ca_pem = fleet.replica.layout.ca_file.read_text()
    token = JoinToken(ca_pem, older.template, older.id, older.secret)
    fleet.token_file.write_text(encode_join_token(token))
    for command in (fleet.join_box("b"), fleet.renew_token(older_id)):
        with pytest.raises(OperationError, match="is revoked"):
            await command


async def test_token_of_0_5_0_ends_when_a_later_authority_signs(fleet, monkeypatch):
    layout = fleet.replica.layout

    async def rotate_authority(*steps):
        for step in steps:
            rotation.rotate_authority(layout, step)
        await fleet.restart_replica()

    with monkeypatch.context() as patch:  # as that release creates an authority and a token
        patch.setattr("mirabel.security.certificates.ATTESTING_UNIT", None)
        patch.setattr(rotation, "ROTATED_UNIT", None)
        patch.setattr("mirabel.cluster.join_tokens.list_key_ids", lambda _: ())
        patch.setattr(joins, "read_authority_ids", lambda _: ())
        await rotate_authority("add", "promote", "retire")
        token_id = await fleet.create_token()
    for step, state in (("add", "valid"), ("promote", "revoked"), ("retire", "revoked")):
        await rotate_authority(step)
        assert (await fleet.read_token(token_id))["state"] == state
    older = read_join_token(fleet.token_file)
    token = JoinToken(layout.ca_file.read_text(), older.template, older.id, older.secret)
    fleet.token_file.write_text(encode_join_token(token))
    for command in (fleet.join_box("a"), fleet.renew_token(token_id)):
        with pytest.raises(OperationError, match="is revoked"):
            await command


async def test_restore_does_not_end_a_token_of_a_directory_without_the_authority(
    fleet, monkeypatch
):
    backup_file = fleet.directory / "backup.zip"
    await asyncio.to_thread(write_backup, fleet.replica.operator, backup_file)
    monkeypatch.setattr("mirabel.cluster.join_tokens.list_key_ids", lambda _: ())
    token_id = await fleet.create_token()
    await restore_replica(fleet.replica, backup_file)
    assert (await fleet.read_token(token_id))["state"] == "suspended"


async def test_renewal_accepts_small_steps_for_an_existing_token(fleet):
    token_id = await fleet.create_token()
    await fleet.run_command("small-steps", "on")
    assert (await fleet.read_token(token_id))["state"] == "suspended"
    limits = ("--uses", 1, "--expires-in", "1d", "--accept-small-steps")
    await fleet.run_command("join-token", "--renew", token_id, *limits)
    await fleet.join_box("a")
    assert await fleet.read_version("a") == 1


async def test_deeply_nested_join_is_a_bad_request(fleet):
    options = {"data": b'{"x":' + b"[" * 8000, "headers": {"Authorization": f"Join {'0' * 64}"}}
    assert (await fleet.replica.send_request("POST", "/v1/join", **options))[0] == 400


@pytest.mark.parametrize("keeps_attestation", [False, True])
async def test_gateway_cannot_replace_a_boxs_authorities(fleet, monkeypatch, keeps_attestation):
    def send_and_alter(*arguments):
        reply = send_request(*arguments)
        attestation = reply.attestation * keeps_attestation
        ca_pem = create_authority("thief").certificate_pem.decode()
        return replace(reply, ca_pem=ca_pem, attestation=attestation)

    send_request = joining._send_request
    await fleet.create_token()
    await fleet.join_box("a")
    monkeypatch.setattr(joining, "_send_request", send_and_alter)
    with pytest.raises(OperationError, match="no replica has signed"):
        await fleet.join_box("a")
    assert (fleet.directory / "a/ca.pem").read_bytes() == fleet.replica.layout.ca_file.read_bytes()
