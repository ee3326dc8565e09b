import os
import signal
import socket
from urllib.parse import urlsplit

import numpy as np
import psutil
import pytest
import tritonclient.grpc

from mirabel.cluster.layout import FleetLayout
from tests.support.clusters import kill_node
from tests.support.commands import (
    is_running,
    run_command,
    run_json_command,
    start_up_command,
)
from tests.support.waiting import wait_until

pytestmark = [pytest.mark.cluster, pytest.mark.untimed]


@pytest.fixture(scope="module")
def model_options(tmp_path_factory):
    """Options for a dataset and a model that are small enough to train version 1 at once."""
    dataset_file = tmp_path_factory.mktemp("dataset") / "scenes.npz"
    images = np.random.default_rng(1).integers(256, size=(400, 28, 28), dtype=np.uint8)
    np.savez(dataset_file, images=images, labels_bright=images[:, 0, 0] // 128)
    return [
        "--dataset",
        dataset_file,
        "--model",
        "mirabel.learning.reference:create_small_backbone",
    ]


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_no_process_outlives_up(tmp_path, model_options, signal_number):
    with start_up_command(tmp_path, "--boxes", 2, "--coordinators", 3, *model_options) as process:
        descendants = psutil.Process(process.pid).children(recursive=True)
        nodes = FleetLayout(tmp_path).read_nodes()
        listed_pids = {pid for node in nodes.coordinators + nodes.boxes for pid in node.pids}
        # Only the launcher belongs to no node.
        assert len({child.pid for child in descendants} ^ listed_pids) == 1
        os.kill(nodes.boxes[0].server_pid, signal.SIGSTOP)
        process.send_signal(signal_number)
        assert process.wait(30) == (0 if signal_number == signal.SIGINT else -signal.SIGKILL)
        wait_until(lambda: not any(map(is_running, descendants)))


def test_restart_and_resume_keep_addresses_and_versions(tmp_path, model_options):
    layout, target = FleetLayout(tmp_path), ("--data-dir", tmp_path)
    with start_up_command(tmp_path, "--boxes", 1, "--coordinators", 1, *model_options):
        box = layout.read_nodes().boxes[0]
        run_command("rollback", 1, *target)
        os.kill(box.trainer_pid, signal.SIGKILL)
        wait_until(lambda: layout.read_nodes().boxes[0].trainer_pid != box.trainer_pid)
        assert layout.read_nodes().boxes[0].trainer_pid > 0
        assert layout.read_nodes().boxes[0].server_pid == box.server_pid
        kill_node(layout, box.id)
        assert box.url in run_command("restart", box.id, *target).stdout
        assert "box-9" in run_command("restart", "box-9", *target, expected_status=2).stderr
        assert "in use" in run_command("up", *target, expected_status=1).stderr
    assert "--boxes is 5" in run_command("up", *target, "--boxes", 5, expected_status=2).stderr
    box_address = ("127.0.0.1", urlsplit(box.url).port)
    with socket.create_server(box_address):
        assert f"port {box_address[1]}" in run_command("up", *target, expected_status=1).stderr
    assert (tmp_path / "records/box-0000.floor").exists()
    assert (tmp_path / "records/coordinator-0/progress").exists()
    with start_up_command(tmp_path):
        assert layout.read_nodes().boxes[0].url == box.url
        assert run_json_command("status", *target)["fleet"]["model"]["version"] == 2
        kill_node(layout, box.id)
        wait_until(lambda: not layout.read_nodes().boxes[0].pids)
        with socket.socket() as other, pytest.raises(OSError, match="in use"):
            other.bind(box_address)
        assert box.url in run_command("restart", box.id, *target).stdout


def test_native_box_has_its_cores_to_itself(tmp_path, model_options):
    options = ("--boxes", 1, "--coordinators", 1, "--device", "native", *model_options)
    with start_up_command(tmp_path, *options):
        nodes = FleetLayout(tmp_path).read_nodes()
        shared_cores = os.sched_getaffinity(nodes.coordinators[0].pids[0])
        box_cores = os.sched_getaffinity(0) - shared_cores
        assert len(box_cores) == len(os.sched_getaffinity(0)) // 2
        assert all(os.sched_getaffinity(pid) == box_cores for pid in nodes.boxes[0].pids)


def test_replicas_without_etcd_are_an_error(tmp_path):
    arguments = ("up", "--data-dir", tmp_path, "--coordinators", 3)
    result = run_command(*arguments, expected_status=2, env=os.environ | {"PATH": str(tmp_path)})
    assert "etcd" in result.stderr


def test_grpc_option_applies_to_a_resumed_cluster_and_is_stored(tmp_path, model_options):
    with start_up_command(tmp_path, "--boxes", 1, "--coordinators", 1, *model_options):
        assert FleetLayout(tmp_path).read_nodes().boxes[0].grpc_url is None
    for options in (["--grpc"], []):
        with start_up_command(tmp_path, *options):
            grpc_url = FleetLayout(tmp_path).read_nodes().boxes[0].grpc_url
            with tritonclient.grpc.InferenceServerClient(grpc_url) as client:
                assert client.is_model_ready("bright")
