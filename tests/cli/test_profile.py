"""`mirabel profile`, and the capacity that other commands print."""

import re
import time

import pytest

from mirabel.harness.load.capacity import Step, search_rates
from mirabel.learning.model.model import load_model
from mirabel.learning.model.spec import ModelSpec, TaskSpec
from mirabel.learning.model.speed import describe_capacity
from mirabel.learning.reference import create_backbone
from tests.support.commands import run_command, run_json_command

SPEC = ModelSpec((TaskSpec("doors", 4), TaskSpec("hazards", 3)))
SLOW_FACTORY = f"{__name__}:create_slow_backbone"
ROW_S = 0.005


def create_slow_backbone(spec):
    backbone = create_backbone(spec)
    compute_features = backbone.compute_features

    def compute_slowly(weights, inputs):
        end_s = time.thread_time() + ROW_S * len(inputs)
        while time.thread_time() < end_s:
            pass
        return compute_features(weights, inputs)

    backbone.compute_features = compute_slowly
    return backbone


@pytest.fixture
def model_file(tmp_path):
    model = load_model(SPEC)
    (tmp_path / "model").write_bytes(model.serialize(model.initialize_weights(1)))
    return tmp_path / "model"


def test_capacity_is_limited_by_the_models_speed(model_file):
    options = ("--model", SLOW_FACTORY, "--cores", 1, "--step-seconds", 0.3, "--deadline-ms", 300)
    capacity = run_json_command("profile", model_file, *options)
    # The last frames of a step are answered up to one deadline after its end.
    assert 0 < capacity["frames_per_s"] <= capacity["peak_frames_per_s"] / 0.99 < 2.2 / ROW_S
    assert (capacity["core_count"], capacity["deadline_ms"]) == (1, 300)
    assert any(step["refused_count"] + step["late_count"] for step in capacity["steps"])


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (("--cores", 100_000), "this process has"),
        (("--frame", __file__), "the frame got status 400"),
        (("--model", "missing:factory"), "cannot be imported"),
        (("--image-size", 32), "does not match"),
    ],
)
def test_bad_input_is_named(model_file, options, message):
    assert message in run_command("profile", model_file, *options, expected_status=2).stderr


@pytest.mark.parametrize("capacity_per_s", [0, 7, 300, 20_000])
@pytest.mark.parametrize("paused_step_index", [None, 0])
def test_search_ends_just_below_the_capacity(capacity_per_s, paused_step_index):
    rates = []

    def offer_frames(rate_per_s, duration_s):
        limit = 0 if len(rates) == paused_step_index else capacity_per_s
        rates.append(rate_per_s)
        return Step(rate_per_s, min(rate_per_s, limit), 0, 0, None, 0)

    steps = search_rates(offer_frames, 3)
    found_per_s = max((step.offered_per_s for step in steps if step.has_passed), default=0)
    assert 0.9 * capacity_per_s <= found_per_s <= capacity_per_s / 0.99
    assert len(steps) < 16


def test_search_ends_if_an_overload_halves_the_answers():
    rates = []

    def offer_frames(rate_per_s, duration_s):
        rates.append(rate_per_s)
        assert len(rates) < 20
        return Step(rate_per_s, rate_per_s if rate_per_s < 1000 else 500, 0, 0, None, 0)

    assert max(step.on_time_per_s for step in search_rates(offer_frames, 3)) > 700


def test_quick_figure_is_the_models_own_speed():
    model = load_model(ModelSpec(SPEC.tasks, SLOW_FACTORY))
    text = describe_capacity(model, model.initialize_weights(1))
    assert 0.5 / ROW_S < int(re.search(r"up to (\d+) frames/s", text)[1]) <= 1 / ROW_S
