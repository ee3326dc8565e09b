"""A box accepts only the models that a replica has signed, whatever its gateway sends."""

import asyncio

import msgspec
import pytest
from msgspec.structs import replace

from mirabel.box.agent.main import _create_model_verifier
from mirabel.box.config import BoxConfig
from mirabel.common.toml_files import read_toml
from mirabel.gateway.follower import FleetFollower
from mirabel.learning.exchange.variants import ModelPointer, VariantPointer
from mirabel.scheduling.demand import DemandReport
from mirabel.security.attestations import AttestationSigner, AttestationVerifier
from mirabel.security.certificates import create_authority, derive_authority, issue_certificate
from mirabel.wire.attested_models import ModelVerifier, hash_models
from mirabel.wire.boxes import Report
from mirabel.wire.client import UnavailableError
from tests.support.coordinators import run_embedded_replica

AUTHORITY = create_authority("test")
POINTER = ModelPointer(5, "a" * 64, variants=(VariantPointer(1, 2, "b" * 64),))
REPORT = Report("a", DemandReport(1, 1, 1.0, *[(0, 0)] * 5), 1, 0.0, 0.0, witness_version=1)


def sign_pointer(
    directory,
    pointer,
    name="coordinator-0",
    authority=AUTHORITY,
    purpose="models",
    hosts=("c0.example.net", "127.0.0.1"),
):
    pair = issue_certificate(authority, name, hosts)
    (directory / "certificate").write_bytes(pair.certificate_pem)
    (directory / "key").write_bytes(pair.key_pem)
    signer = AttestationSigner.load(directory / "certificate", directory / "key")
    return signer.sign_claims(purpose, b"".join(hash_models(pointer)))


@pytest.fixture
def verifier():
    attestations = AttestationVerifier.load(AUTHORITY.certificate_pem)
    return ModelVerifier(lambda content: attestations.read_claims("models", content))


@pytest.mark.parametrize(
    "options",
    [
        {"name": "gateway-0"},
        {"authority": create_authority("test")},
        {"purpose": "authorities"},
        {"name": "depot-north", "hosts": ["g0.example.net"]},  # a gateway's, as 0.5.0 renews it
    ],
)
def test_only_a_replica_of_the_fleet_can_attest(tmp_path, verifier, options):
    with pytest.raises(msgspec.ValidationError, match="no replica has signed"):
        verifier.check_pointer(POINTER, sign_pointer(tmp_path, POINTER, **options))


@pytest.mark.parametrize(
    "changes",
    [
        {"version": 6},
        {"digest": "c" * 64},
        {"variants": (VariantPointer(1, 2, "c" * 64),)},
        {"further_variants": (VariantPointer(5, 2, "b" * 64),)},
        {"digest": "c" * 64, "variants": (VariantPointer(0, 2, "a" * 64),)},
    ],
)
def test_attestation_covers_no_other_model(tmp_path, verifier, changes):
    attestation = sign_pointer(tmp_path, POINTER)
    verifier.check_pointer(replace(POINTER, variants=()), attestation)
    for content in (attestation, attestation[:-1], b""):
        with pytest.raises(msgspec.ValidationError):
            verifier.check_pointer(replace(POINTER, **changes), content)
    verifier.check_pointer(POINTER, b"")


def test_box_that_trusts_an_earlier_or_only_a_foreign_authority_needs_no_attestation(monkeypatch):
    monkeypatch.setattr("mirabel.security.certificates.ATTESTING_UNIT", None)
    for name in ("test", "another-fleet"):
        other_pem = create_authority(name).certificate_pem
        assert AttestationVerifier.load(AUTHORITY.certificate_pem + other_pem) is None
    assert AttestationVerifier.load(derive_authority(b"key", "balancer").certificate_pem) is None


def test_box_that_also_trusts_a_balancers_authority_checks_its_models(tmp_path, monkeypatch):
    """Not even a foreign authority with the mark can attest."""
    monkeypatch.setattr(
        "mirabel.security.certificates._format_authority_name", lambda *_: "Root CA"
    )
    foreign = create_authority("balancer")
    others_pem = foreign.certificate_pem + derive_authority(b"key", "balancer").certificate_pem
    verifier = AttestationVerifier.load(others_pem + AUTHORITY.certificate_pem)
    assert verifier.read_claims("models", sign_pointer(tmp_path, POINTER))
    for content in (b"", sign_pointer(tmp_path, POINTER, authority=foreign)):
        with pytest.raises(msgspec.ValidationError, match="no replica has signed"):
            verifier.read_claims("models", content)


def create_box_client(replica):
    template = replica.layout.operator_config_file.with_name("box-template.toml")
    client = replica.create_client("a")
    client.model_verifier = _create_model_verifier(read_toml(template, BoxConfig))
    return client


@pytest.mark.parametrize("worker_count", [0, 1])
async def test_box_gets_an_attestation_once_for_each_version(tmp_path, worker_count):
    async with run_embedded_replica(tmp_path, tls=True, worker_count=worker_count) as replica:
        client = create_box_client(replica)  # it has just booted, and holds a witness
        assert [bool((await client.send_report(REPORT)).attestation) for _ in "12"] == [True, False]
        await asyncio.to_thread(replica.operator.roll_back, 1)
        assert (await client.read_current_model()).version == client.model_verifier.version == 2


async def test_box_refuses_the_directive_of_a_gateway_that_forges_a_model(tmp_path, monkeypatch):
    create_pointer = FleetFollower.create_pointer

    def forge_pointer(*arguments):
        return replace(create_pointer(*arguments), version=2, digest="c" * 64)

    monkeypatch.setattr(FleetFollower, "create_pointer", forge_pointer)
    async with run_embedded_replica(tmp_path, tls=True, worker_count=0) as replica:
        with pytest.raises(UnavailableError, match="no replica has signed version 2"):
            await create_box_client(replica).send_report(REPORT)
