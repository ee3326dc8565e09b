"""Upgrade a fleet under traffic, node by node as the runbook says, and check that nothing is lost.

    git clone --quiet . build/released && git -C build/released checkout eedcd8e
    python -m benchmarks.membership.rolling_upgrade --old-source build/released/src

The old version creates and starts three TLS replicas and the boxes. The run fails if a promise is
broken, if a request is late or lost (even one that a stopping box had admitted), or if a stage with
a majority on one release has no round that commits or that the gate refuses. A box refuses
connections while it restarts, and a request can cross the close of its connection after the box has
stopped admitting. Both are counted.
"""

import argparse
import contextlib
import functools
import json
import shutil
import subprocess
import sys
import time
from pathlib import Path

import tomli_w

from benchmarks.membership.fleet import COMMAND, REPLICA_IDS, ROUND_PERIOD_S, Fleet, wait_until
from mirabel.cluster.ports import PortReservation
from mirabel.harness.history.requests import Outcome, classify_outcomes, list_request_files

STAGE_DURATION_S = 3 * ROUND_PERIOD_S
DEADLINE_MS = 150
# After SIGTERM a box refuses every request, and closes its idle connections from 0.2 s on.
DRAIN_START_S = 0.15


def is_waiting_for_peers(fleet, replica_id):
    return any(
        getattr(status, "id", None) == replica_id
        and "without a reply" in str(status.waiting_reason)
        for status in fleet.client.get_statuses().values()
    )


def upgrade_nodes(fleet, stages):
    """Return the restarts as faults for `mirabel merge`, the stages with no progress, and when
    each old process got SIGTERM and exited."""
    faults, problems, drains = [], [], {}
    for node_ids in stages:
        for node_id in node_ids:
            start_time = time.time()
            fleet.stop_nodes([node_id])
            drains[node_id] = start_time, time.time()
            fleet.start_node(node_id)
            if node_id in REPLICA_IDS[:-1]:  # it is ready only once the last replica is upgraded
                wait_until(functools.partial(is_waiting_for_peers, fleet, node_id))
            else:
                wait_until(fleet.is_ready)
            times = {"start_time": start_time, "end_time": time.time()}
            faults.append({"kind": "crash", "nodes": [node_id], **times})
            print(f"upgraded {node_id} in {time.time() - start_time:.1f} s", flush=True)
        if REPLICA_IDS[1] in node_ids:  # no majority runs one release
            time.sleep(STAGE_DURATION_S)
            continue
        open_round = fleet.get_open_round()
        time.sleep(STAGE_DURATION_S)
        # The gate may rightly refuse a step. Any other reason for a skip is no progress.
        if not any(
            item.updates
            or (item.reason or "").startswith(("validation_failed", "too_few_contributors"))
            for item in fleet.client.list_manifests(open_round - 1)
        ):
            problems.append(f"no round reached the gate in the stage that upgraded {node_ids}")
    return faults, problems, drains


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
        faults, problems, drains = upgrade_nodes(fleet, stages)
        if time.time() > start_time + duration_s + STAGE_DURATION_S / 2:
            problems.append("the traffic ended before the upgrade did")
    if load.returncode:
        sys.exit("the load generator failed")
    (directory / "faults.toml").write_text(tomli_w.dumps({"faults": faults}))
    return problems, {key: [item - start_time for item in times] for key, times in drains.items()}


def count_resets_after_drain(results_directory, box_ids, drains_s):
    """Count the unanswered requests that were sent to a box which no longer admitted any."""
    count = 0
    for file in list_request_files(results_directory):
        for requests in file.read_blocks():
            for request in requests[classify_outcomes(requests, DEADLINE_MS) == Outcome.LOST]:
                stop_s, exit_s = drains_s[box_ids[request["box_index"]]]
                count += stop_s + DRAIN_START_S < request["scheduled_us"] / 1e6 < exit_s
    return int(count)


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
        fleet = Fleet(directory, arguments.boxes, ports, old_source=arguments.old_source.absolute())
        stack.callback(shutil.rmtree, directory / "data")
        stack.callback(fleet.stop_nodes)
        for node_id in [*REPLICA_IDS, *fleet.box_urls]:
            fleet.start_node(node_id, *["--bootstrap"] * (node_id in REPLICA_IDS), is_old=True)
        wait_until(fleet.is_ready)
        problems, drains_s = play_upgrade(fleet, directory, arguments.boxes_first)
    log_directory = fleet.layout.get_log_file("any").parent
    merge = subprocess.run(
        [
            *(*COMMAND, "merge", directory / "part", "--faults", directory / "faults.toml"),
            *("--box-logs", log_directory, "--output-dir", directory / "results"),
        ]
    )
    summary = json.loads((directory / "results/summary.json").read_text())
    summary["reset"] = count_resets_after_drain(
        directory / "results", list(fleet.box_urls), drains_s
    )
    summary["lost"] -= summary["reset"]
    problems += [f"{summary[key]} requests were {key}" for key in ("late", "lost") if summary[key]]
    if not summary["rounds_committed"]:
        problems.append("no round committed")
    problems += [
        f"traceback in {path.name}"
        for path in log_directory.iterdir()
        if b"Traceback (most recent call last)" in path.read_bytes()
    ]
    print({key: summary[key] for key in ("offered", "unreachable", "reset", "rounds_committed")})
    print(*problems or ["nothing was lost"], sep="\n")
    sys.exit(1 if problems or merge.returncode else 0)


if __name__ == "__main__":
    main()
