"""Reduce one machine's samples, logs and requests to a small file for `report.py`.

    python benchmarks/timeline/collect.py --samples samples.jsonl --part part-1 --logs boxes.log \\
        --output timeline.json.xz

`--part` is the output directory of `mirabel load` or `mirabel run`. Run this on that machine,
before it restarts.
"""

import argparse
import contextlib
import json
import lzma
import math
import time
from collections import defaultdict
from datetime import datetime
from pathlib import Path

import msgspec
import numpy as np

from mirabel.harness.clock import RunClock
from mirabel.harness.events import Drift
from mirabel.harness.history.histogram import DurationHistogram
from mirabel.harness.history.requests import (
    STATUS_ANSWERED,
    STATUS_EXPIRED,
    Outcome,
    classify_outcomes,
    list_request_files,
)
from mirabel.harness.history.run import get_history_directory, read_run_info
from mirabel.harness.runner.remote_run import PART_FILE_NAME, Part
from mirabel.harness.scenario import Scenario

PER_BOX_ROLES = ("agent", "trainer")
OMITTED_FIELDS = ("logger", "digest", "traceback", "warnings", "runtime", "precision")
TEXT_LENGTH_MAX = 80


def read_json_lines(path, prefix='{"time"'):
    """Skip whatever a power loss has torn, or another program has printed."""
    with path.open(errors="replace") as file:
        for line in file:
            with contextlib.suppress(ValueError):
                yield json.loads(line[line.rindex(prefix) :])


def reduce_logs(paths):
    entries = []
    for path in paths:
        for entry in read_json_lines(path):
            entry["time"] = round(datetime.fromisoformat(entry["time"]).timestamp(), 3)
            entry = {key: value for key, value in entry.items() if key not in OMITTED_FIELDS}
            for key, value in entry.items():
                if isinstance(value, str):
                    entry[key] = value[:TEXT_LENGTH_MAX]
                elif isinstance(value, float):
                    entry[key] = round(value, 3)
            entries.append(entry)
    return sorted(entries, key=lambda entry: (entry["node"], entry["time"]))


def compute_increments(times, totals, name):
    """Return one process's hundredths of a second in each interval: running, and in a run queue."""
    rows = np.array([item.get(name, (0, 0)) for item in totals], float).T
    running_ms, queued_ms = np.maximum.accumulate(rows, axis=1)
    # The kernel adds a wait only when it ends, so a long one is moved to the intervals before.
    elapsed_ms = 1000 * (times - times[0])
    if name.startswith(PER_BOX_ROLES):
        queued_ms = np.maximum.accumulate((queued_ms - elapsed_ms)[::-1])[::-1] + elapsed_ms
    return np.diff(np.array([running_ms, queued_ms]) / 10, axis=1)


def round_increments(increments):
    return np.diff(increments.cumsum(axis=-1).round(), prepend=0).astype(int).tolist()


def reduce_samples(path):
    samples = list(read_json_lines(path))
    times, totals = np.array([x["time"] for x in samples]), [x["processes"] for x in samples]
    names = {name for item in totals for name in item}
    # A box's process is named after its role only once the trainer runs.
    names -= {x for x in names - totals[-1].keys() if sum(x in item for item in totals) < 10}
    processes = defaultdict(float)
    for name in names:
        role = name.split("/")[0]
        key = role if role in ("server", "supervisor", "generator") else name
        processes[key] += compute_increments(times, totals, name)
    start_times = {}
    for sample in reversed(samples):
        start_times |= sample.get("box_start_times", {})
    return {
        "core_count": samples[0]["core_count"],
        "times": times.round(2).tolist(),
        "machine": {
            key: np.diff([x["machine"][key] for x in samples]).clip(0).round(2).tolist()
            for key in samples[0]["machine"]
        },
        "processes": {name: round_increments(values) for name, values in processes.items()},
        "box_start_times": start_times,
    }


def read_scenario(directory):
    """Return the scenario, and the Unix time at which its traffic started."""
    if (path := get_history_directory(directory) / PART_FILE_NAME).exists():
        part = msgspec.json.decode(path.read_bytes(), type=Part)
        return part.scenario, part.start_time
    cluster = directory / "cluster"
    scenario = msgspec.json.decode((cluster / "scenario.json").read_bytes(), type=Scenario)
    return scenario, time.time() - RunClock(cluster / "clock").get_time_s()


def reduce_requests(directory):
    """The drift is the scenario's first, together with any others that start at the same time."""
    run, (scenario, start_time) = read_run_info(directory), read_scenario(directory)
    drifts = scenario.select_events(Drift)
    is_drifted = np.zeros((run.box_count, len(run.task_names)), bool)
    for drift in (item for item in drifts if item.start_s == drifts[0].start_s):
        tasks = [drift.task not in run.task_names or drift.task == x for x in run.task_names]
        is_drifted[list(drift.select_boxes(run.box_count))] |= np.array(tasks)
    latencies, second_count = DurationHistogram(), math.ceil(run.duration_s) + 1
    counts = np.zeros((2, second_count, len(Outcome)), np.int64)  # of the others, and the drifted
    by_version = defaultdict(lambda: np.zeros(2, np.int64))  # correct and wrong, in the drift
    for file in list_request_files(directory):
        for block in file.read_blocks():
            outcomes = classify_outcomes(block, run.deadline_ms)
            is_admitted = np.isin(block["status"], (STATUS_ANSWERED, STATUS_EXPIRED))
            latencies.add_durations(block["latency_us"][is_admitted])
            seconds = block["scheduled_us"] // 1_000_000
            rows = is_drifted[block["box_index"], block["task_index"]]
            cells = (rows * second_count + seconds) * len(Outcome) + outcomes
            counts += np.bincount(cells, minlength=counts.size).reshape(counts.shape)
            rows &= (drifts[0].start_s <= seconds) & (seconds < drifts[0].end_s)
            rows &= outcomes <= Outcome.WRONG
            for version in np.unique(versions := block["version"][rows]).tolist():
                by_version[version] += np.bincount(outcomes[rows][versions == version], minlength=2)
    return {
        "start_time": start_time,
        "onset_s": drifts[0].start_s,
        "round_period_s": scenario.round_period_s,
        "label_delay_s": scenario.traffic.label_delay_s,
        "drifted_box_ids": [run.box_ids[index] for index in np.flatnonzero(is_drifted.any(1))],
        "latency_counts": latencies.counts.tolist(),
        "latency_max_ms": latencies.max_ms,
        "outcome_counts": counts.tolist(),
        "counts_by_version": {key: value.tolist() for key, value in by_version.items()},
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--samples", type=Path, required=True)
    parser.add_argument("--part", type=Path)
    parser.add_argument("--logs", type=Path, nargs="*", default=[])
    parser.add_argument("--output", type=Path, required=True)
    arguments = parser.parse_args()
    result = reduce_samples(arguments.samples) | {"logs": reduce_logs(arguments.logs)}
    result["requests"] = arguments.part and reduce_requests(arguments.part)
    arguments.output.write_bytes(lzma.compress(msgspec.json.encode(result)))


if __name__ == "__main__":
    main()
