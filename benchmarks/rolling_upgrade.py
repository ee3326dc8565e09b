"""Upgrade a fleet under traffic, node by node as the runbook says, and check that nothing is lost.

    git worktree add /tmp/released v0.1.0
    python benchmarks/rolling_upgrade.py --old-source /tmp/released/src --output-dir results/upgrade

The old version creates and starts three TLS replicas and the boxes. The run fails if a promise is
broken, if any request is late or lost (even on a box that is stopping), or if some stage of the
upgrade commits no version. A box refuses connections while it restarts; those are counted.
"""

import argparse
import contextlib
import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import tomli_w

from mirabel.cluster.layout import BoxNode, FleetLayout
from mirabel.cluster.operator_client import OperatorClient
from mirabel.cluster.ports import PortReservation
from mirabel.cluster.readiness import check_node_ready

ROUND_PERIOD_S = 4
STAGE_DURATION_S = 3 * ROUND_PERIOD_S
REPLICA_IDS = [f"coordinator-{index}" for index in range(3)]
COMMAND = [sys.executable, "-m", "mirabel"]


def wait_until(condition, timeout_s=60.0):
    deadline_s = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"{condition.__qualname__} is still false after {timeout_s} s")
        time.sleep(0.05)


class Fleet:
    def __init__(self, directory, old_source, box_count, ports):
        self.layout = FleetLayout(directory / "fleet")
        self.box_urls = {}
        self._old_environment = os.environ | {"PYTHONPATH": str(old_source)}
        self._processes = {}
        # `init` takes three consecutive ports for each replica. Only the first is reserved.
        port = ports.reserve_port()
        subprocess.run(
            [
                *(*COMMAND, "init", "--output-dir", self.layout.directory, "--device", "metered"),
                *(f"--coordinator=127.0.0.1:{port + 3 * index}" for index in range(3)),
                *("--boxes", str(box_count), "--round-period", str(ROUND_PERIOD_S)),
                *("--node-data-dir", directory / "data"),
            ],
            env=self._old_environment,
            check=True,
        )
        for path in self.layout.list_config_files("box"):
            box_port = ports.reserve_port()
            path.write_text(f"port = {box_port}\n{path.read_text().replace('port = 9000', '')}")
            self.box_urls[path.parent.name] = f"http://127.0.0.1:{box_port}"
        self.layout.get_log_file("any").parent.mkdir()
        self.client = OperatorClient(self.layout.operator_config_file)

    def start_node(self, node_id, *options, is_old=False):
        command = [*COMMAND, node_id.partition("-")[0], self.layout.get_config_file(node_id)]
        with self.layout.get_log_file(node_id).open("ab") as log:
            self._processes[node_id] = subprocess.Popen(
                [*command, *options], stderr=log, env=self._old_environment if is_old else None
            )

    def stop_nodes(self, node_ids=None):
        for node_id in node_ids or self._processes:
            self._processes[node_id].terminate()
            self._processes[node_id].wait()

    def is_ready(self):
        statuses = self.client.get_statuses().values()
        return all(getattr(status, "ready", False) for status in statuses) and all(
            check_node_ready(self.layout, BoxNode(id=box_id, url=url, pids=[], data_dir=""))
            for box_id, url in self.box_urls.items()
        )

    def get_version(self):
        return max(status.fleet.model.version for status in self.client.get_statuses().values())


def upgrade_nodes(fleet, stages):
    """Return the restarts as faults for `mirabel merge`, and the stages with no commit."""
    faults, problems = [], []
    for node_ids in stages:
        for node_id in node_ids:
            start_time = time.time()
            fleet.stop_nodes([node_id])
            fleet.start_node(node_id)
            wait_until(fleet.is_ready)
            times = {"start_time": start_time, "end_time": time.time()}
            faults.append({"kind": "crash", "nodes": [node_id], **times})
            print(f"upgraded {node_id} in {time.time() - start_time:.1f} s", flush=True)
        version = fleet.get_version()
        time.sleep(STAGE_DURATION_S)
        if fleet.get_version() == version:
            problems.append(f"no commit in the {STAGE_DURATION_S} s after upgrading {node_ids}")
    return faults, problems


def play_upgrade(fleet, directory, boxes_first):
    box_ids = list(fleet.box_urls)
    half_count = len(box_ids) // 2
    replica_stages = [[], *([replica_id] for replica_id in REPLICA_IDS)]
    box_stages = [box_ids[:half_count], box_ids[half_count:]]
    stages = box_stages + replica_stages if boxes_first else replica_stages + box_stages
    duration_s = len(stages) * STAGE_DURATION_S + 4 * (len(box_ids) + len(REPLICA_IDS))
    # Without a drift there is nothing to learn, and a round may rightly be skipped.
    drifts = [
        {"kind": "drift", "task": "stop_crowding", "name": name}
        | {"start_s": index * duration_s / 3, "duration_s": duration_s / 3}
        for index, name in enumerate(["rain", "night", "crowd"])
    ]
    scenario = {
        "name": "rolling upgrade",
        "duration_s": duration_s,
        "box_count": len(box_ids),
        "round_period_s": ROUND_PERIOD_S,
        "traffic": {"label_fraction": 0.5, "label_delay_s": 0.5},
        "events": drifts,
    }
    (directory / "scenario.toml").write_text(tomli_w.dumps(scenario))
    (directory / "urls.txt").write_text("\n".join(fleet.box_urls.values()))
    start_time = time.time() + 30  # the generator first prepares its inputs
    load_command = [
        *(*COMMAND, "load", directory / "scenario.toml", "--output-dir", directory / "part"),
        *("--box-urls", directory / "urls.txt", "--config", fleet.layout.operator_config_file),
        *("--start-time", str(start_time)),
    ]
    with subprocess.Popen(load_command, stdout=subprocess.DEVNULL) as load:
        time.sleep(start_time - time.time())
        faults, problems = upgrade_nodes(fleet, stages)
        if time.time() > start_time + duration_s + STAGE_DURATION_S / 2:
            problems.append("the traffic ended before the upgrade did")
    if load.returncode:
        sys.exit("the load generator failed")
    (directory / "faults.toml").write_text(tomli_w.dumps({"faults": faults}))
    return problems


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--old-source", type=Path, required=True, help="the old version's src")
    parser.add_argument("--output-dir", type=Path, default=Path("results/upgrade"))
    parser.add_argument("--boxes", type=int, default=6)
    parser.add_argument("--boxes-first", action="store_true", help="the opposite of the runbook")
    arguments = parser.parse_args()
    directory = arguments.output_dir.absolute()
    directory.mkdir(parents=True)
    with PortReservation() as ports, contextlib.ExitStack() as stack:
        fleet = Fleet(directory, arguments.old_source.absolute(), arguments.boxes, ports)
        stack.callback(shutil.rmtree, directory / "data")
        stack.callback(fleet.stop_nodes)
        for node_id in [*REPLICA_IDS, *fleet.box_urls]:
            fleet.start_node(node_id, *["--bootstrap"] * (node_id in REPLICA_IDS), is_old=True)
        wait_until(fleet.is_ready)
        problems = play_upgrade(fleet, directory, arguments.boxes_first)
    log_directory = fleet.layout.get_log_file("any").parent
    merge = subprocess.run(
        [
            *(*COMMAND, "merge", directory / "part", "--faults", directory / "faults.toml"),
            *("--box-logs", log_directory, "--output-dir", directory / "results"),
        ]
    )
    summary = json.loads((directory / "results/summary.json").read_text())
    problems += [f"{summary[key]} requests were {key}" for key in ("late", "lost") if summary[key]]
    problems += [
        f"traceback in {path.name}"
        for path in log_directory.iterdir()
        if b"Traceback (most recent call last)" in path.read_bytes()
    ]
    print({key: summary[key] for key in ("offered", "unreachable", "rounds_committed")})
    print(*problems or ["nothing was lost"], sep="\n")
    sys.exit(1 if problems or merge.returncode else 0)


if __name__ == "__main__":
    main()
