"""Simulate the cases in which variants could harm, and print the loss to a frozen model.

python benchmarks/policies/variant_costs.py ended_tilt clean_camera --seeds 701 702
"""

import argparse
import os

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
os.environ.setdefault("OMP_NUM_THREADS", "1")

import numpy as np
from msgspec.structs import replace
from suite import FROZEN_POLICY

from mirabel.harness.events import Drift
from mirabel.harness.scenario import Scenario, load_scenario
from mirabel.harness.simulation.metrics import Metrics
from mirabel.harness.simulation.simulation import simulate_scenario
from mirabel.learning.policy.policies import get_policy, split_policy

END_S = 360  # of an ended drift; two more periods follow
# Inputs show a crowd, and only labels show a tilt.
ENDED_DRIFTS = {"ended_crowd": "crowd", "ended_tilt": "tilt_left"}
SCENARIOS = {"clean_camera": "stadium_exit", "busier_box": "budget_280", "day": "ordinary_day"}
LARGE_FLEETS = {"300_crowds": "crowd", "300_tilts": "tilt_left"}


def create_scenario(case: str, seed: int) -> Scenario:
    if case in SCENARIOS:
        return load_scenario(SCENARIOS[case], seed, 20)
    scenario = load_scenario("drift_only", seed, 300 if case in LARGE_FLEETS else 12)
    (drift,) = scenario.select_events(Drift)
    drift = replace(drift, name=(ENDED_DRIFTS | LARGE_FLEETS)[case], boxes=(0, 1), start_s=60)
    duration_s = END_S if case in LARGE_FLEETS else END_S + 240
    return replace(scenario, duration_s=duration_s, events=(replace(drift, duration_s=END_S - 60),))


def measure_error(case: str, metrics: Metrics) -> float:
    if case in ENDED_DRIFTS:
        return float(np.mean(metrics.error_rates["drifted"][-2:]))
    if case == "day":
        return metrics.bad_answer_rate
    return float(np.mean([x for key, x in metrics.error_rates.items() if key.startswith("side")]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=[*ENDED_DRIFTS, *SCENARIOS, *LARGE_FLEETS])
    parser.add_argument("--seeds", nargs="+", type=int, default=[701, 702])
    arguments = parser.parse_args()
    for seed in arguments.seeds:
        for case in arguments.cases:
            scenario = create_scenario(case, seed)
            metrics = simulate_scenario(scenario, get_policy("dpp"), worker_count=1)
            text = f"variants by round {[item.variant_count for item in metrics.rounds]}"
            if case not in LARGE_FLEETS:
                policy = get_policy(*split_policy(FROZEN_POLICY))
                frozen = simulate_scenario(scenario, policy, worker_count=1)
                loss = measure_error(case, metrics) - measure_error(case, frozen)
                text = f"{100 * loss:+.2f} points; {text}"
            print(f"{case}, seed {seed}: {text}", flush=True)


if __name__ == "__main__":
    main()
