"""The steps of a rotation lock nobody out, in the runbook's order or in another."""

import asyncio

import pytest

from mirabel.cluster import rotation
from mirabel.cluster.operator_client import OperatorClient
from mirabel.common.errors import InputError
from mirabel.scheduling.demand import DemandReport
from mirabel.security.attestations import AttestationError, AttestationSigner, AttestationVerifier
from mirabel.security.credentials import read_credential, read_secret, verify_credential
from mirabel.wire.boxes import Report
from tests.support.commands import invoke_command
from tests.support.coordinators import run_embedded_replica
from tests.support.waiting import wait_until_async


@pytest.fixture
async def replica(tmp_path):
    async with run_embedded_replica(tmp_path, tls=True, shares_small_steps=False) as replica:
        yield replica


async def run_command(replica, *arguments):
    directory = replica.layout.directory
    return await asyncio.to_thread(invoke_command, *arguments, "--data-dir", directory)


async def deploy_files(replica):
    await replica.stop()
    await replica.start()


async def test_credentials_from_before_promote_is_deployed_outlast_retire(replica):
    await run_command(replica, "rotate", "secret", "--step", "add")
    await deploy_files(replica)
    await run_command(replica, "rotate", "secret", "--step", "promote")
    await run_command(replica, "rotate", "operator")
    client = OperatorClient(replica.layout.operator_config_file)
    credentials = (
        read_credential(client.config.credential_file),
        await asyncio.to_thread(client.issue_viewer_credential),
        (await asyncio.to_thread(client.enroll_box, "a")).credential,
    )
    new_key = read_secret(replica.config.secret_file).split()[0]
    roles = [verify_credential(new_key, item).role for item in credentials]
    assert roles == ["operator", "viewer", "box"]


@pytest.mark.parametrize("target", ["secret", "authority"])
async def test_step_is_refused_until_the_previous_one_is_deployed(replica, target):
    await run_command(replica, "rotate", target, "--step", "add")
    with pytest.raises(InputError, match="'add', deploy its files"):
        await run_command(replica, "rotate", target, "--step", "promote")
    await deploy_files(replica)
    await run_command(replica, "rotate", target, "--step", "promote")
    with pytest.raises(InputError, match="'promote', deploy its files"):
        await run_command(replica, "rotate", target, "--step", "retire")


async def test_retire_is_refused_while_a_credential_needs_the_old_key(replica):
    async def has_reported():
        boxes = await asyncio.to_thread(replica.operator.list_boxes)
        return boxes[0].state != "never_reported"

    await run_command(replica, "enroll", "a")
    for step in ("add", "promote"):
        rotation.rotate_secret(replica.layout, step)
    await deploy_files(replica)
    client = replica.create_client("a")
    client.credential = read_credential(replica.layout.directory / "enrolled/a/credential")
    await client.send_report(Report("a", DemandReport(1, 1, 1.0, *[(0, 0)] * 5), 1, 0.0, 0.0))
    await wait_until_async(has_reported)
    for message, remedy in (("the operator", ("rotate", "operator")), ("as a;", ("enroll", "a"))):
        with pytest.raises(InputError, match=message):
            await run_command(replica, "rotate", "secret", "--step", "retire")
        await run_command(replica, *remedy)
    await run_command(replica, "rotate", "secret", "--step", "retire")
    assert len(read_secret(replica.config.secret_file).split()) == 1


async def test_revoked_gateway_gets_no_new_key(replica):
    for host in ("g0.example.net", "g1.example.net"):
        await run_command(replica, "add-gateway", host)
    await run_command(replica, "revoke", "gateway-0")
    paths = rotation.renew_certificates(replica.layout)
    assert {path.parent.name for path in paths} == {"coordinator-0", "gateway-1"}


@pytest.mark.parametrize(
    ("directory_name", "node_id", "can_sign"),
    [("gateway-0", "depot-north", False), ("coordinator-0", "gateway-hub", True)],
)
async def test_renewed_certificate_signs_by_the_nodes_role_and_not_its_id(
    replica, directory_name, node_id, can_sign
):
    await run_command(replica, "add-gateway", "g0.example.net")
    config_file = replica.layout.get_config_file(directory_name)
    config_file.write_text(config_file.read_text().replace(f'"{directory_name}"', f'"{node_id}"'))
    paths = rotation.renew_certificates(replica.layout)
    key_file, certificate_file = (path for path in paths if path.parent == config_file.parent)
    attestation = AttestationSigner.load(certificate_file, key_file).sign_claims("models", b"x")
    verifier = AttestationVerifier.load(replica.layout.ca_file.read_bytes())
    if can_sign:
        assert verifier.read_claims("models", attestation) == b"x"
    else:
        with pytest.raises(AttestationError):
            verifier.read_claims("models", attestation)


async def test_authority_is_not_rotated_beside_a_node_that_signs_no_models(replica, monkeypatch):
    monkeypatch.setattr("mirabel.coordinator.node.__version__", "0.4.0")
    with pytest.raises(InputError, match=r"upgrade these nodes .*: coordinator-0"):
        await run_command(replica, "rotate", "authority", "--step", "add")
