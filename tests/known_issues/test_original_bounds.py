"""Bounds that passing tests had before they were loosened. See journal/loosened-checks.md."""

import numpy as np

from mirabel.box import sealed_files
from mirabel.learning.exchange.quantization import dequantize_vector, quantize_vector
from mirabel.learning.model.model import load_model
from mirabel.learning.policy.policies import get_policy
from tests.box.agent.conftest import box as box
from tests.box.agent.conftest import fleet as fleet
from tests.box.agent.test_variants import count_downloads
from tests.box.training.test_trainer import (  # noqa: F401
    channel,
    collect_checkpoints,
    job,
    list_model_copies,
    trainer,
)
from tests.learning.test_codec import REFERENCE_SPEC
from tests.scheduling.test_core import SURGE
from tests.support.known_issues import mark_known_issue
from tests.support.scheduling import draw_arrivals, simulate_box


@mark_known_issue("the default codec has 1.5 bits, to pay for early commits")
def test_default_codec_loses_under_half_of_an_update():
    model, bits = load_model(REFERENCE_SPEC), get_policy("dpp").codec.update_bits
    for distribution in ("standard_normal", "laplace", "uniform"):
        draw_values = getattr(np.random.default_rng(0), distribution)
        vector = draw_values(size=model.parameter_count).astype(np.float32)
        error = dequantize_vector(model, quantize_vector(model, vector, bits)) - vector
        assert np.linalg.norm(error) / np.linalg.norm(vector) < 0.5


@mark_known_issue("two constants of the scheduler were tuned on seed 0")
def test_lazy_batching_leaves_50_units_a_second_with_every_seed():
    outcomes = [simulate_box(*draw_arrivals(SURGE, 120, seed=seed)) for seed in range(10)]
    assert min(item.leftover_units_per_s for item in outcomes) > 50


@mark_known_issue("the trainer keeps a verified copy in memory")
def test_trainers_base_is_resident_only_while_it_is_read(tmp_path, monkeypatch, request):
    monkeypatch.setattr(sealed_files, "_LINK_DIRECTORY", tmp_path)
    box_trainer, first_job = map(request.getfixturevalue, ("trainer", "job"))
    unrelated_copies = list_model_copies()
    box_trainer.accept_job(first_job, 0.0)
    assert list_model_copies() <= unrelated_copies
    assert collect_checkpoints(box_trainer, request.getfixturevalue("channel"), [0, 100])
    assert list_model_copies() <= unrelated_copies


@mark_known_issue("a box also holds the stable model, for a camera that may appear in an outage")
async def test_box_with_no_clean_camera_downloads_only_its_variants_deltas(box, fleet):
    await box.boot()
    await box.wait_for_version(1)
    fleet.commit_version({0: 0, 1: 0, 2: 0}, assigned_variant=2)
    await box.wait_for_version(2, variant=2)
    fleet.commit_version({0: 0, 1: 1, 2: 2})
    await box.wait_for_version(3, variant=2)
    fleet.commit_version({0: 0})
    await box.wait_for_version(4, variant=2)
    assert count_downloads(fleet) == (2, 0)
