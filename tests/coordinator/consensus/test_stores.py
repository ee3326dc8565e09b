"""Both metadata stores keep the same contract, and etcd's ports refuse strangers."""

import http.client
import signal
import ssl
import subprocess
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import pytest

from mirabel.common.errors import OperationError
from mirabel.coordinator.consensus.etcd_process import _find_executable
from mirabel.security.certificates import create_authority, derive_authority, issue_certificate
from mirabel.security.credentials import Identity, generate_secret, issue_credential, read_secret
from tests.support.replicas import create_replicas, start_replicas, wait_until_joined
from tests.support.waiting import wait_until

pytestmark = pytest.mark.cluster


@pytest.fixture(scope="module")
def etcd_replicas(tmp_path_factory):
    with create_replicas(tmp_path_factory.mktemp("etcd"), election_timeout_ms=500) as replicas:
        start_replicas(replicas)
        yield replicas


@pytest.fixture(scope="module")
def sqlite_replicas(tmp_path_factory):
    with create_replicas(tmp_path_factory.mktemp("sqlite"), 1) as replicas:
        replicas[0].config = msgspec.structs.replace(replicas[0].config, etcd=None)
        start_replicas(replicas)
        yield replicas


@pytest.fixture(params=["etcd_replicas", "sqlite_replicas"])
def replicas(request):
    return request.getfixturevalue(request.param)


def test_compare_and_swap_requires_the_current_revision(replicas):
    writer, reader, key = replicas[0], replicas[-1], uuid.uuid4().hex
    assert writer.call("write_value", key, 7, "absent keys have revision 0") is None
    first = writer.call("write_value", key, 0, "")
    assert reader.call("read_value", key) == ["", first]
    second = writer.call("write_value", key, first, "b")
    assert second > first
    assert writer.call("write_value", key, first, "stale") is None
    assert writer.call("write_value", key, 0, "stale") is None
    assert reader.call("read_value", key) == ["b", second]


def test_one_of_many_concurrent_writers_wins(replicas):
    def write_value(index):
        return replicas[index % len(replicas)].call("write_value", "contended", 0, str(index))

    with ThreadPoolExecutor(9) as executor:
        revisions = list(executor.map(write_value, range(9)))
    [winner] = [index for index, revision in enumerate(revisions) if revision]
    assert replicas[0].read_value("contended") == str(winner)


def test_prefix_read_filters_by_key_and_revision(replicas):
    keys = ["p_/a", "p_/é", "p_0", "px/a"]
    revisions = [replicas[0].call("write_value", key, 0, "x") for key in keys]
    assert replicas[-1].call("list_keys", "p_/") == keys[:2]
    assert replicas[-1].call("list_keys", "p_/", revisions[0]) == keys[1:2]
    assert set(replicas[-1].call("list_keys", "")) >= set(keys)


def wait_for_leader(candidates):
    """Return the candidate that all of `candidates` name as the leader."""

    def find_leader():
        ids = {item.call_until_available("elect_leader", item.config.id) for item in candidates}
        return next((item for item in candidates if {item.config.id} == ids), None)

    return wait_until(find_leader)


def test_leadership_leaves_a_replica_that_stops_calling(etcd_replicas):
    leader = wait_for_leader(etcd_replicas)
    assert wait_for_leader([item for item in etcd_replicas if item is not leader]) is not leader


def test_leadership_leaves_a_paused_replica(etcd_replicas):
    leader = wait_for_leader(etcd_replicas)
    leader.send_signal(signal.SIGSTOP)
    try:
        successor = wait_for_leader([item for item in etcd_replicas if item is not leader])
        successor.write_value("written during the pause")
    finally:
        leader.send_signal(signal.SIGCONT)
    assert leader.read_value() == "written during the pause"


def test_killed_member_is_started_again(etcd_replicas):
    replica = etcd_replicas[0]
    [member] = replica.list_members()
    member.kill()
    wait_until(lambda: replica.list_members() not in ([], [member]))
    wait_until_joined(etcd_replicas)
    replica.write_value("after the restart")
    assert etcd_replicas[1].read_value() == "after the restart"


def send_request(connection, method, path, credential=None):
    try:
        headers = {"Authorization": f"Bearer {credential}"} if credential else {}
        connection.request(method, path, b"{}", headers)
        return connection.getresponse().status
    except (OSError, http.client.HTTPException):
        return None
    finally:
        connection.close()


@pytest.mark.parametrize("port_name", ["client_port", "peer_port"])
def test_etcd_ports_require_a_certificate_from_the_fleets_secret(
    etcd_replicas, tmp_path, port_name
):
    config = etcd_replicas[0].config
    port = getattr(config.etcd, port_name)

    def request_version(authority):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        if authority:
            pair = issue_certificate(authority, "client", ["127.0.0.1"])
            (tmp_path / "client.pem").write_bytes(pair.certificate_pem + pair.key_pem)
            context.load_cert_chain(tmp_path / "client.pem")
        connection = http.client.HTTPSConnection("127.0.0.1", port, timeout=5, context=context)
        return send_request(connection, "GET", "/version")

    plaintext = http.client.HTTPConnection("127.0.0.1", port, timeout=5)
    assert send_request(plaintext, "GET", "/version") != 200
    assert request_version(None) is None
    assert request_version(create_authority("another fleet")) is None
    assert request_version(derive_authority(read_secret(config.secret_file), "mirabel etcd")) == 200


@pytest.mark.parametrize("path", ["poll", "confirm", "prepare", "join", "install", "trust"])
def test_membership_routes_require_a_replicas_credential(etcd_replicas, path):
    config = etcd_replicas[0].config
    secret = read_secret(config.secret_file)
    for credential, expected_status in (
        (None, 401),
        (issue_credential(generate_secret(), Identity("replica", "replica-1")), 401),
        (issue_credential(secret, Identity("box", "replica-1")), 403),
    ):
        connection = http.client.HTTPConnection("127.0.0.1", config.port, timeout=5)
        status = send_request(connection, "POST", f"/v1/membership/{path}", credential)
        assert status == expected_status


@pytest.mark.parametrize(
    ("version", "is_outdated"), [("3.4.16", True), ("3.4.20", False), ("3.5.30", False)]
)
def test_an_etcd_with_slow_failover_causes_a_warning(tmp_path, caplog, version, is_outdated):
    _find_executable(write_fake_etcd(tmp_path, version))
    assert ("etcd_outdated" in caplog.messages) == is_outdated


@pytest.mark.parametrize("version", ["3.3.27", "3.4.15", "3.5.2", "3.6.0-rc.1", "4.0.0", "none"])
def test_an_untested_etcd_is_refused(tmp_path, version):
    with pytest.raises(OperationError, match=r"expected 3\.4 from 3\.4\.16 or 3\.5 from"):
        _find_executable(write_fake_etcd(tmp_path, version))


def write_fake_etcd(directory, version):
    executable = directory / "etcd"
    executable.write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
    executable.chmod(0o755)
    return str(executable)


@pytest.mark.parametrize(("offered_version", "exit_status"), [("3.4.16", 0), ("3.3.27", 1)])
def test_install_script_succeeds_only_with_an_accepted_etcd(tmp_path, offered_version, exit_status):
    """PATH has an etcd that replicas refuse, and only conda-forge offers another."""
    write_fake_etcd(tmp_path, "4.0.0")
    (environment_bin := tmp_path / "prefix/etcd/bin").mkdir(parents=True)
    write_fake_etcd(environment_bin, offered_version)
    for name, status in {"micromamba": 0, "apt-get": 1, "dnf": 1, "sudo": 1}.items():
        (tmp_path / name).write_text(f"#!/bin/sh\nexit {status}\n")
        (tmp_path / name).chmod(0o755)
    script = Path(__file__).parents[3] / "tools/install-etcd.sh"
    result = subprocess.run(
        [script, tmp_path / "prefix"], env={"PATH": f"{tmp_path}:/usr/bin:/bin"}
    )
    assert result.returncode == exit_status
    if not exit_status:
        _find_executable(str(tmp_path / "prefix/bin/etcd"))
