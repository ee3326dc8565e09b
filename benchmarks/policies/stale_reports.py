"""The task weights under stale reports, beside naive max-weight on the same reports.

    python benchmarks/policies/stale_reports.py --output-dir DIR

Simulates the stale_reports scenario three times: as it is, with reports 30 s stale, and with two
crashes of the leader. Prints a Markdown table and writes DIR/stale-reports.png.
"""

import argparse
import itertools
import os
from pathlib import Path

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import numpy as np
from matplotlib.figure import Figure
from msgspec.structs import replace

from mirabel.harness.comparison.experiments import parse_policy
from mirabel.harness.data.scenes import SYNTHETIC_SPEC
from mirabel.harness.events import Crash, ReportDelay, Surge
from mirabel.harness.scenario import Scenario, load_scenario
from mirabel.harness.simulation.messages import DeliveredReport
from mirabel.harness.simulation.simulation import simulate_scenario
from mirabel.scheduling.controller import ControllerSettings, TaskWeightController

TASK_COUNT = len(SYNTHETIC_SPEC.tasks)
SETTLED_DISTANCE_MAX = 0.05  # for every weight, from its steady value
# Demand counts as steady from this long after a surge starts until it ends.
TRANSIENT_S = 90


def create_cases(scenario: Scenario) -> dict[str, Scenario]:
    surges = scenario.select_events(Surge)
    (delay,) = scenario.select_events(ReportDelay)
    # One crash while the weights are moving, and one while they are steady.
    crashes = [
        Crash(start_s=start_s, duration_s=30, target="coordinator:leader")
        for start_s in (surges[1].start_s + 15, surges[1].start_s + 170)
    ]
    return {
        "10 s stale": scenario,
        "30 s stale": replace(scenario, events=(*surges, replace(delay, delay_s=30, jitter_s=12))),
        "10 s stale, 2 leader changes": replace(scenario, events=(*scenario.events, *crashes)),
    }


def group_by_second(reports: list[DeliveredReport], duration_s: float):
    seconds = [[] for _ in range(int(duration_s))]
    for item in sorted(reports, key=lambda item: item.time_s):
        seconds[int(item.time_s)].append(item)
    return seconds


def replay_controller(seconds, settings: ControllerSettings) -> np.ndarray:
    """Return the weights at the end of each second."""
    controller = TaskWeightController([1.0] * TASK_COUNT, settings)
    weights = []
    for second, items in enumerate(seconds, 1):
        for item in items:
            controller.observe_report(str(item.box_index), item.report, item.time_s)
        weights.append(controller.advance(second).weights)
    return np.array(weights)


def replay_max_weight(seconds, floor_share: float) -> np.ndarray:
    """Give all compute above the floor to the task with the longest reported queue.

    Each box keeps a queue per task, which its wrong answers fill and the share granted drains.
    Their total service equals their total arrivals, as in the product's controller.
    """
    granted = np.zeros((len(seconds) + 1, TASK_COUNT))  # cumulative shares
    latest, queues = {}, {}
    for second, items in enumerate(seconds):
        for item in items:
            report, previous = item.report, latest.setdefault(item.box_index, item.report)
            if report.sequence > previous.sequence:
                arrivals = np.subtract(report.wrong, previous.wrong)
                service = granted[int(report.uptime_s)] - granted[int(previous.uptime_s)]
                service *= arrivals.sum() / max(service.sum(), 1)
                queue = queues.get(item.box_index, 0) + arrivals - service
                latest[item.box_index], queues[item.box_index] = report, queue
        granted[second + 1] = granted[second]
        granted[second + 1, np.argmax(sum(queues.values()))] += 1
    return floor_share / TASK_COUNT + (1 - floor_share) * np.diff(granted, axis=0)


def measure_stability(scenario: Scenario, weights: np.ndarray) -> tuple[float, list[str]]:
    """Return the total variation per minute under steady demand, and each surge's settling time."""
    changes, settling_times = [], []
    for surge in scenario.select_events(Surge):
        during = weights[int(surge.start_s) : int(surge.end_s)]
        steady = during[TRANSIENT_S:]
        changes += list(np.abs(np.diff(steady, axis=0)).sum(axis=1) / 2)
        distances = np.abs(during - steady.mean(axis=0)).max(axis=1)
        settled_s = np.flatnonzero(distances > SETTLED_DISTANCE_MAX).max(initial=-1) + 2
        settling_times.append("never" if settled_s > len(during) - 30 else f"{settled_s} s")
    return 60 * float(np.mean(changes)), settling_times


def plot_weights(path: Path, scenario: Scenario, series: dict[str, dict[str, np.ndarray]]) -> None:
    figure = Figure((12, 7), layout="constrained")
    grid = figure.subplots(len(series), 2, sharex=True, sharey=True)
    names = ("drift-plus-penalty", "naive max-weight")
    for axes, (case, name) in zip(grid.flat, itertools.product(series, names), strict=True):
        axes.set(ylim=(0, 1), ylabel="weight")
        if name not in series[case]:
            axes.set_axis_off()
            continue
        lines = axes.plot(series[case][name], linewidth=1.2)
        for surge in scenario.select_events(Surge):
            color = f"C{SYNTHETIC_SPEC.task_names.index(surge.task)}"
            axes.axvspan(surge.start_s, surge.end_s, color=color, alpha=0.08)
        axes.set_title(f"{name}, {case}")
    grid[-1, 0].set_xlabel("time, s (shaded: that task surges)")
    grid[-1, 1].legend(lines, SYNTHETIC_SPEC.task_names, loc="center")
    figure.savefig(path, dpi=80)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output-dir", type=Path, required=True)
    parser.add_argument("--policy", default="dpp")
    parser.add_argument("--boxes", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=101)
    arguments = parser.parse_args()
    arguments.output_dir.mkdir(parents=True, exist_ok=True)
    policy = parse_policy(arguments.policy)
    scenario = load_scenario("stale_reports", arguments.seed, arguments.boxes)
    print("| reports | controller | variation per minute | settling | late or lost |")
    print("| --- " * 5 + "|")
    series = {}
    for case, variant in create_cases(scenario).items():
        boxes = []
        metrics = simulate_scenario(variant, policy, on_round=boxes.extend)
        series[case] = {"drift-plus-penalty": np.array(metrics.task_weights)[:, 1:]}
        if not variant.select_events(Crash):
            reports = [report for box in boxes for report in box.reports]
            seconds = group_by_second(reports, scenario.duration_s)
            settings = replace(policy.controller, backlog_weight=0.0)
            series[case]["the same without backlog"] = replay_controller(seconds, settings)
            series[case]["naive max-weight"] = replay_max_weight(seconds, settings.floor_share)
        for name, weights in series[case].items():
            variation, settling_times = measure_stability(scenario, weights)
            missed = metrics.missed_count if name == "drift-plus-penalty" else "-"
            print(f"| {case} | {name} | {variation:.3f} | {', '.join(settling_times)} | {missed} |")
    plot_weights(arguments.output_dir / "stale-reports.png", scenario, series)


if __name__ == "__main__":
    main()
