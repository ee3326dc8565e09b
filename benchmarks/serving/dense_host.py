"""On-time answers and CPU time per request of `mirabel run`, by interval.

    taskset -c 0-1 python benchmarks/serving/dense_host.py --boxes 90
    python benchmarks/serving/dense_host.py --scenario rate_steps --interval-s 20

Without a scenario, three boxes in ten surge from the fifth second on. Further options go to
`mirabel run`, which is whichever version `python -m mirabel` finds.
"""

import argparse
import itertools
import json
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np

from mirabel.harness.history.requests import Outcome, classify_outcomes, list_request_files

DEADLINE_MS = 150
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


def read_cpu_samples(directory, group):
    """Return the times and the mean cores of the nodes in `group`."""
    lines = (directory / "history" / "runner.events").read_text().splitlines()
    samples = [json.loads(line) for line in lines if f'"group":"{group}"' in line]
    return np.array([(sample["time_s"], sample["cpu_cores"]) for sample in samples[1:]]).T


def print_intervals(directory, interval_s):
    rows, box_count = [], 0
    for file in list_request_files(directory):
        for block in file.read_blocks():
            outcomes = classify_outcomes(block, DEADLINE_MS).astype(np.int64)
            # The last column counts the late requests that the box replied to in time.
            is_lagged = block["latency_us"] - block["send_lag_us"] <= 1000 * DEADLINE_MS
            is_lagged &= (outcomes == Outcome.LATE) & (block["status"] != 504)
            first_cells = block["scheduled_us"] // round(1e6 * interval_s) * (len(Outcome) + 1)
            cells = np.append(first_cells + outcomes, first_cells[is_lagged] + len(Outcome))
            rows.append(np.bincount(cells, minlength=1000 * (len(Outcome) + 1)))
            box_count = max(box_count, block["box_index"].max() + 1)
    table = np.sum(rows, axis=0).reshape(-1, len(Outcome) + 1)
    times_s, box_cores = read_cpu_samples(directory, "box")
    print("from s  offered/s  on time/s  refused %    late (by send lag)  lost  box us/request")
    for index in np.flatnonzero(table.any(axis=1)):
        correct, wrong, refused, late, lost, unreachable, lagged = table[index]
        offered, start_s = table[index, :-1].sum(), index * interval_s
        is_inside = (start_s + 2 < times_s) & (times_s <= start_s + interval_s + 2)
        cpu_s = box_count * interval_s * box_cores[is_inside].mean() if is_inside.any() else np.nan
        print(
            f"{start_s:6.0f}{offered / interval_s:11.0f}{(correct + wrong) / interval_s:11.0f}"
            f"{100 * refused / offered:11.2f}{late:8}{lagged:14}{lost + unreachable:6}"
            f"{1e6 * cpu_s / offered:16.0f}"
        )
    late_count, offered = table[:, Outcome.LATE].sum(), table[:, :-1].sum()
    print(f"late: {late_count} of {offered} ({late_count / offered:.4%})")


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--scenario")
    parser.add_argument("--interval-s", type=float, default=10)
    arguments, run_options = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as name:
        scenario, output_directory = Path(name, "dense_host.toml"), Path(name, "results")
        scenario.write_text(SURGE_SCENARIO)
        command = [sys.executable, "-m", "mirabel", "run", arguments.scenario or scenario]
        command += ["--output-dir", output_directory, *run_options]
        output = subprocess.run(command, capture_output=True, text=True)
        if not (output_directory / "summary.json").exists():
            sys.exit(output.stdout[-1000:] + output.stderr[-1000:])
        lines = output.stdout.splitlines()
        for line, details in itertools.pairwise(lines):
            if line.startswith(("P5  ", "load  ")):
                print(*line.split()[:2], details.strip())
        print_intervals(output_directory, arguments.interval_s)


if __name__ == "__main__":
    main()
