"""List every late request of a run on several machines, with the stalls of its machine.

    python benchmarks/late_requests.py record > PART/stalls.txt    # as root, beside `mirabel load`
    python benchmarks/late_requests.py explain RESULTS PART... > late.csv

A stall is a time in which a process of the highest priority on one vCPU did not run. RESULTS is the
output of `mirabel merge`, whose faults exempt the requests of a killed box.
"""

import argparse
import csv
import multiprocessing
import os
import sys
import time
from collections import Counter
from pathlib import Path

import msgspec
import numpy as np
import psutil

from mirabel.harness.checks.exemptions import NO_CAUSE, Exemptions
from mirabel.harness.history.events import Injection, read_events
from mirabel.harness.history.requests import Outcome, classify_outcomes, list_request_files
from mirabel.harness.history.run import get_history_directory, read_run_info
from mirabel.harness.runner.remote_run import PART_FILE_NAME, Part

WAKE_INTERVAL_S = 0.005
# A shorter delay explains nothing, since a box's margin should cover it.
DELAY_MS_MIN = 10.0
COLUMNS = "machine box time_s status latency_ms send_lag_ms stall_ms earlier_stall_ms cause"


def record_core_stalls(core):
    """Print the core, the Unix times and the steal time of each stall, until the parent exits."""
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(90))
    parent_pid, woke_at = os.getppid(), time.time()
    while os.getppid() == parent_pid:
        time.sleep(WAKE_INTERVAL_S)
        due_at, woke_at = woke_at + WAKE_INTERVAL_S, time.time()
        if woke_at - due_at > WAKE_INTERVAL_S:
            steal_s = psutil.cpu_times(percpu=True)[core].steal
            os.write(sys.stdout.fileno(), f"{core} {due_at:.4f} {woke_at:.4f} {steal_s}\n".encode())


def measure_stall_ms(stalls, start_time, end_time):
    """Return the longest time for which one vCPU was stalled within the interval."""
    overlaps_s = np.minimum(stalls[:, 2], end_time) - np.maximum(stalls[:, 1], start_time)
    return 1000 * np.bincount(stalls[:, 0].astype(int), overlaps_s.clip(0)).max(initial=0)


def select_cause(overrun_ms, send_lag_ms, stall_ms):
    if stall_ms >= max(overrun_ms, DELAY_MS_MIN):
        return "host_stall"
    return "sent_late" if send_lag_ms >= max(overrun_ms, DELAY_MS_MIN) else "unexplained"


def explain_part(directory, run, exemptions):
    part_file = get_history_directory(directory) / PART_FILE_NAME
    start_time = msgspec.json.decode(part_file.read_bytes(), type=Part).start_time
    stalls = np.fromfile(directory / "stalls.txt", sep=" ").reshape(-1, 4)
    for file in list_request_files(directory):
        for block in file.read_blocks():
            missed = block[classify_outcomes(block, run.deadline_ms) >= Outcome.LATE]
            for request in missed[exemptions.find_causes(missed) == NO_CAUSE]:
                time_s, latency_ms = request["scheduled_us"] / 1e6, request["latency_us"] / 1000
                due_at, lag_ms = start_time + time_s, request["send_lag_us"] / 1000
                stall_ms = measure_stall_ms(stalls, due_at, due_at + latency_ms / 1000)
                earlier_ms = measure_stall_ms(stalls, due_at - 1, due_at)
                yield (
                    directory.name,
                    request["box_index"],
                    f"{time_s:.3f}",
                    request["status"],
                    *(f"{value:.1f}" for value in (latency_ms, lag_ms, stall_ms, earlier_ms)),
                    select_cause(latency_ms - run.deadline_ms, lag_ms, stall_ms),
                )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("record")
    explain = commands.add_parser("explain")
    explain.add_argument("results", type=Path)
    explain.add_argument("parts", type=Path, nargs="+")
    options = parser.parse_args()
    if options.command == "record":
        for core in os.sched_getaffinity(0):
            multiprocessing.Process(target=record_core_stalls, args=(core,)).start()
        return
    run = read_run_info(options.results)
    exemptions = Exemptions(run, read_events(options.results).get_events(Injection))
    rows = [row for directory in options.parts for row in explain_part(directory, run, exemptions)]
    csv.writer(sys.stdout, lineterminator="\n").writerows([COLUMNS.split(), *rows])
    print(dict(Counter(row[-1] for row in rows)), file=sys.stderr)


if __name__ == "__main__":
    main()
