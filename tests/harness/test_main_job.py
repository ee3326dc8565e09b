"""A short version of benchmarks/photographs: native boxes surge into a drift, and recover."""

import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from torch import nn

import mirabel
from mirabel.common.toml_files import encode_toml
from tests.support.commands import invoke_command
from tests.support.host_timing import run_scenario
from tests.support.photographs import write_photographs
from tests.support.scenarios import create_event, create_scenario

pytestmark = pytest.mark.cluster

ROOT = Path(__file__).parents[2]
FACTORY = f"{__name__}:create_backbone"
ONSET_S, DURATION_S = 1, 20


class SmallNetwork(nn.Sequential):
    def __init__(self):
        super().__init__(
            *(nn.Conv2d(3, 16, 4, 4), nn.BatchNorm2d(16), nn.ReLU()),
            *(nn.Conv2d(16, 32, 2, 2), nn.BatchNorm2d(32), nn.ReLU()),
            nn.Flatten(),
        )

    def forward(self, images):
        return super().forward(images.permute(0, 3, 1, 2))


def create_backbone(spec):
    return mirabel.TorchBackbone(SmallNetwork, spec)


def run_main_job(tmp_path, drift="night", label_fraction=0.5, **data_options):
    photographs = write_photographs(tmp_path / "photographs.npz")
    frames, weights = tmp_path / "frames.npz", tmp_path / "v1.safetensors"
    invoke_command("compose-frames", photographs, frames, "--mosaic-size", 24, "--count", 2000)
    fine_tune = [sys.executable, "-m", "examples.resnet18.fine_tune", frames, weights]
    # With augmentation, version 1 would have little to recover from.
    options = ["--module", f"{__name__}:SmallNetwork", "--model", FACTORY, "--no-augmentation"]
    subprocess.run(
        [*fine_tune, *options, "--epochs", "10", "--learning-rate", "0.02"], cwd=ROOT, check=True
    )
    keys = {"boxes": [0, 0.75], "task": "_all"}
    scenario = create_scenario(
        create_event("surge", ONSET_S, DURATION_S, rate_per_s=60, **keys),
        create_event("drift", ONSET_S, DURATION_S, name=drift, **keys),
        duration_s=DURATION_S,
        box_count=4,
        coordinator_count=1,
        round_period_s=60,  # so only an early commit can help
        traffic={"task_mix": {"_all": 1}, "jpeg_size": [64, 36], "shot_length": 2}
        | {"label_fraction": label_fraction, "label_delay_s": 0.5},
        data={"source": str(photographs), "mosaic_size": 24} | data_options,
    )
    (scenario_file := tmp_path / "scenario.toml").write_bytes(encode_toml(scenario))
    return run_scenario(
        *(scenario_file, tmp_path, "--device", "native"),
        *("--model", FACTORY, "--weights", weights, "--policy", "dpp,training.parameters=scales"),
        cwd=ROOT,
    )


def test_an_early_commit_of_scales_restores_surging_boxes_and_spares_the_quiet_one(tmp_path):
    summary = run_main_job(tmp_path, precision="fp32")
    assert summary.refused < 0.02 * summary.offered
    assert len(summary.drifts) == 3
    first, last = (
        np.array([drift.errors["drifted"][index].error_rate for drift in summary.drifts])
        for index in (0, -1)
    )
    assert (last < first).all()
    assert last.mean() < first.mean() / 2
    quiet_errors = [item.error_rate for drift in summary.drifts for item in drift.errors["quiet"]]
    assert max(quiet_errors) < 0.2 < first.min()


def test_main_job_in_the_default_precision_lowers_the_error_of_each_task(tmp_path):
    """tests/known_issues/test_first_rounds.py expects more of this run and the next."""
    for drift in run_main_job(tmp_path).drifts:
        first, *_, last = drift.errors["drifted"]
        assert last.error_rate < first.error_rate
        assert max(version.error_rate for version in drift.errors["quiet"]) < 0.15


def test_boxes_without_any_label_lower_their_error(tmp_path):
    drifts = run_main_job(tmp_path, "fog", label_fraction=0).drifts
    first, last = (
        np.mean([drift.errors["drifted"][index].error_rate for drift in drifts])
        for index in (0, -1)
    )
    assert last < first
    assert max(item.error_rate for drift in drifts for item in drift.errors["quiet"]) < 0.15
