"""Backup, restore and key rotation on real clusters."""

import os
import shutil
import signal
import zipfile

import pytest

from mirabel.cluster.local import LocalCluster
from mirabel.cluster.operator_client import OperatorClient
from mirabel.common.errors import InputError, OperationError
from tests.support.clusters import run_cluster
from tests.support.commands import invoke_command
from tests.support.replicas import copy_directory
from tests.support.waiting import wait_until

pytestmark = [pytest.mark.cluster, pytest.mark.untimed]

RESTORE = ("restore", "--no-other-records")


def read_model_pointer(cluster, credential):
    client = OperatorClient(cluster.layout.operator_config_file, credential=credential)
    return client.send_with_failover("GET", "/v1/model")


def restart_one_by_one(cluster):
    """Stop each replica with SIGTERM, and wait until all are ready before the next."""

    def are_all_ready():
        statuses = cluster.create_operator_client().get_statuses().values()
        return all(getattr(status, "ready", False) for status in statuses)

    for node in cluster.read_nodes().coordinators:
        os.kill(node.pids[0], signal.SIGTERM)
        wait_until(lambda node=node: not cluster.read_nodes().get_node(node.id).pids)
        cluster.restart_node(node.id)
        wait_until(are_all_ready)


@pytest.mark.parametrize("coordinator_count", [1, 3])
def test_restore_keeps_weights_and_revocations_and_reuses_no_number(tmp_path, coordinator_count):
    backup_file, data_directory = tmp_path / "fleet.zip", tmp_path / "data"
    with run_cluster(tmp_path, coordinator_count=coordinator_count, box_count=0) as cluster:
        client = cluster.create_operator_client()
        kept, revoked = (client.enroll_box(name).credential for name in ("kept", "revoked"))
        client.revoke_box("revoked")
        weights = client.download_model(client.roll_back(1).model.version)
        invoke_command("backup", backup_file, "--data-dir", tmp_path)
        last_state = client.roll_back(2)
        with pytest.raises(InputError, match="is not empty"):
            invoke_command(*RESTORE, backup_file, "--data-dir", tmp_path)
    data_directory.rename(tmp_path / "old-data")

    with pytest.raises(InputError, match="first_version = 2 must exceed"):
        invoke_command(*RESTORE, backup_file, "--data-dir", tmp_path, "--first-version", 2)
    assert_damaged_backups_are_refused(backup_file, tmp_path)
    invoke_command(*RESTORE, backup_file, "--data-dir", tmp_path)
    if coordinator_count > 1:  # one replica keeps the previous cluster's disk, with a longer log
        copy_directory(tmp_path / "old-data/coordinator-0", data_directory / "coordinator-0")
    with LocalCluster(tmp_path) as cluster:
        client = cluster.create_operator_client()
        restored = client.list_manifests()[-1]
        assert restored.reason == "restore of version 2"
        assert restored.version > last_state.model.version and restored.round > last_state.round
        assert client.download_model(restored.version) == weights
        assert read_model_pointer(cluster, kept)
        with pytest.raises(OperationError, match="revoked"):
            read_model_pointer(cluster, revoked)
        assert client.roll_back(2).model.version == restored.version + 1
    for directory in (data_directory, tmp_path / "old-data"):
        shutil.rmtree(directory)


def test_a_replica_that_is_restarted_after_a_restore_starts_from_the_backup(tmp_path):
    with run_cluster(tmp_path, coordinator_count=1, box_count=0) as cluster:
        client, (node,) = cluster.create_operator_client(), cluster.read_nodes().coordinators
        invoke_command("backup", tmp_path / "fleet.zip", "--data-dir", tmp_path)
        os.kill(node.pids[0], signal.SIGKILL)
        wait_until(lambda: not cluster.read_nodes().get_node(node.id).pids)
        shutil.rmtree(node.data_dir)
        invoke_command(
            *RESTORE, tmp_path / "fleet.zip", "--data-dir", tmp_path, "--first-version", 50
        )
        invoke_command("restart", node.id, "--data-dir", tmp_path)
        assert client.roll_back(1).model.version == 51


def assert_damaged_backups_are_refused(backup_file, fleet_directory):
    truncated_file, altered_file = fleet_directory / "truncated", fleet_directory / "altered"
    truncated_file.write_bytes(backup_file.read_bytes()[:-100])
    with zipfile.ZipFile(backup_file) as source, zipfile.ZipFile(altered_file, "w") as altered:
        for name in source.namelist():
            altered.writestr(name, b"other" if name.endswith(".model") else source.read(name))
    for path, message in ((truncated_file, "cannot read"), (altered_file, "does not match")):
        with pytest.raises(InputError, match=message):
            invoke_command(*RESTORE, path, "--data-dir", fleet_directory)


def test_secret_and_authority_rotate_through_rolling_restarts(tmp_path):
    def rotate_keys(step):
        for target in ("secret", "authority"):
            invoke_command("rotate", target, "--step", step, "--data-dir", tmp_path)

    with run_cluster(tmp_path, coordinator_count=3, box_count=0, tls=True) as cluster:
        old_client = cluster.create_operator_client()  # it keeps the old CA and credential
        old_credential = old_client.enroll_box("stale").credential
        old_operator_credential = old_client.config.credential_file.read_text().strip()
        with pytest.raises(InputError, match="run the step 'add'"):
            rotate_keys("promote")
        rotate_keys("add")
        with pytest.raises(InputError, match="run the step 'promote'"):
            rotate_keys("retire")
        restart_one_by_one(cluster)
        rotate_keys("promote")
        rotate_keys("promote")
        restart_one_by_one(cluster)

        assert read_model_pointer(cluster, old_credential)
        invoke_command("rotate", "operator", "--data-dir", tmp_path)
        with pytest.raises(OperationError, match="`rotate operator` has superseded"):
            config_file = cluster.layout.operator_config_file
            OperatorClient(config_file, credential=old_operator_credential).freeze_fleet()
        new_credential = cluster.create_operator_client().enroll_box("renewed").credential
        rotate_keys("retire")
        restart_one_by_one(cluster)

        assert read_model_pointer(cluster, new_credential)
        with pytest.raises(OperationError, match="not signed"):
            read_model_pointer(cluster, old_credential)
        with pytest.raises(OperationError, match="CERTIFICATE_VERIFY_FAILED"):
            old_client.freeze_fleet()
