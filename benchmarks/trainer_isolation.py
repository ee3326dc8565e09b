"""P5: compare latency and refusals at 250 requests/s with the trainer busy, stopped and dead.

    python benchmarks/trainer_isolation.py --output-dir results/trainer-isolation

The three states alternate on a real cluster. Each state's range over the repeats is the noise
against which the differences between states are judged.
"""

import argparse
import os
import sys
from itertools import pairwise
from pathlib import Path

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import numpy as np
from rich.console import Console

from mirabel.common.toml_files import convert_settings
from mirabel.harness.history.events import ComputeSample, read_events
from mirabel.harness.history.requests import Outcome, classify_outcomes, list_request_files
from mirabel.harness.runner.local_run import RunOptions, run_scenario
from mirabel.harness.scenario import Scenario

EVENT_KINDS = {"busy": None, "stopped": "pause", "dead": "crash"}
WARM_UP_S = 10


def create_scenario(phases, phase_s, box_count):
    events = [
        {"kind": EVENT_KINDS[state], "target": "trainer", "start_s": start_s, "duration_s": phase_s}
        for state, start_s in phases
        if state != "busy"
    ]
    # A drift gives the trainers something to learn, so that they use all the leftover.
    duration_s = phases[-1][1] + phase_s
    events.append(
        {"kind": "drift", "task": "stop_crowding", "start_s": 0, "duration_s": duration_s}
    )
    document = {
        "name": "trainer_isolation",
        "duration_s": duration_s,
        "box_count": box_count,
        "coordinator_count": 1,
        "round_period_s": 2 * duration_s,
        "traffic": {"rate_per_s": 250, "box_rate_sigma": 0, "label_fraction": 0.3},
        "events": events,
    }
    return convert_settings(document, Scenario, "trainer_isolation")


def measure_training_share(samples, start_s, end_s):
    trained_s = elapsed_s = 0.0
    for box_index in {sample.box_index for sample in samples}:
        selected = [s for s in samples if s.box_index == box_index and start_s < s.time_s < end_s]
        for first, second in pairwise(selected):
            trained_s += second.training_s - first.training_s
            elapsed_s += second.time_s - first.time_s
    return trained_s / elapsed_s


def print_phases(directory, phases, phase_s, deadline_ms):
    blocks = [block for file in list_request_files(directory) for block in file.read_blocks()]
    requests = np.concatenate(blocks)
    samples = read_events(directory).get_events(ComputeSample)
    print("trainer   training  requests  p50 ms  p99 ms  refused  missed")
    for state, start_s in sorted(phases):
        selected = requests[(requests["scheduled_us"] / 1e6 - start_s) // phase_s == 0]
        outcomes = classify_outcomes(selected, deadline_ms)
        p50, p99 = np.percentile(selected["latency_us"][outcomes <= Outcome.WRONG], [50, 99]) / 1e3
        print(
            f"{state:8}  {measure_training_share(samples, start_s, start_s + phase_s):8.1%}  "
            f"{len(selected):8,}  {p50:6.1f}  {p99:6.1f}  "
            f"{np.mean(outcomes == Outcome.REFUSED):7.2%}  {np.sum(outcomes >= Outcome.LATE):6}"
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--output-dir", type=Path, default=Path("results/trainer-isolation"))
    parser.add_argument("--boxes", type=int, default=6)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--phase-s", type=float, default=20)
    arguments = parser.parse_args()
    states = list(EVENT_KINDS) * arguments.repeats
    phases = [(state, WARM_UP_S + i * arguments.phase_s) for i, state in enumerate(states)]
    scenario = create_scenario(phases, arguments.phase_s, arguments.boxes)
    summary = run_scenario(scenario, arguments.output_dir, RunOptions(), Console(stderr=True))
    print_phases(arguments.output_dir, phases, arguments.phase_s, scenario.deadline_ms)
    print(*summary.violations, sep="\n")
    sys.exit(0 if summary.passed else 1)


if __name__ == "__main__":
    main()
