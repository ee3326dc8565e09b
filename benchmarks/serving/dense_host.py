"""On-time answers, late requests and CPU time per request of `mirabel run`, by interval.

    taskset -c 0-1 python benchmarks/serving/dense_host.py --boxes 90
    taskset -c 0-1 python benchmarks/serving/dense_host.py --boxes 70 --hog-at-s 20
    python benchmarks/serving/dense_host.py --scenario rate_steps --interval-s 20

Without a scenario, three boxes in ten surge from the fifth second on. Further options go to
`mirabel run`. Run it as root.
"""

import argparse
import functools
import itertools
import json
import math
import os
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import numpy as np
import psutil
from stalls import DEADLINE_MS, count_causes, play_run, read_stalls

from mirabel.box.serving.priority import raise_priority
from mirabel.harness.history.events import ManifestObservation, ResourceSample, read_events
from mirabel.harness.history.requests import Outcome, classify_outcomes, list_request_files

HOG_PRIORITY, SAMPLER_PRIORITY = 40, 2
HOG_DURATION_S = 2
ROLES = ("server", "agent", "trainer")
SURGE_SCENARIO = """
name = "dense_host"
duration_s = 40

[[events]]
kind = "surge"
start_s = 5
duration_s = 35
boxes = [0.0, 0.3]
task = "stop_crowding"
rate_per_s = 250
"""


def sleep_until(clock, time_s):
    time.sleep(max(0.0, time_s - clock.get_time_s()))


def occupy_core(core, start_s, clock):
    os.sched_setaffinity(0, {core})
    raise_priority(0, HOG_PRIORITY)
    sleep_until(clock, start_s)
    while clock.get_time_s() < start_s + HOG_DURATION_S:
        pass


def read_cpu_time(pid):
    """Return the CPU time of all threads of `pid`, from its POSIX CPU clock."""
    try:
        return time.clock_gettime(~pid << 3 | 2)
    except OSError:
        return math.nan


def record_cpu_times(directory, interval_s, clock):
    """Append the totals of each role, and the cores' stolen and idle time, at each interval."""
    raise_priority(0, SAMPLER_PRIORITY)
    boxes = json.loads((directory / "cluster" / "cluster.json").read_text())["boxes"]
    with (directory / "cpu_times").open("w", buffering=1) as file:
        for index in itertools.count():
            sleep_until(clock, index * interval_s)
            totals_s = [sum(read_cpu_time(box[f"{role}_pid"]) for box in boxes) for role in ROLES]
            times_s = np.array([(core.steal, core.idle) for core in psutil.cpu_times(percpu=True)])
            print(*totals_s, *times_s[list(os.sched_getaffinity(0))].sum(axis=0), file=file)


def read_outcomes(directory):
    """Return the counts by second and outcome, and the late requests."""
    counts, late = np.zeros(10_000 * len(Outcome), np.int64), []
    for file in list_request_files(directory):
        for block in file.read_blocks():
            outcomes = classify_outcomes(block, DEADLINE_MS).astype(np.int64)
            cells = block["scheduled_us"] // 1_000_000 * len(Outcome) + outcomes
            counts += np.bincount(cells, minlength=len(counts))
            late.append(block[outcomes == Outcome.LATE])
    counts = counts.reshape(-1, len(Outcome))
    return counts[: np.flatnonzero(counts.any(axis=1))[-1] + 1], np.concatenate(late)


def print_intervals(directory, counts, events, interval_s):
    cpu_times_s = np.diff(np.loadtxt(directory / "cpu_times"), axis=0)
    samples = [item for item in events.get_events(ResourceSample) if item.group == "generator"]
    print(
        "from s  offered/s  on time/s  refused %    late  lost  "
        "us/request: server  agent  trainer  generator  stolen %  idle %"
    )
    for index, (*roles_s, stolen_s, idle_s) in enumerate(cpu_times_s[: len(counts) // interval_s]):
        start_s = index * interval_s
        row = counts[start_s : start_s + interval_s].sum(axis=0)
        correct, wrong, refused, late, lost, unreachable = row
        cores = [item.cpu_cores for item in samples if 0 < item.time_s - start_s - 2 <= interval_s]
        costs_us = 1e6 * np.array([*roles_s, interval_s * np.mean(cores or np.nan)]) / row.sum()
        total_s = interval_s * len(os.sched_getaffinity(0))
        print(
            f"{start_s:6}{row.sum() / interval_s:11.0f}{(correct + wrong) / interval_s:11.0f}"
            f"{100 * refused / row.sum():11.2f}{late:8}{lost + unreachable:6}"
            + "{:20.0f}{:7.0f}{:9.0f}{:11.0f}".format(*costs_us)
            + f"{100 * stolen_s / total_s:10.2f}{100 * idle_s / total_s:8.1f}"
        )


def print_late_requests(directory, late, offered_count):
    durations_ms = 1000 * np.diff(read_stalls(directory)[:, 1:])
    print(
        f"late: {len(late)} of {offered_count} ({len(late) / offered_count:.4%}); "
        f"stalls over 20 ms: {(durations_ms > 20).sum()}, the longest "
        f"{durations_ms.max(initial=0):.0f} ms"
    )
    if len(late):
        seconds = Counter((late["scheduled_us"] // 1_000_000).tolist())
        print(count_causes(directory, late), "worst seconds:", dict(seconds.most_common(6)))


def print_rounds(events):
    manifests = {
        item.manifest.round: item.manifest for item in events.get_events(ManifestObservation)
    }
    for number, manifest in sorted(manifests.items()):
        absent = {reason: len(boxes) for reason, boxes in manifest.absent.items()}
        if manifest.updates or manifest.rejected:
            print(
                f"round {number}: {manifest.status} after {manifest.commit_delay_s:.1f} s, "
                f"{len(manifest.updates)} updates counted, rejected "
                f"{dict(Counter(item.reason for item in manifest.rejected))}, absent {absent}"
            )


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--scenario")
    parser.add_argument("--interval-s", type=int, default=10)
    parser.add_argument("--hog-at-s", type=int, help="take half of the cores for 2 s at this time")
    parser.add_argument("--python", default=sys.executable, help="runs another release")
    parser.add_argument("--output-dir", type=Path, help="a new directory that keeps the results")
    arguments, run_options = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as name:
        scenario = Path(name, "dense_host.toml")
        scenario.write_text(SURGE_SCENARIO)
        directory = arguments.output_dir or Path(name, "results")
        directory.mkdir(parents=True)
        command = [arguments.python, "-m", "mirabel", "run", arguments.scenario or scenario]
        tasks = [functools.partial(record_cpu_times, directory, arguments.interval_s)]
        for core in sorted(os.sched_getaffinity(0))[::2] if arguments.hog_at_s else ():
            tasks.append(functools.partial(occupy_core, core, arguments.hog_at_s))
        play_run([*command, "--output-dir", directory, *run_options], directory, tasks)
        output = (directory / "output.log").read_text()
        if not (directory / "summary.json").exists():
            sys.exit(output[-2000:])
        for line, details in itertools.pairwise(output.splitlines()):
            if line.startswith(("P2  ", "P3  ", "P4  ", "P5  ", "load  ")):
                print(*line.split()[:2], details.strip())
        (counts, late), events = read_outcomes(directory), read_events(directory)
        print_rounds(events)
        print_intervals(directory, counts, events, arguments.interval_s)
        print_late_requests(directory, late, counts.sum())
        if arguments.hog_at_s:
            rows = counts[arguments.hog_at_s :][:14]
            percentages = 100 * rows[:, : Outcome.WRONG + 1].sum(axis=1) / rows.sum(axis=1)
            print("on time by second from the hog's start, %:", *percentages.round(1))


if __name__ == "__main__":
    main()
