"""Faults of `fit` and of the export to ONNX."""

import subprocess
import sys

import numpy as np
import pytest

from mirabel.learning.model.model_files import decode_description, encode_model
from mirabel.learning.model.spec import ModelSpec, TaskSpec

UNEXPORTABLE_PROGRAM = """
import mirabel
from torch import nn

def create_module():
    return nn.Sequential(nn.AdaptiveAvgPool2d(3), nn.Flatten(), nn.Linear(9, 4))

spec = mirabel.ModelSpec((mirabel.TaskSpec("task", 2),), input_shape=(1, 8, 8))
backbone = mirabel.TorchBackbone(create_module, spec)
assert backbone.prepare(backbone.initialize_weights(0), 1).runtime == "pytorch"
"""


@pytest.mark.xfail(
    reason="format 1 as `Model.serialize` writes it has no input, which `publish` could compare",
    strict=True,
    raises=AssertionError,
)
def test_a_serialized_model_with_numbered_classes_states_its_input():
    spec = ModelSpec((TaskSpec("task", 2),), input_shape=(8, 8))
    assert decode_description(encode_model(spec, {"weight": np.zeros(1)})).input is not None


@pytest.mark.xfail(
    reason="a model file does not record that class 0 never had a row",
    strict=True,
    raises=AssertionError,
)
def test_refitting_classes_that_are_numbered_from_1_needs_no_force(tmp_path):
    labels = 1 + np.arange(300) % 2
    np.savez(tmp_path / "data.npz", inputs=np.eye(3)[labels], labels_level=labels)
    command = [sys.executable, "-m", "mirabel", "fit", "--dataset", "data.npz", "-o", "model"]
    subprocess.run([*command, "--training-steps", "50"], cwd=tmp_path, check=True)
    command += ["--weights", "model", "--refit-heads"]
    assert subprocess.run(command, cwd=tmp_path, check=False).returncode == 0


@pytest.mark.xfail(
    reason="PyTorch prints the graph of a failed export", strict=True, raises=AssertionError
)
def test_a_failed_export_prints_nothing_beside_the_log():
    assert subprocess.check_output([sys.executable, "-c", UNEXPORTABLE_PROGRAM]) == b""
