"""Who may do what on three real coordinators with TLS."""

import http.client
import json
import ssl
from urllib.parse import urlsplit

import pytest
from msgspec.structs import replace

from mirabel.cluster.ports import PortReservation
from mirabel.common.files import compute_digest
from mirabel.common.toml_files import read_toml
from mirabel.coordinator.config import CoordinatorConfig, EtcdSettings
from mirabel.coordinator.main import _create_application
from mirabel.coordinator.node import Node
from mirabel.learning.exchange.updates import create_random_update
from mirabel.learning.model.model import load_model
from mirabel.security.certificates import create_authority
from mirabel.security.credentials import Identity, generate_secret, issue_credential
from mirabel.security.tls import create_client_context
from mirabel.wire.boxes import BASE_VERSION_HEADER, DEFERRED_RECEIPT_HEADER, DIGEST_HEADER
from tests.support.clusters import SMALL_SPEC, run_cluster

pytestmark = pytest.mark.cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    options = {"coordinator_count": 3, "box_count": 0, "tls": True, "round_period_s": 600.0}
    with run_cluster(tmp_path_factory.mktemp("fleet"), **options) as cluster:
        yield cluster


@pytest.fixture
def operator(cluster):
    return cluster.create_operator_client()


def send_request(cluster, index, method, path, credential, body=b"", headers=None):
    url = urlsplit(cluster.read_nodes().coordinators[index].url)
    context = create_client_context(cluster.layout.ca_file)
    connection = http.client.HTTPSConnection(url.netloc, context=context, timeout=10)
    authorization = {"Authorization": f"Bearer {credential}"} if credential else {}
    try:
        connection.request(method, path, body, authorization | (headers or {}))
        response = connection.getresponse()
        return response.status, response.read()
    finally:
        connection.close()


def upload_update(cluster, index, box_id, credential):
    # The body is small enough to be sent before a refusal closes the connection.
    body = create_random_update(load_model(SMALL_SPEC), seed=1, bits=4)
    headers = {DIGEST_HEADER: compute_digest(body), BASE_VERSION_HEADER: "1"}
    headers[DEFERRED_RECEIPT_HEADER] = "1"
    path = f"/v1/rounds/1/updates/{box_id}"
    return send_request(cluster, index, "PUT", path, credential, body, headers)[0]


def test_box_uploads_only_as_itself(cluster, operator):
    credential = operator.enroll_box("sender").credential
    operator_credential = operator.config.credential_file.read_text().strip()
    for index in range(3):
        assert upload_update(cluster, index, "other-box", credential) == 403
        assert upload_update(cluster, index, "other-box", operator_credential) == 403
        assert (
            upload_update(cluster, index, "other-box", credential.replace("sender", "other-box"))
            == 401
        )
        _, body = send_request(
            cluster, index, "GET", "/v1/rounds/1/updates/other-box", operator_credential
        )
        assert json.loads(body)["state"] == "unknown"
    assert upload_update(cluster, 0, "sender", credential) == 202


def test_revocation_applies_to_the_next_upload_on_every_replica(cluster, operator):
    for index in range(3):
        box_id = f"revoked-{index}"
        credential = operator.enroll_box(box_id).credential
        assert send_request(cluster, index, "GET", "/v1/model", credential)[0] == 200
        operator.revoke_box(box_id)
        assert upload_update(cluster, index, box_id, credential) == 401
        new_credential = operator.enroll_box(box_id).credential
        assert upload_update(cluster, index, box_id, credential) == 401
        assert upload_update(cluster, index, box_id, new_credential) == 202


async def list_routes(cluster, tmp_path):
    """Return every route of a replica, so that a new one cannot escape the test below."""
    config = read_toml(cluster.layout.get_config_file("coordinator-0"), CoordinatorConfig)
    with PortReservation() as ports:
        etcd = EtcdSettings(ports.reserve_port(), ports.reserve_port())
        node = Node(replace(config, data_dir=tmp_path, etcd=etcd))
    routes = [
        (route.method, route.resource.canonical)
        for route in _create_application(node)[0].router.routes()
    ]
    await node.membership.stop()
    await node.port.transfers.close()
    return routes


async def test_no_route_changes_anything_without_the_right_credential(cluster, operator, tmp_path):
    box_credential = operator.enroll_box("outsider").credential
    forged_credential = issue_credential(generate_secret(), Identity("operator", "operator"))
    changes = [
        route for route in await list_routes(cluster, tmp_path) if route[0] not in ("GET", "HEAD")
    ]
    assert len(changes) >= 12
    for method, template in changes:
        action = "join" if "membership" in template else "freeze"
        action = "abort" if "rollout" in template else action
        path = template.format(
            action=action,
            version=1,
            round=1,
            box_id="other-box",
            role="box",
            name="other-box",
            value="on",
            command="revoke",
        )
        for credential in (None, forged_credential):
            assert send_request(cluster, 0, method, path, credential)[0] == 401, path
        if path == "/v1/join":  # it takes no credential, so a box's counts for nothing
            assert send_request(cluster, 0, method, path, box_credential)[0] == 401
        elif path != "/v1/reports" and "/updates/" not in path:
            assert send_request(cluster, 0, method, path, box_credential)[0] == 403, path
    for path in (
        "/v1/status",
        "/v1/manifests",
        "/v1/backup",
        "/v1/boxes/other-box",
        "/v1/join-tokens",
    ):
        assert send_request(cluster, 0, "GET", path, box_credential)[0] == 403, path
    for status in operator.get_statuses().values():
        assert (status.ready, status.fleet.frozen, status.fleet.model.version) == (True, False, 1)


def test_replica_speaks_only_tls_with_the_fleets_certificate(cluster, tmp_path):
    address = urlsplit(cluster.read_nodes().coordinators[0].url).netloc
    plaintext = http.client.HTTPConnection(address, timeout=10)
    with pytest.raises((ConnectionError, http.client.HTTPException)):
        plaintext.request("GET", "/v1/health")
        plaintext.getresponse()
    (tmp_path / "ca.pem").write_bytes(create_authority("test").certificate_pem)
    context = create_client_context(tmp_path / "ca.pem")
    with pytest.raises(ssl.SSLCertVerificationError):
        http.client.HTTPSConnection(address, context=context, timeout=10).connect()
