"""An accelerated soak: each process's memory and descriptors, and each store's size, by round.

    python benchmarks/resource_growth.py --output-dir results/growth

It plays many short rounds on a real cluster, with a surge and a new drift at intervals. Each
column is the median over a range of rounds, of the mean over the nodes. The default of 800 rounds
passes the last retention limit, which is 720 rounds.
"""

import argparse
import contextlib
import json
import math
import statistics
import subprocess
import sys
import time
from collections import Counter, defaultdict
from itertools import cycle, pairwise
from pathlib import Path

import psutil

from mirabel.cluster.layout import FleetLayout
from mirabel.common.errors import InputError
from mirabel.common.toml_files import convert_settings, encode_toml
from mirabel.harness.history.events import read_events
from mirabel.harness.scenario import Scenario

LABELS_PER_ROUND = 32  # of one box, so that it has an update even after a short round
SURGE_FACTOR = 6
TASK_NAMES = ("stop_crowding", "door_counting", "road_hazards")
# The first round of each column. Later columns have 100 rounds each.
FIRST_COLUMN_STARTS = (1, 3, 5, 9, 17, 33, 65)
MEASURED_BOX_COUNT_MAX = 20
SAMPLES_PER_ROUND = 2.3  # not an integer, so that the samples fall in every phase of a round


def create_scenario(round_count, period_s, box_count, rate_per_s, drift_interval):
    events = []
    first_rounds = range(2, round_count - drift_interval // 2, drift_interval)
    for first_round, (index, task) in zip(first_rounds, cycle(enumerate(TASK_NAMES))):
        event = {
            "start_s": first_round * period_s,
            "duration_s": drift_interval / 2 * period_s,
            "boxes": [index / len(TASK_NAMES), (index + 1) / len(TASK_NAMES)],
            "task": task,
        }
        events.append(event | {"kind": "surge", "rate_per_s": SURGE_FACTOR * rate_per_s})
        events.append(event | {"kind": "drift", "severity": 0.8})
    label_fraction = min(LABELS_PER_ROUND / (rate_per_s * period_s), 1.0)
    document = {
        "name": "resource_growth",
        "duration_s": round_count * period_s,
        "box_count": box_count,
        "round_period_s": period_s,
        "traffic": {
            "rate_per_s": rate_per_s,
            "label_fraction": label_fraction,
            "label_delay_s": 0.2,
        },
        "events": events,
    }
    return convert_settings(document, Scenario, "resource_growth")


def list_box_processes(node):
    roles = ("supervisor", "server", "agent", "trainer")
    return zip(roles, map(psutil.Process, node.pids), strict=False)


def list_replica_processes(node):
    for replica in map(psutil.Process, node.pids[:1]):
        yield "replica", replica
        for child in replica.children(recursive=True):
            yield "etcd" if child.name().startswith("etcd") else "workers", child


def measure_processes(processes):
    values = Counter()
    for role, process in processes:
        values[f"PSS MB: {role}"] += process.memory_full_info().pss / 1e6
        values[f"descriptors: {role}"] += process.num_fds()
    return values


def measure_stores(directory):
    """A store is a top-level entry of `directory`. Blobs are separated by their kind."""
    sizes = Counter()
    for path in directory.rglob("*"):
        store = path.relative_to(directory).parts[0]
        if store == "blobs":
            store += f"/*{path.suffix}"
        with contextlib.suppress(FileNotFoundError):
            if path.is_file():
                sizes[f"disk MB: {store}"] += path.stat().st_blocks * 512 / 1e6
    return sizes


def sample_cluster(layout):
    """Return the open round, and each quantity's mean over the nodes that have it."""
    nodes = layout.read_nodes()
    boxes = nodes.boxes[:: math.ceil(len(nodes.boxes) / MEASURED_BOX_COUNT_MAX)]
    means = Counter()
    for kind, group, list_processes in (
        ("coordinator", nodes.coordinators, list_replica_processes),
        ("box", boxes, list_box_processes),
    ):
        for node in group:
            values = measure_processes(list_processes(node))
            for name, value in (values | measure_stores(Path(node.data_dir))).items():
                means[f"{kind} {name}"] += value / len(group)
    manifests = Path(nodes.coordinators[0].data_dir).glob("blobs/*.manifest")
    return 1 + max((int(path.name.partition("-")[0]) for path in manifests), default=0), means


def print_table(samples, round_count):
    starts = [start for start in FIRST_COLUMN_STARTS if start <= round_count]
    ranges = list(pairwise([*starts, *range(101, round_count + 1, 100), round_count + 1]))
    columns = defaultdict(list)
    for round_number, values in samples:
        for start, end in ranges:
            if start <= round_number < end:
                columns[f"{start}-{end - 1}"].append(values)
    print(f"{'rounds':42}", *(f"{label:>7}" for label in columns))
    for name in sorted({name for _, values in samples for name in values}):
        medians = [statistics.median(item[name] for item in rows) for rows in columns.values()]
        if max(medians) >= 0.05:
            print(f"{name:42}", *(f"{median:7.1f}" for median in medians))


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--output-dir", type=Path, default=Path("results/growth"))
    parser.add_argument("--rounds", type=int, default=800)
    parser.add_argument("--period-s", type=float, default=2.0)
    parser.add_argument("--boxes", type=int, default=9)
    parser.add_argument("--rate-per-s", type=float, default=20.0, help="of a quiet box")
    parser.add_argument("--drift-interval", type=int, default=40, help="in rounds")
    arguments, run_options = parser.parse_known_args()  # the rest are for `mirabel run`
    directory = arguments.output_dir
    directory.mkdir(parents=True, exist_ok=True)
    scenario_file = directory / "resource_growth.toml"
    scenario = create_scenario(
        arguments.rounds,
        arguments.period_s,
        arguments.boxes,
        arguments.rate_per_s,
        arguments.drift_interval,
    )
    scenario_file.write_bytes(encode_toml(scenario))
    command = [sys.executable, "-m", "mirabel", "run", scenario_file, "--output-dir", directory]
    samples = []
    with (
        subprocess.Popen(command + run_options, stdout=sys.stderr) as process,
        (directory / "samples.jsonl").open("w") as sample_file,
    ):
        while process.poll() is None:
            with contextlib.suppress(InputError, psutil.Error):  # the cluster starts or stops
                samples.append(sample_cluster(FleetLayout(directory / "cluster")))
                print(json.dumps(samples[-1]), file=sample_file, flush=True)
            time.sleep(arguments.period_s / SAMPLES_PER_ROUND)
    print_table(samples, arguments.rounds)
    manifests = [event.manifest for event in read_events(directory).get_first_manifests().values()]
    variants = {
        (item.variant, item.created_version) for entry in manifests for item in entry.variants
    }
    print(f"{len(variants)} variants were created, and {len(manifests[-1].variants)} remain")
    sys.exit(process.returncode)


if __name__ == "__main__":
    main()
