"""Boxes join from one token through HAProxy, and then serve and learn through it.

Usage: python -m benchmarks.membership.joined_fleet DIRECTORY [--boxes 300] [--gateways 2]

Every step is the command that a user runs. The leader is killed during the joins. During the
traffic, one node behind the balancer is stopped for 8 s across a round's end. `merge` checks the
promises.
"""

import argparse
import contextlib
import json
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

from mirabel.cluster.ports import PortReservation
from tests.support.commands import COMMAND, run_command, run_json_command
from tests.support.deployments import Deployment
from tests.support.waiting import wait_until

ROUND_PERIOD_S = 20
SCENARIO = """name = "joined"
duration_s = 64
box_count = {box_count}
round_period_s = 20
[traffic]
rate_per_s = 2
box_rate_sigma = 0.0
label_fraction = 1.0
label_delay_s = 0.5
"""


def create_fleet(directory, ports, gateway_count):
    """Return the deployment and the balancer's port."""
    base_port, balancer_port = ports.reserve_port(), ports.reserve_port()
    run_command(
        *("init", "--output-dir", directory / "fleet", "--node-data-dir", directory / "data"),
        *(f"--coordinator=127.0.0.3:{base_port + 3 * index}" for index in range(3)),
        *(f"--gateway=127.0.0.4:{ports.reserve_port()}" for _ in range(gateway_count)),
        *("--public-name", f"127.0.0.2:{balancer_port}", "--device", "metered"),
        *("--round-period", ROUND_PERIOD_S, "--frozen"),
    )
    fleet = Deployment(directory / "fleet", ports)
    for path in fleet.layout.list_config_files("gateway"):
        path.write_text(f"process_count = 2\n{path.read_text()}")
    return fleet, balancer_port


def join_boxes(fleet, directory, box_ports):
    """Return the configuration files."""

    def join_box(index):
        return run_json_command(
            *("join", fleet.urls["balancer"], "--token-file", directory / "token"),
            *("--id", f"box-{index:04d}", "--output-dir", directory / "boxes" / str(index)),
            *("--port", box_ports[index]),
        )["config_file"]

    token = run_command("join-token", "--uses", len(box_ports), "--data-dir", fleet.directory)
    (directory / "token").write_text(token.stdout)
    leader_id = fleet.operator.get_replica_status(fleet.urls["coordinator-0"]).leader_id
    started_s = time.monotonic()
    with ThreadPoolExecutor(6) as executor:
        futures = [executor.submit(join_box, index) for index in range(len(box_ports))]
        futures[len(futures) // 3].result()
        fleet.kill_processes(leader_id)
    print(f"{len(futures)} joins took {time.monotonic() - started_s:.0f} s")
    fleet.start_nodes(leader_id)
    fleet.wait_for_route(fleet.replicas)
    print(run_command("join-token", "--list", "--data-dir", fleet.directory).stdout)
    return [future.result() for future in futures]


def play_traffic(fleet, directory, box_ports):
    (directory / "scenario.toml").write_text(SCENARIO.format(box_count=len(box_ports)))
    (directory / "urls").write_text("".join(f"http://127.0.0.1:{port}\n" for port in box_ports))
    start_time = time.time() + 15
    options = ("--box-urls", directory / "urls", "--config", fleet.layout.operator_config_file)
    options += ("--start-time", str(start_time), "--output-dir", directory / "part")
    with subprocess.Popen([*COMMAND, "load", directory / "scenario.toml", *options]):
        time.sleep(start_time + 2 * ROUND_PERIOD_S - 3 - time.time())
        node = psutil.Process(fleet.get_pid(next(iter(fleet.gateways or fleet.replicas))))
        for signal_number, duration_s in ((signal.SIGSTOP, 8), (signal.SIGCONT, 0)):
            for process in (node, *node.children(recursive=True)):
                process.send_signal(signal_number)
            time.sleep(duration_s)
    for manifest in fleet.operator.list_manifests():
        absent_counts = {reason: len(box_ids) for reason, box_ids in manifest.absent.items()}
        print(
            f"round {manifest.round}: {manifest.status}, {len(manifest.updates)} counted, "
            f"{manifest.commit_delay_s:.1f} s after its end; absent: {json.dumps(absent_counts)}"
        )


def run_benchmark():
    parser = argparse.ArgumentParser()
    parser.add_argument("directory", type=Path)
    parser.add_argument("--boxes", type=int, default=300)
    parser.add_argument("--gateways", type=int, default=0)
    arguments = parser.parse_args()
    directory = arguments.directory.absolute()

    def have_all_current_version():
        status = run_json_command("status", "--data-dir", fleet.directory)
        version = str(status["fleet"]["model"]["version"])
        return status["box_counts_by_version"] == {version: arguments.boxes} and version

    with PortReservation() as ports:
        fleet, balancer_port = create_fleet(directory, ports, arguments.gateways)
        with contextlib.closing(fleet):
            fleet.start_nodes(*fleet.replicas, *fleet.gateways)
            run_command("bootstrap", "--data-dir", fleet.directory)
            fleet.start_balancer(balancer_port, fleet.gateways or fleet.replicas)
            box_ports = [ports.reserve_port() for _ in range(arguments.boxes)]
            fleet.start_process("boxes", *COMMAND, "box", *join_boxes(fleet, directory, box_ports))
            wait_until(have_all_current_version, 120)
            play_traffic(fleet, directory, box_ports)
            print(f"Every box serves version {wait_until(have_all_current_version)}")
    options = ("--box-logs", fleet.directory, "--output-dir", directory / "results")
    subprocess.run([*COMMAND, "merge", directory / "part", *options], check=True)


if __name__ == "__main__":
    run_benchmark()
