"""Simulate every policy on every workload, and check the goals for `dpp`.

    python benchmarks/policies/evaluate.py --data synthetic fashion-mnist.npz --output-dir DIR

The defaults are the published comparison (suite.py), on seeds that nothing was tuned on. To tune,
pass other seeds, several settings and --rank:

    ... --rank --seeds 1 2 3 --scenarios storm --models convnet --boxes 40 \\
        --policies lazy-fedavg,training.learning_rate={0.05,0.1,0.2}

To use N machines, run with --shard I N on each, copy the directories into one, and pass
--report-only.
"""

import argparse
import itertools
import os
import sys
from pathlib import Path

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
os.environ.setdefault("OMP_NUM_THREADS", "1")
sys.path.append(str(Path(__file__).parents[2] / "examples" / "fashion_mnist"))

from report import print_goals, print_ranking
from suite import MODELS, WORKLOADS

from mirabel.harness.comparison.experiments import Experiment, Result, read_results, run_experiments
from mirabel.harness.simulation.processes import count_available_cores
from mirabel.learning.policy.policies import split_policy

SCENARIOS = tuple(dict.fromkeys(workload.scenario for workload in WORKLOADS))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--output-dir", type=Path, required=True)
    parser.add_argument("--policies", nargs="+", help="run these in place of the suite's")
    parser.add_argument("--only", nargs="+", help="run only the suite's policies with these names")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=SCENARIOS)
    parser.add_argument("--models", nargs="+", choices=MODELS, default=tuple(MODELS))
    parser.add_argument("--data", nargs="+", default=["synthetic"], help="or dataset files")
    parser.add_argument("--seeds", nargs="+", type=int, default=range(401, 406))
    parser.add_argument("--boxes", type=int, help="with --rank; default: each workload's own")
    parser.add_argument(
        "--previous", type=Path, help="another release's `mirabel compare --policy dpp` results"
    )
    parser.add_argument("--shard", nargs=2, type=int, default=(0, 1), metavar=("I", "N"))
    parser.add_argument("--report-only", action="store_true")
    parser.add_argument(
        "--rank", action="store_true", help="rank the policies instead of the goals"
    )
    return parser.parse_args()


def list_experiments(arguments: argparse.Namespace) -> list[Experiment]:
    """Return this shard's experiments. Neighbours share version 1 and the pools."""
    experiments = []
    for seed, data, workload in itertools.product(arguments.seeds, arguments.data, WORKLOADS):
        if workload.scenario not in arguments.scenarios or workload.model not in arguments.models:
            continue
        dataset = None if data == "synthetic" else Path(data)
        scenario = workload.create_scenario(seed, dataset, arguments.boxes)
        experiments += [
            Experiment(scenario, policy)
            for policy in arguments.policies or workload.list_policies()
            if arguments.only is None or split_policy(policy)[0] in arguments.only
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
    if arguments.shard[1] > 1 or arguments.only:
        return
    if arguments.rank:
        print_ranking(results)
    elif not print_goals(results, read_results(arguments.previous) if arguments.previous else []):
        sys.exit(1)


if __name__ == "__main__":
    main()
