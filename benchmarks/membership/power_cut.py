"""Kill every node, start only a box, then only two of three replicas, and time their recovery.

Usage: python -m benchmarks.membership.power_cut [--trials 10]
The fleet has the second record. Each time begins before the start of Python.
"""

import argparse
import contextlib
import json
import signal
import statistics
import tempfile
import time
import urllib.request
from pathlib import Path

from benchmarks.membership.fleet import REPLICA_IDS, Fleet, wait_until
from mirabel.cluster.ports import PortReservation
from mirabel.common.errors import OperationError

TENSOR = {"name": "image", "datatype": "UINT8", "shape": [1, 28, 28], "data": [0] * 784}


def request_version(box_url):
    """Return the version that answers a request, or 0 if none does."""
    body = json.dumps({"inputs": [TENSOR]}).encode()
    url = f"{box_url}/v2/models/stop_crowding/infer"
    with contextlib.suppress(OSError), urllib.request.urlopen(url, body, timeout=10) as response:
        return int(json.load(response)["model_version"])
    return 0


def commit_version(fleet):
    """Return the new version, or 0 if the fleet cannot commit."""
    with contextlib.suppress(OperationError):
        return fleet.client.roll_back(1).model.version
    return 0


def run_trial(fleet, down_id):
    """Return the seconds until the box answers, and until the replicas commit."""
    [(box_id, box_url)] = fleet.box_urls.items()
    wait_until(fleet.is_ready)
    version = commit_version(fleet)
    wait_until(lambda: request_version(box_url) == version)
    fleet.stop_nodes(signal_number=signal.SIGKILL)
    time.sleep(0.5)  # the kernel kills the nodes' children
    start_s = time.monotonic()
    fleet.start_node(box_id)
    wait_until(lambda: request_version(box_url) == version)
    answered_s = time.monotonic()
    for replica_id in set(REPLICA_IDS) - {down_id}:
        fleet.start_node(replica_id)
    wait_until(lambda: commit_version(fleet) > version)
    committed_s = time.monotonic()
    fleet.start_node(down_id)
    return answered_s - start_s, committed_s - answered_s


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=10)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name, PortReservation() as ports:
        fleet = Fleet(Path(name), 1, ports, "--second-record-dir", Path(name, "records"))
        try:
            for node_id in [*REPLICA_IDS, *fleet.box_urls]:
                fleet.start_node(node_id, *["--bootstrap"] * (node_id in REPLICA_IDS))
            trials = [run_trial(fleet, REPLICA_IDS[index % 3]) for index in range(arguments.trials)]
        finally:
            fleet.stop_nodes()
    for event, times_s in zip(
        ("first answer", "first commit"), zip(*trials, strict=True), strict=True
    ):
        print(f"{event}: median {statistics.median(times_s):.2f} s, worst {max(times_s):.2f} s")


if __name__ == "__main__":
    main()
