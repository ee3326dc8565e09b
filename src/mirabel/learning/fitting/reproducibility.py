"""Check that every box would compute the features that a new model was fitted and measured on."""

import os
import pickle
import subprocess
import sys
import tempfile
from functools import partial
from pathlib import Path

import numpy as np

from mirabel.common.errors import InputError
from mirabel.learning.model.backbone import Array, Weights
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.factories import create_probe_inputs
from mirabel.learning.model.model import Model, load_model

# Relative to the largest feature. Batch sizes and thread counts change the order of sums.
_FEATURE_TOLERANCE = 1e-3
# A black or sparse row can have the same features with any value of a constant.
_COMPARED_ROW_COUNT = 64


def check_reproducibility(model: Model, weights: Weights, data: LabelledData | None) -> None:
    inputs = create_probe_inputs(model.spec, 2)
    if data is not None and len(data) >= 2:  # on noise, a network can amplify rounding errors
        inputs = data.sample_rows(2, seed=0).inputs
    compute_features = partial(model.backbone.compute_features, model.fold_weights(weights))
    expected = compute_features(inputs)
    tolerance = _FEATURE_TOLERANCE * np.abs(expected).max()
    rows = [1, 0, 0, 1, 1]
    if not np.allclose(compute_features(inputs[rows]), expected[rows], 0, tolerance):
        raise InputError(
            f"model {model.spec.factory!r}: a row's features depend on its index in its batch, or "
            "on the batch's size; the first axis holds the frames of unrelated clients"
        )
    if data is not None and len(data) >= 2:
        inputs = data.sample_rows(_COMPARED_ROW_COUNT, seed=0).inputs
    expected = _compute_in_pairs(model, weights, inputs)
    tolerance = _FEATURE_TOLERANCE * np.abs(expected[np.isfinite(expected)]).max(initial=0)
    actual = _compute_in_new_process(model, weights, inputs)
    if not np.allclose(actual, expected, 0, tolerance, equal_nan=True):
        raise InputError(
            f"model {model.spec.factory!r}: with the same weights, another process computes other "
            "features; register each random constant as a buffer, so that the model file has it"
        )


def _compute_in_pairs(model: Model, weights: Weights, inputs: Array) -> Array:
    """Small batches bound the memory for activations."""
    pairs = np.split(inputs, range(2, len(inputs), 2))
    return np.concatenate([model.compute_features(weights, pair) for pair in pairs])


def _compute_in_new_process(model: Model, weights: Weights, inputs: Array) -> Array:
    """A constant may be drawn when the factory's module is imported, so a fork would not do."""
    with tempfile.TemporaryDirectory(prefix="mirabel-") as directory:
        output_file = Path(directory) / "features.npy"
        process = subprocess.run(
            [sys.executable, "-P", "-m", __name__, output_file],
            input=pickle.dumps((model.spec, dict(weights), inputs)),
            env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)},
            capture_output=True,
            check=False,
        )
        if process.returncode:
            raise InputError(
                f"model {model.spec.factory!r} ends a new process with status "
                f"{process.returncode}: {process.stderr.decode(errors='replace')[-500:]}"
            )
        return np.asarray(np.load(output_file))


def _write_features() -> None:
    spec, weights, inputs = pickle.load(sys.stdin.buffer)  # from the parent process only
    np.save(sys.argv[1], _compute_in_pairs(load_model(spec), weights, inputs))


if __name__ == "__main__":
    _write_features()
