from dataclasses import replace

import numpy as np
import pytest
from torch import nn

from mirabel.learning.exchange.updates import decode_update
from mirabel.learning.model.model import load_model
from mirabel.learning.model.spec import ModelSpec
from mirabel.learning.policy.policies import get_policy
from mirabel.learning.runtime.torch_adapter import TorchBackbone
from mirabel.learning.training.operations import OperationCounter
from mirabel.learning.training.recentering import compute_recentering
from mirabel.learning.training.restyling import Restyler
from mirabel.learning.training.trajectory import Trajectory
from mirabel.learning.variants.selection import TrainingFocus
from mirabel.learning.variants.variant_learner import VariantLearner
from mirabel.scheduling.costs import ComputeCosts
from mirabel.scheduling.demand import TaskGuidance
from tests.support.learning import SMALL_SPEC, create_data, load_small_model, serve_examples

MODEL = load_small_model()
WEIGHTS = MODEL.initialize_weights(0)
OTHER_DATA = create_data(8, 1, distribution=1)
OFFSETS = np.random.default_rng(0).integers(120, size=SMALL_SPEC.input_shape, dtype=np.uint8)


def apply_drift(inputs):
    return inputs // 2 + OFFSETS


def create_dense(spec):
    return TorchBackbone(lambda: nn.Sequential(nn.Flatten(), nn.Linear(48, 8)), spec)


def create_unbiased(spec):
    return TorchBackbone(
        lambda: nn.Sequential(nn.Flatten(), nn.Linear(48, 8, bias=False), nn.Linear(8, 8)), spec
    )


def create_nonlinear(spec):
    return TorchBackbone(
        lambda: nn.Sequential(nn.Flatten(), nn.Threshold(0.5, 0), nn.Linear(48, 8)), spec
    )


def load_torch_model(factory):
    spec = ModelSpec(SMALL_SPEC.tasks, f"{__name__}:{factory.__name__}", input_shape=(6, 8))
    model = load_model(spec)
    return model, model.initialize_weights(0)


def recenter_weights(model, weights, old, others):
    drift = Restyler(old, apply_drift(old))
    return compute_recentering(model, weights, drift, others, OperationCounter())


@pytest.mark.parametrize("factory", [None, create_dense])
def test_drifted_inputs_get_their_features_back_and_others_keep_theirs(factory):
    model, weights = load_torch_model(factory) if factory else (MODEL, WEIGHTS)
    old, others = create_data(16, 0).inputs, OTHER_DATA.inputs
    changes = recenter_weights(model, weights, old, others)
    changed = weights | {name: weights[name] + change for name, change in changes.items()}

    def measure_distance(candidate, inputs, original_inputs, scale):
        expected = scale * model.compute_features(weights, original_inputs)
        return np.abs(model.compute_features(candidate, inputs) - expected).mean()

    limit = 0.02 * measure_distance(weights, apply_drift(old), old, 0.5)
    assert measure_distance(changed, apply_drift(old), old, 0.5) < limit
    assert measure_distance(changed, others, others, 1) < limit


@pytest.mark.parametrize("factory", [create_unbiased, create_nonlinear])
def test_a_first_layer_without_a_bias_or_after_a_nonlinearity_is_not_changed(factory):
    old = create_data(64, 0).inputs
    assert recenter_weights(*load_torch_model(factory), old, old[:0]) == {}


def train_after_onset(variant=0, score=20, old_variant=0, drift=apply_drift):
    """Return the first matrix's update, which steps hardly change, and their units."""
    policy = get_policy("dpp", {"training.whitening.learning_rate": 1e-6})
    learner = VariantLearner(MODEL, policy, ComputeCosts(), 0)
    learner.start_round(WEIGHTS, 1, variant)
    old = serve_examples(MODEL, WEIGHTS, create_data(16, 0), 1, variant=old_variant)
    learner.add_examples(old, 0.0)
    learner.add_examples(serve_examples(MODEL, WEIGHTS, OTHER_DATA, 0), 0.0)
    learner.add_examples(replace(old, inputs=drift(old.inputs)), 2.0)
    learner.set_focus(TrainingFocus((0, score, 0), (-np.inf, 1.0, -np.inf)))
    units = []
    for _ in range(3):
        learner.run_step(step := learner.plan_step(3.0))
        units.append(step.units)
    record, delta = decode_update(MODEL, learner.build_update())
    assert record.step_count == 3
    return MODEL.view_parameters(delta)["layers.0.weight"], sum(units)


def test_an_alarm_on_the_stable_model_recenters_once_and_is_charged():
    old = create_data(16, 0).inputs
    shift = recenter_weights(MODEL, WEIGHTS, old, OTHER_DATA.inputs)["layers.0.weight"]
    update, units = train_after_onset()
    assert np.linalg.norm(update - shift) < 0.03 * np.linalg.norm(shift)
    assert units > train_after_onset(score=0)[1] + 8


@pytest.mark.parametrize(
    "case",
    [{"variant": 1}, {"score": 0}, {"old_variant": 1}, {"drift": lambda inputs: inputs + 3}],
    ids=["on_a_variant", "no_alarm", "old_rows_of_a_variant", "within_sampling_noise"],
)
def test_nothing_is_recentered_otherwise(case):
    assert np.linalg.norm(train_after_onset(**case)[0]) < 1e-3


def test_a_recentered_update_records_the_task_weights_of_its_remaining_steps():
    learner = VariantLearner(MODEL, get_policy("dpp"), ComputeCosts(), 0)
    learner.start_round(WEIGHTS, 1, 0)
    old = serve_examples(MODEL, WEIGHTS, create_data(16, 0), 1)
    learner.add_examples(old, 0.0)
    for _ in range(3):
        learner.run_step(learner.plan_step(0.5))
    learner.set_guidance(TaskGuidance((0.1, 0.7, 0.2), (1.0, 1.0, 1.0)))
    learner.add_examples(replace(old, inputs=apply_drift(old.inputs)), 2.0)
    learner.set_focus(TrainingFocus((0, 20, 0), (-np.inf, 1.0, -np.inf)))
    step = learner.plan_step(3.0)
    update_without_steps = learner.build_update()
    learner.run_step(step)
    record, _ = decode_update(MODEL, learner.build_update())
    assert (record.step_count, record.task_weights) == (1, (0.1, 0.7, 0.2))
    assert update_without_steps is None


def test_a_restart_discards_the_steps_from_before_the_drift():
    trajectory = Trajectory(MODEL, WEIGHTS, extrapolation=0.5)
    trajectory.weights["heads.bias"][:] += 1
    trajectory.record_step()
    trajectory.restart({})
    assert trajectory.step_count == 0
    assert not trajectory.compute_delta(lambda _: None).any()


@pytest.mark.parametrize("earlier_label_count", [4, 24])
def test_first_steps_of_a_drift_count_after_right_answers_of_another_task(earlier_label_count):
    learner = VariantLearner(MODEL, get_policy("dpp"), ComputeCosts(), 0)
    learner.start_round(WEIGHTS, 1, 0)
    earlier = serve_examples(MODEL, WEIGHTS, create_data(earlier_label_count, 0), 0)
    learner.add_examples(replace(earlier, is_wrong=np.zeros(len(earlier), bool)), 0.0)
    learner.set_focus(TrainingFocus((0, 20, 0), (-np.inf, 1.0, -np.inf)))
    drifted = serve_examples(MODEL, WEIGHTS, create_data(16, 1, distribution=1), 1)
    learner.add_examples(replace(drifted, is_wrong=np.ones(16, bool)), 2.0)
    for _ in range(5):
        learner.run_step(learner.plan_step(3.0))
    record, delta = decode_update(MODEL, learner.build_update())
    assert not any(record.wrong_counts)  # the drift's labels wait for their remaining epochs
    assert delta.any()
