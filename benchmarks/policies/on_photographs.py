"""Check the goals for variants on mosaics of photographs, with ResNet-18, in the simulator.

    python benchmarks/policies/on_photographs.py photographs.npz v1.safetensors --output-dir DIR

docs/photographs.md says how to create both files.
"""

import argparse
import os
import sys
from pathlib import Path

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
os.environ.setdefault("OMP_NUM_THREADS", "1")
sys.path.append(str(Path(__file__).parents[2] / "examples" / "resnet18"))

from msgspec.structs import replace
from report import print_goals
from suite import MODELS, SMALL_BOX_COUNT, Workload

from mirabel.common.cores import count_available_cores
from mirabel.harness.comparison.experiments import Experiment, read_results, run_experiments
from mirabel.harness.events import ALL_TASKS, Drift

MODELS["resnet18"] = "resnet18:create_backbone"


class PhotographWorkload(Workload):
    """In `drift_only` each task has its own camera, and one drifts. Elsewhere they share one."""

    def create_scenario(self, seed=1, dataset=None, box_count=None):
        scenario = super().create_scenario(seed, dataset, box_count)
        task_mix = None if self.scenario == "drift_only" else {ALL_TASKS: 1}
        changes = {"task": ALL_TASKS if task_mix else "subject", "severity": 1.0}
        events = [replace(e, **changes) if isinstance(e, Drift) else e for e in scenario.events]
        return replace(
            scenario,
            events=tuple(events),
            traffic=replace(scenario.traffic, task_mix=task_mix, shot_length=8, label_delay_s=10),
            data=replace(scenario.data, mosaic_size=96, shuffled_label_fraction=None),
        )


# With 14 boxes four drift, and three are enough to share a variant.
WORKLOADS = (
    *(
        PhotographWorkload(name, None, "resnet18", 14)
        for name in ("drift_returns", "drift_only", "boot_at_night", "night_after_boot")
    ),
    PhotographWorkload("ordinary_day", None, "resnet18", 10),
    PhotographWorkload("mislabelling", None, "resnet18", SMALL_BOX_COUNT),
)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("dataset", type=Path)
    parser.add_argument("weights", type=Path)
    parser.add_argument("--output-dir", type=Path, required=True)
    parser.add_argument("--seeds", nargs="*", type=int, default=range(401, 406), help="or none")
    arguments = parser.parse_args()
    experiments = []
    for seed in arguments.seeds:
        for workload in WORKLOADS:
            scenario = workload.create_scenario(seed, arguments.dataset)
            data = replace(scenario.data, weights=str(arguments.weights.absolute()))
            for policy in workload.list_policies():
                experiments.append(Experiment(replace(scenario, data=data), policy))
    run_experiments(experiments, arguments.output_dir, count_available_cores())
    if not print_goals(read_results(arguments.output_dir), [], WORKLOADS):
        sys.exit(1)


if __name__ == "__main__":
    main()
