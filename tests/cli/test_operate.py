import msgspec
import pytest
import safetensors.numpy

from mirabel.box.config import BoxConfig
from mirabel.cluster.operator_client import OperatorConfig
from mirabel.common.toml_files import encode_toml, read_toml
from mirabel.security.credentials import read_credential
from mirabel.security.label_credentials import read_label_credential
from tests.support.clusters import kill_node, run_cluster
from tests.support.commands import run_command, run_json_command
from tests.support.waiting import wait_until

pytestmark = [pytest.mark.cluster, pytest.mark.untimed]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("fleet")
    options = {"round_period_s": 1.0, "tls": True, "shares_small_steps": False}
    with run_cluster(directory, coordinator_count=3, **options) as cluster:
        yield cluster


@pytest.fixture
def target(cluster):
    return ("--data-dir", cluster.layout.directory)


def test_status_names_one_leader(cluster):
    status = run_json_command("status", "--config", cluster.layout.operator_config_file)
    states = sorted(replica["state"] for replica in status["replicas"])
    assert states == ["follower", "follower", "leader"]
    assert sum(status["task_weights"].values()) == pytest.approx(1)


def test_rollback_commits_old_weights_under_a_higher_version(cluster, target, tmp_path):
    state = run_json_command("rollback", 1, *target)
    version = state["model"]["version"]
    assert version > 1
    run_command("export", version, *target, cwd=tmp_path)
    exported_file = tmp_path / f"version-{version}.safetensors"
    initial_file = cluster.layout.directory / "untrained.safetensors"
    assert exported_file.read_bytes() == initial_file.read_bytes()
    assert safetensors.numpy.load_file(exported_file)
    assert version in [manifest["version"] for manifest in run_json_command("versions", *target)]
    assert "rollback" in run_command("versions", *target).stdout


def test_unknown_version_is_an_error(target):
    assert "999" in run_command("rollback", 999, *target, expected_status=1).stderr


def test_freeze_and_resume(cluster, target):
    frozen_round = run_json_command("freeze", *target)["round"]
    assert "frozen" in run_command("status", *target).stdout
    assert run_json_command("resume", *target)["round"] == frozen_round
    wait_until(lambda: cluster.create_operator_client().list_manifests(frozen_round - 1))


def test_explain_reports_a_box_without_labels(cluster, target):
    wait_until(cluster.create_operator_client().list_manifests)
    explanation = run_json_command("explain", "box-0000", *target)
    assert explanation["counted"] is False
    assert explanation["explanation"]


def test_enroll_writes_a_complete_box_directory(target, tmp_path):
    run_command("enroll", "bus-17", "--output-dir", tmp_path, *target)
    config = read_toml(tmp_path / "config.toml", BoxConfig)
    first_credential = read_credential(config.credential_file)
    assert read_label_credential(config.server.label_credential_file)
    assert (config.id, config.data_dir.name) == ("bus-17", "bus-17")
    assert config.ca_file.exists()
    run_command("revoke", "bus-17", *target)
    assert config.version_floor_file is None
    record_option = ("--second-record-dir", tmp_path / "card")
    run_command("enroll", "bus-17", "--output-dir", tmp_path, *record_option, *target)
    assert read_credential(config.credential_file) != first_credential
    expected = msgspec.structs.replace(config, version_floor_file=tmp_path / "card/bus-17.floor")
    assert read_toml(tmp_path / "config.toml", BoxConfig) == expected


def test_revoke_accepts_an_enrolled_box_and_reports_a_mistyped_id(target):
    run_command("enroll", "bus-18", *target)
    assert run_json_command("revoke", "bus-18", *target)["revoked"]
    assert "check the id" in run_command("revoke", "bus18", *target, expected_status=1).stderr


def test_coordinator_urls_may_end_with_a_slash(cluster, tmp_path):
    config = read_toml(cluster.layout.operator_config_file, OperatorConfig)
    urls = tuple(f"{url}/" for url in config.coordinator_urls)
    config_file = tmp_path / "config.toml"
    config_file.write_bytes(encode_toml(msgspec.structs.replace(config, coordinator_urls=urls)))
    assert "leader" in run_command("status", "--config", config_file).stdout


def test_box_id_with_a_path_is_refused(target):
    assert "../x" in run_command("enroll", "../x", *target, expected_status=2).stderr


def test_status_fails_without_a_majority(tmp_path):
    with run_cluster(tmp_path, box_count=0) as cluster:
        kill_node(cluster, "coordinator-0")
        result = run_command("status", "--data-dir", tmp_path, expected_status=1)
    assert "unreachable" in result.stdout
