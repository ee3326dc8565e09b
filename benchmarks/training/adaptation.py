"""Simulate `stadium_exit` with and without adaptation, for three kinds of class mix.

OMP_NUM_THREADS=1 python benchmarks/training/adaptation.py [DATASET]
"""

import sys
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from mirabel.harness.scenario import load_scenario
from mirabel.harness.simulation.simulation import simulate_scenario
from mirabel.learning.policy.policies import get_policy

BOX_COUNT = 40
SEEDS = (101, 102, 103)
CLASS_MIXES = {
    "fixed": {},
    "equal": {"class_skew_alpha": 1e6},
    "moving": {"class_mix_period_s": 60.0},
}


def measure_run(scenario, is_adapting):
    """Return the bad answers, the drifted error around the first commit, and the quiet error."""
    metrics = simulate_scenario(scenario, get_policy("dpp", {"adaptation.enabled": is_adapting}))
    errors = metrics.error_rates
    quiet_error = np.mean([rates for name, rates in errors.items() if name.startswith("undrifted")])
    return metrics.bad_answer_rate, *errors["drifted"][1:3], quiet_error


def main():
    dataset = Path(sys.argv[1]) if len(sys.argv) > 1 else None
    print("class mix, adaptation: % bad answers, drifted in rounds 2 and 3, undrifted; by seed")
    for name, traffic in CLASS_MIXES.items():
        scenarios = [load_scenario("stadium_exit", seed, BOX_COUNT, dataset) for seed in SEEDS]
        scenarios = [replace(item, traffic=replace(item.traffic, **traffic)) for item in scenarios]
        for is_adapting in (False, True):
            rows = 100 * np.array([measure_run(scenario, is_adapting) for scenario in scenarios])
            print(name, is_adapting, rows.mean(axis=0).round(1), rows[:, 0].round(1), flush=True)


if __name__ == "__main__":
    main()
