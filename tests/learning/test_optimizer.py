import numpy as np
import pytest

from mirabel.learning.backbone import FactoredGradient
from mirabel.learning.gradients import Batch, compute_gradients, expand_gradient
from mirabel.learning.operations import OperationCounter
from mirabel.learning.optimizer import LocalOptimizer
from mirabel.learning.policies import get_policy
from mirabel.learning.settings import WhiteningSettings
from mirabel.learning.spectrum import flatten_spectrum
from mirabel.learning.trajectory import Trajectory
from mirabel.learning.whitening import InputMoment
from tests.support.learning import create_data, load_small_model


def test_gradients_match_finite_differences():
    model = load_small_model()
    weights = model.initialize_weights(0)
    batch = Batch(create_data(6, 0).inputs, np.arange(6) % 3, np.array([3, 1, 2, 0, 0, 1]))

    def compute_loss(name, change):
        changed = weights | {name: weights[name] + change}
        probabilities = model.predict(changed, batch.inputs, batch.task_indices).probabilities
        return -np.log(probabilities[np.arange(6), batch.labels]).mean(dtype=np.float64)

    gradients = compute_gradients(model, weights, batch)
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
    LocalOptimizer(get_policy("lazy-fedavg", overrides).training, OperationCounter()).apply_step(
        weights, gradients
    )
    assert [weights["matrix"].item(), weights["bias"].item()] == pytest.approx([-0.06, -0.08])


def create_offset_rows(generator, row_count):
    """The common offset is an eigenvalue 900 times the others."""
    return generator.standard_normal((row_count, 100), np.float32) + 3


def test_whitening_removes_a_dominant_direction():
    generator = np.random.default_rng(0)
    moment = InputMoment(100, WhiteningSettings(rank=4, damping=1), OperationCounter())
    for _ in range(10):
        moment.add_rows(create_offset_rows(generator, 48))
    rows = create_offset_rows(generator, 5000)
    eigenvalues = np.linalg.eigvals(rows.T @ moment.whiten_rows(rows)).real
    assert eigenvalues.max() < 3 * np.median(eigenvalues)


def fit_regression(policy_name, input_scale=1.0):
    """Return the relative error after 150 steps on ill-conditioned least squares."""
    generator = np.random.default_rng(0)
    solution = generator.standard_normal((100, 1), np.float32) / (20 * input_scale)
    weights = {"matrix": np.zeros_like(solution)}
    overrides = {"training.learning_rate": 0.002, "training.whitening.learning_rate": 20.0}
    optimizer = LocalOptimizer(get_policy(policy_name, overrides).training, OperationCounter())
    for _ in range(150):
        rows = input_scale * create_offset_rows(generator, 16)
        residuals = rows @ (weights["matrix"] - solution) / 16
        optimizer.apply_step(weights, {"matrix": FactoredGradient(rows, residuals)})
    return np.linalg.norm(weights["matrix"] - solution) / np.linalg.norm(solution)


@pytest.mark.parametrize("input_scale", [1.0, 1e-3, 1e3])
def test_whitened_steps_converge_at_any_input_scale(input_scale):
    assert fit_regression("dpp", input_scale) < 0.05


def test_plain_sgd_at_its_largest_stable_rate_does_not():
    assert fit_regression("lazy-fedavg") > 0.5


@pytest.mark.parametrize("policy_name", ["dpp", "lazy-fedavg"])
@pytest.mark.parametrize("value", [np.nan, np.inf, 0.0])
def test_a_degenerate_first_gradient_changes_nothing_and_later_steps_work(policy_name, value):
    optimizer = LocalOptimizer(get_policy(policy_name).training, OperationCounter())
    weights, ones = {"matrix": np.zeros((3, 3), np.float32)}, np.ones((2, 3), np.float32)
    with np.errstate(all="ignore"):
        optimizer.apply_step(weights, {"matrix": FactoredGradient(value * ones, value * ones)})
        assert not weights["matrix"].any()
        for _ in range(20):
            optimizer.apply_step(weights, {"matrix": FactoredGradient(ones, ones)})
    assert (weights["matrix"] < 0).all()


def test_only_parameters_that_still_move_are_extrapolated():
    model = load_small_model()
    trajectory = Trajectory(model, model.initialize_weights(0), extrapolation=1.0)
    bias = trajectory.weights["heads.bias"]
    for step in range(1, 13):
        bias[:2] = 5, step
        trajectory.record_step()
    delta = model.view_parameters(trajectory.compute_delta())["heads.bias"]
    assert delta[:3].tolist() == pytest.approx([5, 12 + (12 - 8), 0])


@pytest.mark.parametrize("transpose", [False, True])
def test_flattening_raises_weak_directions_up_to_the_limit_and_leaves_noise(transpose):
    matrix = np.zeros((9, 7), np.float32)
    np.fill_diagonal(matrix, [8, 4, 1, 0.02, 0.02, 0.02, 0.02])
    matrix = matrix.T if transpose else matrix
    flattened = flatten_spectrum(matrix, gain_max=4, exponent=1)
    assert flattened.shape == matrix.shape
    np.testing.assert_allclose(flattened.diagonal(), [8, 8, 4, 0.02, 0.02, 0.02, 0.02], rtol=1e-2)
