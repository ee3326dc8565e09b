"""A fleet from `mirabel init` on this machine, with each node started as its service would be."""

import os
import signal
import subprocess
import sys
import time

from mirabel.cluster.layout import BoxNode, FleetLayout
from mirabel.cluster.operator_client import OperatorClient
from mirabel.cluster.readiness import check_node_ready

ROUND_PERIOD_S = 4
REPLICA_IDS = [f"coordinator-{index}" for index in range(3)]
COMMAND = [sys.executable, "-m", "mirabel"]


def wait_until(condition, timeout_s=60.0):
    deadline_s = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"{condition.__qualname__} is still false after {timeout_s} s")
        time.sleep(0.05)


class Fleet:
    """With `old_source`, that version of the package creates the fleet."""

    def __init__(self, directory, box_count, ports, *init_options, old_source=None):
        self.layout = FleetLayout(directory / "fleet")
        self.box_urls = {}
        self._old_environment = old_source and os.environ | {"PYTHONPATH": str(old_source)}
        self._processes = {}
        # `init` takes three consecutive ports for each replica. Only the first is reserved.
        port = ports.reserve_port()
        subprocess.run(
            [
                *(*COMMAND, "init", "--output-dir", self.layout.directory, "--device", "metered"),
                *(f"--coordinator=127.0.0.1:{port + 3 * index}" for index in range(3)),
                *("--boxes", str(box_count), "--round-period", str(ROUND_PERIOD_S)),
                *("--node-data-dir", directory / "data", *init_options),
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

    def stop_nodes(self, node_ids=None, signal_number=signal.SIGTERM):
        for node_id in node_ids or self._processes:
            self._processes[node_id].send_signal(signal_number)
        for node_id in node_ids or self._processes:
            self._processes[node_id].wait()

    def is_ready(self):
        statuses = self.client.get_statuses().values()
        return all(getattr(status, "ready", False) for status in statuses) and all(
            check_node_ready(self.layout, BoxNode(id=box_id, url=url, pids=[], data_dir=""))
            for box_id, url in self.box_urls.items()
        )

    def get_open_round(self):
        statuses = self.client.get_statuses().values()
        return max(status.fleet.round for status in statuses if status.fleet)
