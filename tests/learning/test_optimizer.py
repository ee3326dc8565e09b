import numpy as np
import pytest

from mirabel.learning.model.backbone import FactoredGradient
from mirabel.learning.model.heads import HEAD_BIAS, HEAD_WEIGHT
from mirabel.learning.policy.policies import get_policy
from mirabel.learning.policy.settings import WhiteningSettings
from mirabel.learning.training.baseline_optimizer import BaselineOptimizer
from mirabel.learning.training.gradients import Batch, compute_gradients, expand_gradient
from mirabel.learning.training.operations import OperationCounter
from mirabel.learning.training.trajectory import Trajectory
from mirabel.learning.training.whitened_optimizer import WhitenedOptimizer
from mirabel.learning.training.whitening import InputMoment
from tests.support.learning import create_data, load_small_model


def test_gradients_match_finite_differences():
    model = load_small_model()
    weights = model.initialize_weights(0)
    batch = Batch(create_data(6, 0).inputs, np.arange(6) % 3, np.array([3, 1, 2, 0, 0, 1]))

    def compute_loss(name, change):
        changed = weights | {name: weights[name] + change}
        probabilities = model.predict(changed, batch.inputs, batch.task_indices).probabilities
        return -np.log(probabilities[np.arange(6), batch.labels]).mean(dtype=np.float64)

    gradients = compute_gradients(model, weights, batch).gradients
    assert gradients.keys() == model.parameter_shapes.keys()
    for name, gradient in gradients.items():
        change = 1e-3 * expand_gradient(gradient) / np.linalg.norm(expand_gradient(gradient))
        slope = (compute_loss(name, change) - compute_loss(name, -change)) / 2e-3
        assert slope == pytest.approx(np.linalg.norm(expand_gradient(gradient)), rel=0.03)


def test_plain_sgd_clips_the_norm_of_the_whole_gradient():
    overrides = {"training.learning_rate": 0.1, "training.gradient_norm_max": 1.0}
    weights = {"matrix": np.zeros((1, 1), np.float32), "bias": np.zeros(1, np.float32)}
    gradients = {
        "matrix": FactoredGradient(np.float32([[1], [2]]), np.float32([[1], [1]])),
        "bias": np.float32([4]),
    }
    BaselineOptimizer(get_policy("lazy-fedavg", overrides).training, OperationCounter()).apply_step(
        weights, gradients, 0.0
    )
    assert [weights["matrix"].item(), weights["bias"].item()] == pytest.approx([-0.06, -0.08])


def create_offset_rows(generator, row_count):
    """The common offset and one more direction have 900 times the energy of the others."""
    rows = generator.standard_normal((row_count, 100), np.float32)
    rows[:, 0] *= 30
    return rows + 3


@pytest.mark.parametrize("is_centered", [True, False])
def test_whitening_removes_the_dominant_directions(is_centered):
    generator = np.random.default_rng(0)
    settings = WhiteningSettings(rank=4, damping=1, memory_rows=500)
    moment = InputMoment(100, is_centered, settings, OperationCounter())
    for _ in range(10):
        moment.add_rows(create_offset_rows(generator, 48))
    rows = create_offset_rows(generator, 5000) - moment.mean
    eigenvalues = np.linalg.eigvals(rows.T @ moment.whiten_rows(rows)).real
    assert eigenvalues.max() < 5 * np.median(eigenvalues)


def create_optimizer(policy_name):
    if policy_name == "dpp":
        return WhitenedOptimizer(WhiteningSettings(), OperationCounter(), 0)
    settings = get_policy(policy_name, {"training.learning_rate": 0.1}).training
    return BaselineOptimizer(settings, OperationCounter())


def fit_classifier(policy_name, input_scale=1.0):
    """Return the error rate of a linear classifier on ill-conditioned inputs after 200 steps."""
    generator = np.random.default_rng(0)
    weights = {HEAD_WEIGHT: np.zeros((100, 1), np.float32), HEAD_BIAS: np.zeros(1, np.float32)}
    optimizer = create_optimizer(policy_name)

    def compute_errors(row_count):
        rows = create_offset_rows(generator, row_count)
        labels = rows[:, 1:].mean(axis=1, keepdims=True) > 3
        rows *= input_scale
        logits = rows @ weights[HEAD_WEIGHT] + weights[HEAD_BIAS]
        return rows, (1 + np.tanh(logits / 2)) / 2 - labels

    for _ in range(200):
        rows, errors = compute_errors(16)
        gradient = FactoredGradient(rows, errors / 16, HEAD_BIAS)
        gradients = {HEAD_WEIGHT: gradient, HEAD_BIAS: errors.mean(axis=0)}
        optimizer.apply_step(weights, gradients, float(abs(errors).mean()) / 2)
    return np.mean(abs(compute_errors(2000)[1]) > 0.5)


@pytest.mark.parametrize("input_scale", [1.0, 1e-3, 1e3])
def test_whitened_steps_converge_at_any_input_scale(input_scale):
    assert fit_classifier("dpp", input_scale) < 0.15


def test_plain_sgd_does_not():
    assert fit_classifier("lazy-fedavg") > 0.3


@pytest.mark.parametrize("policy_name", ["dpp", "lazy-fedavg"])
@pytest.mark.parametrize("value", [np.nan, np.inf, 0.0])
def test_a_degenerate_first_gradient_changes_nothing_and_later_steps_work(policy_name, value):
    optimizer = create_optimizer(policy_name)
    weights, ones = {HEAD_WEIGHT: np.zeros((3, 3), np.float32)}, np.ones((2, 3), np.float32)
    with np.errstate(all="ignore"):
        gradient = FactoredGradient(value * ones, value * ones)
        optimizer.apply_step(weights, {HEAD_WEIGHT: gradient}, value)
        assert not weights[HEAD_WEIGHT].any()
        for _ in range(20):
            optimizer.apply_step(weights, {HEAD_WEIGHT: FactoredGradient(ones, ones)}, 0.5)
    assert (weights[HEAD_WEIGHT] < 0).all()


def test_only_parameters_that_still_move_are_extrapolated():
    model = load_small_model()
    trajectory = Trajectory(model, model.initialize_weights(0), extrapolation=1.0)
    bias = trajectory.weights["heads.bias"]
    for step in range(1, 37):
        bias[:2] = 5, step
        trajectory.record_step()
    delta = model.view_parameters(trajectory.compute_delta())["heads.bias"]
    assert delta[:3].tolist() == pytest.approx([5, 36 + (36 - 24), 0])
