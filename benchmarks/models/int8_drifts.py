"""What `--precision auto` chooses, and what INT8 then costs under drifts that it never saw.

Each drift is measured on version 1, and again after its scales were trained on that drift.
"""

import argparse
import os
from pathlib import Path

os.environ.setdefault("OMP_NUM_THREADS", "1")
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import msgspec
import numpy as np

import mirabel
from mirabel.harness.data.photograph_drifts import apply_photograph_drift
from mirabel.harness.data.sources import MosaicSource, Part
from mirabel.learning.fitting.anchoring import anchor_model
from mirabel.learning.fitting.head_fitting import compute_all_features
from mirabel.learning.fitting.precision import choose_precision
from mirabel.learning.model.backbone import INT8_RANGES
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.quality import assess_model
from mirabel.learning.policy.policies import get_policy
from mirabel.learning.training.gradients import Batch
from mirabel.learning.training.operations import OperationCounter
from mirabel.learning.training.scale_gradients import ScaleGradients
from mirabel.learning.training.scale_optimizer import ScaleOptimizer

SETTINGS = get_policy("dpp").training
ROUND_COUNT, STEP_COUNT, BATCH_SIZE = 6, 30, 16


def draw_frames(source, part, count, drift=None):
    frames, labels = source.draw_examples(part, len(source.spec.tasks), count, 0)
    if drift:
        frames = apply_photograph_drift(drift, 1, frames, np.random.default_rng(0))
    return LabelledData(frames, tuple(labels.T))


def train_scales(model, weights, data):
    weights = model.replace_parameters(weights, model.flatten_parameters(weights))
    generator, labels = np.random.default_rng(0), np.stack(data.labels, axis=1)
    label_rows, tasks = np.indices((BATCH_SIZE, model.task_count)).reshape(2, -1)
    for _ in range(ROUND_COUNT):
        network = ScaleGradients(model, weights)
        optimizer = ScaleOptimizer(model, SETTINGS, OperationCounter())
        for rows in generator.integers(len(data), size=(STEP_COUNT, BATCH_SIZE)):
            batch = Batch(data.inputs[rows], tasks, labels[rows].ravel(), label_rows, None)
            optimizer.apply_step(weights, *network.compute_gradients(batch))
    return weights


def compare_precisions(model, weights, data):
    float_weights = {name: tensor for name, tensor in weights.items() if name != INT8_RANGES}
    models = [model.prepare(version) for version in (float_weights, weights)]
    errors = [1 - np.mean([*assess_model(item, data).accuracies.values()]) for item in models]
    expected, actual = (compute_all_features(item, data.inputs[:128]) for item in models)
    return (
        f"error {errors[0]:.1%} in fp32 and {errors[1]:.1%} in {models[1].precision}, features "
        f"differ by {np.linalg.norm(actual - expected) / np.linalg.norm(expected):.0%}"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dataset", type=Path, required=True, help="the photographs")
    parser.add_argument("--model", required=True)
    parser.add_argument("--weights", type=Path, required=True)
    parser.add_argument("--drifts", nargs="*", default=["night", "fog", "glare"])
    arguments = parser.parse_args()
    source = MosaicSource(arguments.dataset, 96, 1)
    model = mirabel.load_model(msgspec.structs.replace(source.spec, factory=arguments.model))
    gate_data = draw_frames(source, Part.VALIDATION, 1000)
    weights, note = choose_precision(
        model, model.deserialize(arguments.weights.read_bytes()), gate_data, "auto"
    )
    print(note, flush=True)
    if INT8_RANGES not in weights:
        return
    model, weights, _ = anchor_model(model, weights, gate_data, SETTINGS)
    for drift in (None, *arguments.drifts):
        data = draw_frames(source, Part.UNLABELLED_REQUESTS, 2000, drift)
        print(f"{drift or 'clean'}: {compare_precisions(model, weights, data)}", flush=True)
        if drift:
            labelled = draw_frames(source, Part.LABELLED_REQUESTS, 2000, drift)
            trained = train_scales(model, weights, labelled)
            print(f"{drift}, trained: {compare_precisions(model, trained, data)}", flush=True)


if __name__ == "__main__":
    main()
