"""The reference for a recovery: central training on the labels that a whole fleet was sent.

    python -m benchmarks.photographs.central RUN_DIRECTORY --weights v1.safetensors

It trains all weights with Adam on the drifted labels of the run's first four minutes, and prints
the errors on the requests that `results` scores, and version 1's on the same cameras undrifted.
"""

import argparse
import json
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[2] / "examples" / "resnet18"))

import numpy as np

import mirabel
from benchmarks.photographs.ordinary_fedavg import Network
from benchmarks.photographs.results import RECOVERY_WINDOW_S, compute_percentage
from mirabel.harness.data.pools import load_pools
from mirabel.harness.events import Drift
from mirabel.harness.scenario import load_scenario
from mirabel.harness.traffic import NO_LABEL, Traffic

BATCH_SIZE = 32
TRAINING_END_S = 240


def list_rows(traffic, boxes, start_s, end_s, only_labelled=False):
    """Return the pool row of each request, repeats included."""
    rows = []
    for box_index in boxes:
        arrivals = traffic.generate_arrivals(box_index, start_s, end_s)
        is_labelled = arrivals.sent_labels != NO_LABEL
        rows.append(arrivals.rows[(arrivals.task_indices == 0) & (is_labelled >= only_labelled)])
    return np.concatenate(rows)


def measure_errors(model, weights, pools, rows):
    distinct_rows, indices = np.unique(rows, return_inverse=True)
    prepared, batches = model.prepare(weights), np.array_split(distinct_rows, len(rows) // 256 + 1)
    probabilities = np.concatenate([prepared.predict_all(pools.inputs[batch]) for batch in batches])
    errors = {}
    for index, name in enumerate(model.spec.task_names):
        tasks = np.full(len(rows), index)
        answers = model.decide_labels(probabilities[indices, index], tasks)
        errors[name] = compute_percentage(
            model.find_wrong(answers, pools.labels[rows, index], tasks)
        )
    return errors


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("directory", type=Path)
    parser.add_argument("--weights", type=Path, required=True)
    parser.add_argument("--epochs", type=int, default=3)
    parser.add_argument("--learning-rate", type=float, default=2e-3)
    arguments = parser.parse_args()
    scenario = load_scenario(arguments.directory / "scenario.toml")
    pools, drift = load_pools(scenario), scenario.select_events(Drift)[0]
    traffic, boxes = Traffic(scenario, pools), drift.select_boxes(scenario.box_count)
    model = mirabel.load_model(pools.spec)
    weights = model.deserialize(arguments.weights.read_bytes())

    end_s = drift.start_s + TRAINING_END_S - scenario.traffic.label_delay_s
    rows = np.unique(list_rows(traffic, boxes, drift.start_s, end_s, only_labelled=True))
    generator, network = np.random.default_rng(0), Network(model.spec, weights)
    order = np.concatenate([generator.permutation(rows) for _ in range(arguments.epochs)])
    batches = np.array_split(order, len(order) // BATCH_SIZE)
    for index, batch in enumerate(batches):
        learning_rate = arguments.learning_rate * (1 - index / len(batches))
        network.run_step(pools.inputs[batch], pools.labels[batch], learning_rate)

    test_rows = list_rows(traffic, boxes, *(drift.start_s + s for s in RECOVERY_WINDOW_S))
    clean_pools = [pools.get_rows(model.task_count, None, False, index) for index in boxes]
    figures = {
        "labelled_frames": len(rows),
        "central": measure_errors(model, network.get_weights(), pools, test_rows),
        "frozen": measure_errors(model, weights, pools, test_rows),
        "undrifted": measure_errors(model, weights, pools, np.concatenate(clean_pools)),
    }
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
