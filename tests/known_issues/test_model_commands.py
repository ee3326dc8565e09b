"""Faults of `fit`."""

import subprocess
import sys

import numpy as np
import pytest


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
