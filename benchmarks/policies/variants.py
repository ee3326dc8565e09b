"""Simulate the workloads in which drifts start, end and return, and check the goals for variants.

    python benchmarks/policies/variants.py --datasets fashion-mnist.npz --output-dir DIR

To compare with another release, run this with its sources on PYTHONPATH, `--policies dpp` and
another directory, and pass that directory as --previous. To use N machines, run with --shard I N on
each, copy the directories into one, and pass --report-only.
"""

import argparse
import itertools
import os
import sys
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
os.environ.setdefault("OMP_NUM_THREADS", "1")
sys.path.append(str(Path(__file__).parents[2] / "examples" / "fashion_mnist"))

import numpy as np
from msgspec.structs import replace
from suite import MODELS

from mirabel.harness.comparison.experiments import Experiment, Result, read_results, run_experiments
from mirabel.harness.scenario import Scenario, load_scenario

# Those after `mislabelling` are from docs/policies.md, and would show a regression.
SCENARIOS = (
    *("drift_returns", "drifts_end", "boot_at_night", "night_after_boot", "dusk", "moving_drift"),
    *("mild_drift", "six_drifts", "ordinary_day", "mislabelling", "stadium_exit", "storm"),
    *("two_drifts", "two_tilts", "drift_only", "minority", "scarce_labels", "budget_315"),
    "long_drift",
)
SCENARIO_DIRECTORY = Path(__file__).parents[2] / "src" / "mirabel" / "harness" / "scenarios"
BOX_COUNT = 30
BOOT_DELAY_S = 240  # `night_after_boot` is `boot_at_night`, this much later
ROUND_PERIOD_S = 120
END_TIMES_S = {"drift_returns": 600, "drifts_end": 600, "boot_at_night": 480}
RETURN_TIME_S = 840  # in `drift_returns`

Runs = dict[int, Result]  # by seed


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--output-dir", type=Path, required=True)
    parser.add_argument("--previous", type=Path, help="the results of another release")
    parser.add_argument("--datasets", nargs="*", type=Path, default=(), help="beside synthetic")
    parser.add_argument("--policies", nargs="+", default=("dpp", "frozen"))
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=SCENARIOS)
    parser.add_argument("--models", nargs="+", choices=MODELS, default=("perceptron", "convnet"))
    parser.add_argument("--seeds", nargs="+", type=int, default=range(301, 306))
    parser.add_argument("--shard", nargs=2, type=int, default=(0, 1), metavar=("I", "N"))
    parser.add_argument("--report-only", action="store_true")
    return parser.parse_args()


def create_scenario(name: str, seed: int, dataset: Path | None, model: str | None) -> Scenario:
    if name == "night_after_boot":
        scenario = create_scenario("boot_at_night", seed, dataset, model)
        events = tuple(replace(event, start_s=BOOT_DELAY_S) for event in scenario.events)
        return replace(scenario, name=name, events=events)
    path = SCENARIO_DIRECTORY / f"{name}.toml"
    return load_scenario(path, seed, None if name == "mislabelling" else BOX_COUNT, dataset, model)


def list_experiments(arguments: argparse.Namespace) -> list[Experiment]:
    """Return this shard's experiments. Neighbours share version 1 and the pools."""
    experiments = [
        Experiment(create_scenario(name, seed, dataset, MODELS[model]), policy)
        for seed, dataset, model, name, policy in itertools.product(
            arguments.seeds,
            (None, *arguments.datasets),
            arguments.models,
            arguments.scenarios,
            arguments.policies,
        )
    ]
    index, count = arguments.shard
    return experiments[len(experiments) * index // count : len(experiments) * (index + 1) // count]


def group_results(directory: Path | None, policy: str) -> dict[tuple[str, str, str], Runs]:
    """Return the runs by scenario, model and data."""
    groups = defaultdict(dict)
    for result in read_results(directory) if directory else ():
        if result.policy == policy:
            model = next(name for name, factory in MODELS.items() if factory == result.model)
            groups[result.scenario, model, result.data][result.seed] = result
    return groups


def compute_bad_answers(runs: Runs) -> float:
    return 100 * float(np.mean([run.metrics.bad_answer_rate for run in runs.values()]))


def compute_losses(runs: Runs, frozen: Runs, group: str) -> np.ndarray:
    """Return, by seed and round, the points by which the group's error exceeds `frozen`'s."""
    losses = [
        [
            np.subtract(rates, frozen[seed].metrics.error_rates[name])
            for name, rates in run.metrics.error_rates.items()
            if name.startswith(group)
        ]
        for seed, run in runs.items()
    ]
    return 100 * np.mean(losses, axis=1) if losses[0] else np.empty((0, 0))


def compute_drifted_error(runs: Runs, time_s: float) -> float:
    """Return the drifted tasks' error in the round that starts at `time_s`."""
    index = round(time_s / ROUND_PERIOD_S)
    return 100 * float(np.mean([r.metrics.error_rates["drifted"][index] for r in runs.values()]))


def list_return_delays(runs: Runs) -> Iterator[float]:
    """Yield, for each box that served a variant in the first night, how soon it does again."""
    for run in runs.values():
        switches = [switch for switch in run.metrics.switches if switch.variant]
        for index in {item.box_index for item in switches if item.time_s < RETURN_TIME_S}:
            times_s = (item.time_s for item in switches if item.box_index == index)
            yield min((s - RETURN_TIME_S for s in times_s if s >= RETURN_TIME_S), default=np.inf)


def list_goals(
    key: tuple[str, str, str], results: dict, frozen: Runs, previous: Runs
) -> Iterator[tuple[str, float, float]]:
    """Yield the name, the value and the limit of each goal that applies to a workload."""
    name, runs = key[0], results[key]
    if previous:
        yield (
            "points over the previous release",
            compute_bad_answers(runs) - compute_bad_answers(previous),
            0.5,
        )
    limits = {"side": (1, 3), "undrifted": (1, np.inf) if name == "mislabelling" else (0.3, 1.5)}
    for group, (mean_limit, round_limit) in limits.items():
        losses = compute_losses(runs, frozen, group)
        if losses.size and not (group == "side" and name.startswith("budget")):
            yield f"{group} loss", losses.mean(), mean_limit
            yield f"{group} loss in the worst round", losses.max(), round_limit
    if name in END_TIMES_S:
        errors = [compute_drifted_error(item, END_TIMES_S[name]) for item in (runs, frozen)]
        yield "loss in the round after the end", errors[0] - errors[1], 2
    if name == "drift_returns":
        delays_s = list(list_return_delays(runs))
        yield (
            "seconds to the variant, 90th percentile",
            np.quantile(delays_s, 0.9, method="lower"),
            10,
        )
    if name == "boot_at_night" and (later := results.get(("night_after_boot", *key[1:]))):
        time_s = 2 * ROUND_PERIOD_S  # after two commits
        errors = (
            compute_drifted_error(runs, time_s),
            compute_drifted_error(later, BOOT_DELAY_S + time_s),
        )
        yield "error over a later start", errors[0] - errors[1], 3
    if name == "ordinary_day":
        yield "points over frozen", compute_bad_answers(runs) - compute_bad_answers(frozen), 0.2
        counts = [len({item.box_index for item in r.metrics.switches}) for r in runs.values()]
        yield "% of boxes that leave the stable model", 100 * np.mean(counts) / BOX_COUNT, 2


def print_report(directory: Path, previous_directory: Path | None) -> bool:
    """Print each workload's bad-answer rates and goals, and return whether all are met."""
    results, frozen = (group_results(directory, policy) for policy in ("dpp", "frozen"))
    previous, are_met = group_results(previous_directory, "dpp"), []
    for key in sorted(results, key=lambda key: (SCENARIOS.index(key[0]), key)):
        groups = {"dpp": results[key], "previous": previous[key], "frozen": frozen[key]}
        rates = (
            f"{name} {compute_bad_answers(runs):.2f}%" for name, runs in groups.items() if runs
        )
        print(*key, f"({len(results[key])} seeds):", ", ".join(rates))
        for name, value, limit in list_goals(key, results, frozen[key], previous[key]):
            are_met.append(value <= limit)
            print(f"    {name}: {value:.2f}", "" if are_met[-1] else f"MISSED, limit {limit}")
    print(f"{sum(are_met)} of {len(are_met)} goals are met")
    return all(are_met)


def main() -> None:
    arguments = parse_arguments()
    if not arguments.report_only:
        core_count = len(os.sched_getaffinity(0))
        run_experiments(list_experiments(arguments), arguments.output_dir, core_count)
    is_complete = arguments.shard[1] == 1 and "frozen" in arguments.policies
    if is_complete and not print_report(arguments.output_dir, arguments.previous):
        sys.exit(1)


if __name__ == "__main__":
    main()
