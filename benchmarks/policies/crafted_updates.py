"""Simulate one faulty box on a shared variant, and print the other boxes' error after that.

    python benchmarks/policies/crafted_updates.py biased --seed 21

Every box meets one drift at 60 s, and the fault starts at 420 s.
"""

import argparse
import functools
import os

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
os.environ.setdefault("OMP_NUM_THREADS", "1")

import numpy as np
from msgspec.structs import replace

from mirabel.common.files import Bytes
from mirabel.harness.events import BadUpdate
from mirabel.harness.faults import updates
from mirabel.harness.history.requests import Outcome
from mirabel.harness.scenario import load_scenario
from mirabel.harness.simulation.messages import BoxServing
from mirabel.harness.simulation.simulation import simulate_scenario
from mirabel.learning.exchange.updates import decode_update, encode_update
from mirabel.learning.model.heads import HEAD_WEIGHT
from mirabel.learning.model.model import Model
from mirabel.learning.policy.policies import get_policy

DURATION_S, DRIFT_START_S, FAULT_START_S = 1080, 60, 420
TASK_INDEX = 0  # the one that drifts in `stadium_exit`
# By fault: the multiples of the honest update, and of an equally long bias toward one class.
FACTORS = {
    "biased": (0, 10),
    "short_biased": (0, 1),
    "hidden_biased": (1, 0.2),  # its effect is just under the limit
    "reversed": (-10, 0),
    "short_reversed": (-1.5, 0),
}


def craft_update(fault: str, model: Model, payload: Bytes, _: float) -> bytes:
    record, delta = decode_update(model, payload)
    bias = np.zeros_like(delta)
    model.view_parameters(bias)[HEAD_WEIGHT][:, model.head_slices[TASK_INDEX].start] = 1
    bias *= np.linalg.norm(delta) / np.linalg.norm(bias)
    honest_factor, bias_factor = FACTORS[fault]
    return encode_update(model, record, honest_factor * delta + bias_factor * bias)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fault", choices=["none", "mislabel", *FACTORS])
    parser.add_argument("--boxes", type=int, default=4)
    parser.add_argument("--seed", type=int, default=21)
    parser.add_argument("--start-s", type=int, default=FAULT_START_S, help="0 makes it a founder")
    parser.add_argument("--no-surge", action="store_true", help="leaves few labels")
    arguments = parser.parse_args()
    scenario = load_scenario("stadium_exit")
    surge, drift = (
        replace(event, start_s=DRIFT_START_S, duration_s=DURATION_S - DRIFT_START_S, boxes=(0, 1))
        for event in scenario.events
    )
    events = [drift] if arguments.no_surge else [drift, replace(surge, rate_per_s=100)]
    if arguments.fault != "none":
        fault = BadUpdate(
            start_s=arguments.start_s,
            duration_s=DURATION_S - arguments.start_s,
            boxes=(0, 1 / arguments.boxes),
            mode="mislabel" if arguments.fault == "mislabel" else "scaled",
        )
        events.append(fault)
    updates.scale_update = functools.partial(craft_update, arguments.fault)
    scenario = replace(
        scenario,
        duration_s=DURATION_S,
        box_count=arguments.boxes,
        seed=arguments.seed,
        events=tuple(events),
    )
    rounds: list[list[BoxServing]] = []
    metrics = simulate_scenario(scenario, get_policy("dpp"), worker_count=1, on_round=rounds.append)
    counts = np.array(
        [
            np.sum([box.outcome_counts[TASK_INDEX] for box in boxes if box.box_index], axis=0)
            for boxes in rounds
        ]
    )[: len(metrics.rounds), [Outcome.WRONG, Outcome.CORRECT]]
    # Count the rounds that start after `FAULT_START_S`.
    counts = counts[[item.end_s > FAULT_START_S for item in metrics.rounds]][1:]
    rates = " ".join(f"{wrong / (wrong + correct):.0%}" for wrong, correct in counts)
    print(f"{vars(arguments)}: {counts[:, 0].sum() / counts.sum():.1%} wrong; by round {rates}")


if __name__ == "__main__":
    main()
