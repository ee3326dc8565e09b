"""Check that every box would compute the features that a new model was fitted and measured on."""

import os
import pickle
import subprocess
import sys
import tempfile
from collections.abc import Callable
from functools import partial
from pathlib import Path

import numpy as np

from mirabel.common.errors import InputError
from mirabel.learning.model.backbone import Array, Weights
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.factories import compute_rows_separately, create_probe_inputs
from mirabel.learning.model.model import Model, load_model

# Relative to the largest feature. Batch sizes and thread counts change the order of sums.
_FEATURE_TOLERANCE = 1e-3
# A black or sparse row can have the same features with any value of a constant.
_COMPARED_ROW_COUNT = 64
_BATCH_SIZE = 5  # bounds the memory for activations


def check_row_independence(model: Model, weights: Weights, data: LabelledData | None) -> None:
    """A backbone in NumPy can break its contract, and a module can keep state between passes."""
    inputs = _sample_inputs(model, data)
    compute_features = partial(model.backbone.compute_features, model.fold_weights(weights))
    expected = compute_rows_separately(compute_features, inputs)
    if not _are_close(_compute_in_batches(compute_features, inputs), expected):
        raise InputError(
            f"model {model.spec.factory!r}: a row's features depend on the other rows of its "
            "batch, on its index in its batch or on the batch's size; the first axis holds the "
            "frames of unrelated clients, so a reduction such as x.min() must leave it out"
        )


def check_reproducibility(model: Model, weights: Weights, data: LabelledData | None) -> None:
    check_row_independence(model, weights, data)
    inputs = _sample_inputs(model, data)
    expected = _compute_in_batches(partial(model.compute_features, weights), inputs)
    if not _are_close(_compute_in_new_process(model, weights, inputs), expected):
        raise InputError(
            f"model {model.spec.factory!r}: with the same weights, another process computes other "
            "features; register each random constant as a buffer, so that the model file has it"
        )


def _sample_inputs(model: Model, data: LabelledData | None) -> Array:
    if data is None or len(data) < 2:  # only then, since noise can amplify rounding errors
        return create_probe_inputs(model.spec, 2)
    return data.sample_rows(_COMPARED_ROW_COUNT, seed=0).inputs


def _are_close(actual: Array, expected: Array) -> bool:
    tolerance = _FEATURE_TOLERANCE * np.abs(expected[np.isfinite(expected)]).max(initial=0)
    return np.allclose(actual, expected, 0, tolerance, equal_nan=True)


def _compute_in_batches(compute_features: Callable[[Array], Array], inputs: Array) -> Array:
    batches = np.split(inputs, range(_BATCH_SIZE, len(inputs), _BATCH_SIZE))
    return np.concatenate(list(map(compute_features, batches)))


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
    compute_features = partial(load_model(spec).compute_features, weights)
    np.save(sys.argv[1], _compute_in_batches(compute_features, inputs))


if __name__ == "__main__":
    _write_features()
