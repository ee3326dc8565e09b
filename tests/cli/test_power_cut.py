"""Every node dies at once, and one replica of three stays down."""

import pytest

from mirabel.cluster.plan import LOCAL_RECORD_ROOT
from mirabel.cluster.readiness import check_node_ready
from tests.support.clusters import kill_node, run_cluster
from tests.support.commands import invoke_command
from tests.support.waiting import wait_until

pytestmark = pytest.mark.cluster

SURVIVOR_IDS = ("coordinator-0", "coordinator-1")


def cut_power(cluster):
    nodes = cluster.read_nodes()
    for node in nodes.coordinators + nodes.boxes:
        kill_node(cluster, node.id)
    for node in nodes.coordinators + nodes.boxes:
        wait_until(lambda node=node: not cluster.read_nodes().get_node(node.id).pids)


def list_waiting_reasons(client):
    return [getattr(item, "waiting_reason", "down") for item in client.get_statuses().values()]


def test_second_record_needs_no_operator(tmp_path):
    with run_cluster(tmp_path, coordinator_count=3, record_root=LOCAL_RECORD_ROOT) as cluster:
        client = cluster.create_operator_client()
        assert "No second record" not in invoke_command("status", "--data-dir", tmp_path)
        version = client.roll_back(1).model.version
        cut_power(cluster)
        cluster.restart_node("box-0000")
        wait_until(lambda: check_node_ready(cluster.layout, cluster.read_nodes().boxes[0]))
        for node_id in SURVIVOR_IDS:
            cluster.restart_node(node_id)
        wait_until(lambda: list_waiting_reasons(client) == [None, None, "down"])
        assert client.roll_back(1).model.version == version + 1


def test_without_the_record_one_command_lifts_the_wait(tmp_path):
    with run_cluster(tmp_path, coordinator_count=3, box_count=0) as cluster:
        client = cluster.create_operator_client()
        assert "alone: coordinator-0" in invoke_command("status", "--data-dir", tmp_path)
        version = client.roll_back(1).model.version
        cut_power(cluster)
        for node_id in SURVIVOR_IDS:
            cluster.restart_node(node_id)
        wait_until(lambda: str(list_waiting_reasons(client)).count("cannot prove") == 2)
        assert "Skipped coordinator-2" in invoke_command("trust-disk", "--data-dir", tmp_path)
        wait_until(lambda: list_waiting_reasons(client) == [None, None, "down"])
        assert client.roll_back(1).model.version == version + 1
