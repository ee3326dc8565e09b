"""Nodes whose command line never changes, and what probes and `status` say of them."""

import json
import shutil

import pytest
from msgspec.structs import replace

from mirabel.common.errors import OperationError
from mirabel.coordinator.consensus.bootstrap import bootstrap_once, may_bootstrap
from tests.support.commands import invoke_command, run_command
from tests.support.deployments import create_deployment
from tests.support.metrics import parse_metrics
from tests.support.waiting import wait_until

pytestmark = [pytest.mark.cluster, pytest.mark.untimed]


def erase_disks(fleet, *node_ids):
    fleet.kill_processes(*node_ids)
    for node_id in node_ids:
        shutil.rmtree(fleet.replicas[node_id].data_dir)


@pytest.mark.parametrize("options", [(), ("--bootstrap",)])
@pytest.mark.parametrize("replica_count", [1, 3])
def test_one_command_line_serves_every_start(tmp_path, replica_count, options):
    with create_deployment(tmp_path, coordinator_count=replica_count, start_frozen=True) as fleet:
        node_ids = list(fleet.replicas)
        fleet.start_nodes(*node_ids, options=options)
        if not options:
            fleet.wait_for_route(node_ids, status=503, text="bootstrap a fleet")
            fleet.wait_for_route(node_ids, "/livez")
            invoke_command("bootstrap", "--data-dir", tmp_path)
        fleet.wait_for_route(node_ids)
        fleet.operator.roll_back(1)

        if replica_count > 1:
            erase_disks(fleet, node_ids[0])
        fleet.kill_processes(*node_ids[replica_count > 1 :])
        fleet.start_nodes(*node_ids, options=options)
        fleet.wait_for_route(node_ids)
        assert {item.fleet.model.version for item in fleet.operator.get_statuses().values()} == {2}

        # The loss of a majority, or of every disk, must not start a second fleet.
        erased_ids = node_ids[: replica_count // 2 + 1]
        erase_disks(fleet, *erased_ids)
        fleet.start_nodes(*erased_ids, options=options)
        fleet.wait_for_route(erased_ids, status=503, text="restore a backup")
        if replica_count > 1:
            with pytest.raises(OperationError, match=r"coordinator-2.*a fleet has run"):
                invoke_command("bootstrap", "--data-dir", tmp_path)
            erase_disks(fleet, node_ids[-1])
            fleet.start_nodes(node_ids[-1], options=options)
        fleet.wait_for_route(node_ids, status=503, text="bootstrap a fleet")
        fleet.wait_for_route(node_ids, "/livez")
        assert not any(map(may_bootstrap, fleet.replicas.values()))


def test_repeated_bootstrap_option_needs_a_record_of_the_first_start(tmp_path):
    with create_deployment(tmp_path) as fleet:
        config, unwritable_directory = fleet.replicas["coordinator-0"], tmp_path / "absent"
        for _ in range(2):  # an orchestrator restarts it
            with pytest.raises(OperationError, match="remove --bootstrap"):
                bootstrap_once(config, unwritable_directory)
            assert not may_bootstrap(config)
        bootstrap_once(replace(config, progress_dir=tmp_path / "record"), unwritable_directory)
        assert may_bootstrap(config)
        with pytest.raises(OperationError, match="remove --bootstrap"):
            bootstrap_once(config, unwritable_directory)


def test_first_start_on_the_files_of_release_0_4_is_recorded(tmp_path):
    with create_deployment(tmp_path, coordinator_count=3) as fleet:
        config = fleet.replicas["coordinator-0"]
        (config.data_dir / "etcd").mkdir(parents=True)
        bootstrap_once(config, tmp_path)
        shutil.rmtree(config.data_dir)
        bootstrap_once(config, tmp_path)
        assert not may_bootstrap(config)


def test_disk_that_has_lost_only_its_metadata_starts_no_new_fleet(tmp_path):
    with create_deployment(tmp_path) as fleet:
        fleet.start_nodes("coordinator-0", options=["--bootstrap"])
        fleet.wait_for_route(fleet.replicas)
        fleet.kill_processes("coordinator-0")
        for path in fleet.replicas["coordinator-0"].data_dir.glob("metadata*"):
            path.unlink()
        assert "has no data" in run_command("up", "--data-dir", tmp_path, expected_status=1).stderr
        fleet.start_nodes("coordinator-0", options=["--bootstrap"])
        with pytest.raises(OperationError, match="a fleet has run"):
            invoke_command("bootstrap", "--data-dir", tmp_path)


def test_gateway_is_in_the_status_and_has_metrics(tmp_path):
    def read_status():
        return json.loads(invoke_command("status", "--data-dir", tmp_path, "--json"))

    def wait_for_states(*expected):
        wait_until(lambda: tuple(item["state"] for item in read_status()["gateways"]) == expected)

    def read_metrics():
        return parse_metrics(fleet.read_route("gateway-0", "/metrics", viewer)[1], "mirabel_")

    with create_deployment(tmp_path, gateway_count=2) as fleet:
        path = fleet.layout.get_config_file("gateway-0")
        # It is on loopback, but by this spelling `/metrics` needs a credential, as on a network.
        path.write_text(path.read_text().replace('host = "127.0.0.1"', 'host = "127.1"'))
        fleet.start_nodes("gateway-0")
        fleet.wait_for_route(["gateway-0"], "/livez")
        fleet.wait_for_route(["gateway-0"], status=503)
        viewer = None
        assert read_metrics() == {("gateway_ready",): 0}
        fleet.start_nodes("coordinator-0", options=["--bootstrap"])
        fleet.wait_for_route(["coordinator-0", "gateway-0"])
        wait_for_states("ready", "silent")
        assert any("gateway-1 is silent" in warning for warning in read_status()["warnings"])
        assert fleet.urls["gateway-0"] in run_command("status", "--data-dir", tmp_path).stdout

        viewer = fleet.operator.issue_viewer_credential()
        for _ in range(20):  # each process answers some
            wait_until(lambda: fleet.read_route("gateway-0", "/metrics")[0] == 401)
        wait_until(lambda: read_metrics().get(("gateway_responses_total", "401")) == 20)
        wait_until(lambda: read_metrics().get(("gateway_processes",)) == 2)

        invoke_command("revoke", "gateway-1", "--data-dir", tmp_path)
        fleet.kill_processes("gateway-0")
        wait_for_states("silent", "revoked")
        fleet.start_nodes("gateway-0")
        wait_for_states("ready", "revoked")
