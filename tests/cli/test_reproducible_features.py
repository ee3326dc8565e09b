"""`fit` refuses a backbone whose features depend on anything but the weights and the row."""

import os

import numpy as np
import pytest

from mirabel.common.errors import InputError
from mirabel.learning import reference
from tests.support.commands import invoke_command

PERMUTATION = np.random.default_rng().permutation(16)  # differs in each process


def wrap_backbone(spec, convert_inputs):
    backbone = reference.create_backbone(spec)
    compute_features = backbone.compute_features
    backbone.compute_features = lambda weights, rows: compute_features(
        weights, convert_inputs(rows)
    )
    return backbone


def create_indexed_backbone(spec):
    return wrap_backbone(spec, lambda rows: rows + np.arange(len(rows), dtype="f4")[:, None])


def create_counting_backbone(spec):
    return wrap_backbone(spec, lambda rows: rows / len(rows))


def create_shuffling_backbone(spec):
    return wrap_backbone(spec, lambda rows: rows[:, PERMUTATION])


def create_minimum_backbone(spec):
    return wrap_backbone(spec, lambda rows: rows - rows.min())


def create_brightening_backbone(spec):
    return wrap_backbone(spec, lambda rows: 8 * rows if rows.max() < -100 else rows)


def create_rarely_dependent_backbone(spec):
    return wrap_backbone(spec, lambda rows: 8 * rows if 92 < rows.mean() < 93 else rows)


def test_dependence_that_affects_only_an_extreme_row_is_refused(tmp_path):
    inputs = np.arange(-110, 50, 10, np.float32).repeat(784).reshape(16, 784)
    np.savez(tmp_path / "data.npz", inputs=inputs, labels_kind=np.arange(16) % 2)
    options = ("--dataset", tmp_path / "data.npz", "--training-steps", 1, "-o", tmp_path / "model")
    factory = f"{__name__}:create_brightening_backbone"
    with pytest.raises(InputError, match="other rows of its batch"):
        invoke_command("fit", "--model", factory, "--force", *options)


def create_rescaling_backbone(spec):
    return wrap_backbone(spec, lambda rows: rows / 255 if rows.max() > 100 else rows)


@pytest.mark.parametrize(
    ("factory", "dtype"),
    [(create_minimum_backbone, np.uint8), (create_rescaling_backbone, np.float32)],
)
def test_dependence_on_the_extreme_values_of_a_batch_is_refused(tmp_path, factory, dtype):
    inputs = np.arange(10, 170, 10, dtype).repeat(784).reshape(16, 784)
    np.savez(tmp_path / "data.npz", inputs=inputs, labels_kind=np.arange(16) % 2)
    options = ("--dataset", tmp_path / "data.npz", "--training-steps", 1, "-o", tmp_path / "model")
    with pytest.raises(InputError, match="other rows of its batch"):
        invoke_command("fit", "--model", f"{__name__}:{factory.__name__}", "--force", *options)


@pytest.mark.parametrize(
    ("factory", "message"),
    [
        (create_indexed_backbone, "index in its batch"),
        (create_counting_backbone, "batch's size"),
        (create_shuffling_backbone, "another process computes other features"),
    ],
)
def test_features_that_boxes_would_not_reproduce_are_refused(tmp_path, factory, message):
    np.savez(tmp_path / "data.npz", inputs=np.eye(16), labels_kind=np.arange(16) % 2)
    options = ("--dataset", tmp_path / "data.npz", "--training-steps", 1, "-o", tmp_path / "model")
    with pytest.raises(InputError, match=message):
        invoke_command("fit", "--model", f"{__name__}:{factory.__name__}", "--force", *options)


def create_process_dependent_backbone(spec):
    """Negates the rows in every process but the test's. A black row hides that."""
    sign = 1 if os.environ["TEST_PROCESS_ID"] == str(os.getpid()) else -1
    return wrap_backbone(spec, lambda rows: sign * rows)


@pytest.mark.parametrize("row_index", [0, 7, 15])
def test_constant_that_affects_one_row_of_the_dataset_is_refused(tmp_path, monkeypatch, row_index):
    monkeypatch.setenv("TEST_PROCESS_ID", str(os.getpid()))
    inputs = np.zeros((16, 16))
    inputs[row_index] = np.arange(16) / 16
    np.savez(tmp_path / "data.npz", inputs=inputs, labels_kind=np.arange(16) % 2)
    options = ("--dataset", tmp_path / "data.npz", "--training-steps", 1, "-o", tmp_path / "model")
    factory = f"{__name__}:create_process_dependent_backbone"
    with pytest.raises(InputError, match="another process computes other features"):
        invoke_command("fit", "--model", factory, "--force", *options)
