"""Error rates that show what a data set and its drifts demand of the reference model.

python benchmarks/policies/data_properties.py [--dataset FILE] [--picture FILE.png]
"""

import argparse
import os
from pathlib import Path

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import numpy as np
from matplotlib.image import imsave

from mirabel.harness.data.assets import prepare_assets
from mirabel.harness.data.drifts import DRIFT_FAMILIES
from mirabel.harness.data.pools import drift_images
from mirabel.harness.data.sources import SYNTHETIC_SOURCE, DataSettings, Part, Source, open_source
from mirabel.harness.scenario import Distribution
from mirabel.learning.aggregation.gate import ValidationGate
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.model import load_model
from mirabel.learning.policy.settings import CentralSettings
from mirabel.learning.training.central import train_centrally

SEED = 1
TRAINING = CentralSettings(step_count=600, batch_size=128, learning_rate=0.002, weight_decay=0.0)


def draw_examples(source: Source, part: Part, task_index: int, count: int, drift: str | None):
    images, labels = source.draw_examples(part, task_index, count)
    if drift is not None:
        generator = np.random.default_rng(part)
        images = drift_images(images, source, Distribution(drift, 1.0), SEED, generator)
    return images, labels[:, task_index]


def measure_best_head(model, weights, training, test) -> float:
    """Return the error of a least-squares head on the backbone's frozen features."""
    features, test_features = (
        np.column_stack([model.backbone.compute_features(weights, images), np.ones(len(images))])
        for images, _ in (training, test)
    )
    head = np.linalg.lstsq(features, np.eye(model.class_count_max)[training[1]])[0]
    return float(np.mean((test_features @ head).argmax(axis=1) != test[1]))


def measure_errors(model, weights, source: Source, task_index: int, drift: str | None):
    training = draw_examples(source, Part.LABELLED_REQUESTS, task_index, 20_000, drift)
    test = draw_examples(source, Part.UNLABELLED_REQUESTS, task_index, 2000, drift)
    training_data, test_data = (
        LabelledData(x, tuple(np.where(k == task_index, y, -1) for k in range(model.task_count)))
        for x, y in (training, test)
    )
    trained = train_centrally(model, weights, training_data, TRAINING, SEED)
    gate = ValidationGate(model, test_data)
    return (
        measure_best_head(model, model.initialize_weights(SEED), training, test),
        1 - gate.create_reference(weights).accuracies[task_index],
        measure_best_head(model, weights, training, test),
        1 - gate.create_reference(trained).accuracies[task_index],
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dataset", default=SYNTHETIC_SOURCE)
    parser.add_argument("--picture", type=Path, help="also save sample images")
    arguments = parser.parse_args()
    settings = DataSettings(str(arguments.dataset))
    assets, source = prepare_assets(settings, SEED), open_source(settings, SEED)
    model = load_model(assets.spec)
    weights = model.deserialize(assets.initial_model_file.read_bytes())
    tasks, drifts = range(model.task_count), (None, *DRIFT_FAMILIES)
    if arguments.picture:
        rows = [
            np.hstack([image for k in tasks for image in draw_examples(source, 1, k, 6, drift)[0]])
            for drift in drifts
        ]
        pixels = np.vstack(rows).repeat(2, axis=0).repeat(2, axis=1)
        imsave(arguments.picture, pixels, cmap="gray", vmin=0, vmax=255)
    print("| drift | random features | version 1 | new heads | whole model retrained |")
    print("| --- " * 5 + "|")
    for drift in drifts:
        errors = np.array([measure_errors(model, weights, source, k, drift) for k in tasks])
        cells = [" / ".join(f"{100 * error:.0f}" for error in column) for column in errors.T]
        print("|", " | ".join([drift or "none", *cells]), "|")


if __name__ == "__main__":
    main()
