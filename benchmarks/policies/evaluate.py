"""Simulate every policy on every scenario, on both data sets, and check the goals for `dpp`.

    python benchmarks/policies/evaluate.py --output-dir DIR

The defaults are the published comparison, on seeds that nothing was tuned on. To tune, pass other
seeds, several variants and --rank:

    ... --rank --seeds 1 2 3 --policies oracle lazy-fedavg,training.learning_rate={0.05,0.1,0.2}

To use N machines, run with --shard I N on each, copy the directories into one, and pass
--report-only.
"""

import argparse
import os
import sys
from pathlib import Path

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

from goals import print_goals, print_ranking

from mirabel.harness.comparison.experiments import Experiment, Result, read_results, run_experiments
from mirabel.harness.data.cache import get_cached_directory
from mirabel.harness.data.fashion_mnist import read_fashion_mnist
from mirabel.harness.scenario import load_scenario
from mirabel.harness.simulation.processes import count_available_cores
from mirabel.learning.datasets import write_dataset
from mirabel.learning.policies import POLICY_NAMES

SCENARIOS = (
    "stadium_exit",
    "storm",
    "drift_only",
    "two_surges",
    "scarce_labels",
    "budget_280",
    "budget_315",
    "budget_385",
    "budget_420",
    "surge_only",
)
DATA_NAMES = ("synthetic", "fashion-mnist")
# The baselines have no validation gate by default, but its shorter steps sometimes help them.
GATED_BASELINES = (
    "lazy-fedavg,aggregation.gate_tolerance=0.15",
    "static,aggregation.gate_tolerance=0.15",
    "serve-first,aggregation.gate_tolerance=0.15",
)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--output-dir", type=Path, required=True)
    parser.add_argument("--policies", nargs="+", default=(*POLICY_NAMES, *GATED_BASELINES))
    parser.add_argument("--scenarios", nargs="+", default=SCENARIOS)
    parser.add_argument("--data", nargs="+", choices=DATA_NAMES, default=DATA_NAMES)
    parser.add_argument("--seeds", nargs="+", type=int, default=range(101, 106))
    parser.add_argument("--boxes", type=int, default=200)
    parser.add_argument("--shard", nargs=2, type=int, default=(0, 1), metavar=("I", "N"))
    parser.add_argument("--report-only", action="store_true")
    parser.add_argument("--rank", action="store_true", help="rank variants instead of the goals")
    return parser.parse_args()


def prepare_dataset(name: str) -> Path | None:
    if name == "synthetic":
        return None
    directory = get_cached_directory(
        "dataset", name, lambda path: write_dataset(path / f"{name}.npz", *read_fashion_mnist())
    )
    return directory / f"{name}.npz"


def list_experiments(arguments: argparse.Namespace) -> list[Experiment]:
    """Return this shard's experiments. Neighbours share version 1, pools and serving traces."""
    experiments = [
        Experiment(load_scenario(scenario, seed, arguments.boxes, prepare_dataset(data)), policy)
        for seed in arguments.seeds
        for data in arguments.data
        for scenario in arguments.scenarios
        for policy in arguments.policies
    ]
    index, count = arguments.shard
    return experiments[len(experiments) * index // count : len(experiments) * (index + 1) // count]


def print_progress(result: Result) -> None:
    rate = result.metrics.bad_answer_rate
    print(result.scenario, result.data, result.seed, result.policy, f"{rate:.2%}", file=sys.stderr)


def main() -> None:
    arguments = parse_arguments()
    if arguments.report_only:
        results = read_results(arguments.output_dir)
    else:
        results = run_experiments(
            list_experiments(arguments),
            arguments.output_dir,
            count_available_cores(),
            print_progress,
        )
    if arguments.shard[1] > 1:
        return
    results.sort(key=lambda result: result.data, reverse=True)
    results.sort(key=lambda result: (*SCENARIOS, result.scenario).index(result.scenario))
    if arguments.rank:
        print_ranking(results)
    elif not print_goals(results):
        sys.exit(1)


if __name__ == "__main__":
    main()
