import copy
from dataclasses import replace

import numpy as np
import pytest

from mirabel.learning.exchange.updates import decode_update
from mirabel.learning.model.backbone import FactoredGradient, KernelGradient
from mirabel.learning.model.heads import HEAD_BIAS, HEAD_WEIGHT
from mirabel.learning.policy.policies import get_policy
from mirabel.learning.policy.settings import WhiteningSettings
from mirabel.learning.training.baseline_optimizer import BaselineOptimizer
from mirabel.learning.training.gradients import Batch, compute_gradients, expand_gradient
from mirabel.learning.training.learner import LocalLearner
from mirabel.learning.training.operations import OperationCounter
from mirabel.learning.training.trajectory import Trajectory
from mirabel.learning.training.whitened_optimizer import WhitenedOptimizer
from mirabel.learning.training.whitening import InputMoment
from mirabel.scheduling.costs import ComputeCosts
from tests.support.learning import create_data, load_small_model, serve_examples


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
    assert eigenvalues.max() < 3 * np.median(eigenvalues)


def test_the_moment_follows_weaker_inputs_at_once():
    generator = np.random.default_rng(0)
    moment = InputMoment(100, True, WhiteningSettings(), OperationCounter())
    moment.add_rows(create_offset_rows(generator, 130))
    moment.add_rows(create_offset_rows(generator, 32) / 3)
    assert moment.mean[1:].mean() == pytest.approx(1, abs=0.4)


@pytest.mark.parametrize("is_transposed", [False, True])
def test_an_update_is_lengthened_only_along_weak_inputs_and_keeps_its_mean_output(is_transposed):
    rows = create_offset_rows(np.random.default_rng(0), 500)
    optimizer = WhitenedOptimizer(WhiteningSettings(rank=1), counter := OperationCounter(), 0)
    matrix = np.ones((100, 2), np.float32)
    delta = {HEAD_WEIGHT: matrix.T if is_transposed else matrix, HEAD_BIAS: np.zeros(2, np.float32)}
    gradient = FactoredGradient(rows, np.ones((500, 2), np.float32), HEAD_BIAS, is_transposed)
    optimizer.apply_step(copy.deepcopy(delta), {HEAD_WEIGHT: gradient}, 0.5)
    optimizer.finish_update(delta)
    assert [matrix[0, 0], matrix[1:].mean()] == pytest.approx([1, 1.8], abs=0.05)
    assert (rows @ matrix + delta[HEAD_BIAS]).mean() == pytest.approx(rows.sum(1).mean(), rel=1e-3)
    counter.total = 0
    optimizer.start_round()
    assert counter.total > 3 * matrix.size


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


def fit_regression(optimizer, input_scale=1.0):
    """Return the parameters' relative error after 150 steps on ill-conditioned least squares."""
    generator = np.random.default_rng(0)
    solution = generator.standard_normal((100, 1), np.float32) / (20 * input_scale)
    weights = {HEAD_WEIGHT: np.zeros_like(solution)}
    for _ in range(150):
        rows = input_scale * (generator.standard_normal((16, 100), np.float32) + 3)
        residuals = rows @ (weights[HEAD_WEIGHT] - solution)
        gradients = {HEAD_WEIGHT: FactoredGradient(rows, residuals / 16)}
        optimizer.apply_step(weights, gradients, float(np.square(residuals).mean()) / 2)
    return np.linalg.norm(weights[HEAD_WEIGHT] - solution) / np.linalg.norm(solution)


@pytest.mark.parametrize("input_scale", [1.0, 1e-3, 1e3])
def test_whitened_steps_solve_least_squares_at_any_input_scale(input_scale):
    # The default budget is for an error rate. This one is near Polyak's for a squared loss.
    optimizer = WhitenedOptimizer(WhiteningSettings(learning_rate=7), OperationCounter(), 0)
    assert fit_regression(optimizer, input_scale) < 0.05


def test_plain_sgd_at_its_largest_stable_rate_does_not_solve_least_squares():
    settings = get_policy("lazy-fedavg", {"training.learning_rate": 0.002}).training
    assert fit_regression(BaselineOptimizer(settings, OperationCounter())) > 0.5


class KernelProblem:
    """A head and two kernels with constant gradients, whose inputs have one dominant direction."""

    def __init__(self, weight_value=1e3):
        self._generator = np.random.default_rng(0)
        self._optimizer = WhitenedOptimizer(WhiteningSettings(), OperationCounter(), 0)
        self._weight_value = weight_value
        self._values = self._generator.standard_normal((4, 40), np.float32)
        self.sample_count = 0

    def run_step(self, error=0.1, gradient_scale=1.0, input_offset=0.0):
        """Return each tensor's change, and the decrease of the loss to first order."""
        rows = self._generator.standard_normal((8, 40), np.float32) + np.float32(input_offset)
        values = gradient_scale * self._values
        gradients = {
            HEAD_WEIGHT: FactoredGradient(rows, np.full((8, 2), gradient_scale, np.float32)),
            "small": KernelGradient(values, self._sample_inputs, 100),
            "large": KernelGradient(values, self._sample_inputs, 400, "bias"),
            "bias": np.zeros(4, np.float32),
        }
        expanded = {name: expand_gradient(gradient) for name, gradient in gradients.items()}
        weights = {name: np.full(item.shape, self._weight_value) for name, item in expanded.items()}
        self._optimizer.apply_step(weights, gradients, error)
        changes = {name: self._weight_value - tensor for name, tensor in weights.items()}
        return changes, {name: np.vdot(changes[name], expanded[name]) for name in changes}

    def _sample_inputs(self, count, generator):
        self.sample_count += 1
        return generator.standard_normal((count, 40), np.float32) * np.float32([30] + [1] * 39)


def test_a_layer_with_more_multiply_adds_gets_more_of_the_budget():
    _, decreases = KernelProblem().run_step()
    assert decreases["large"] / decreases["small"] == pytest.approx(4**1.4, rel=0.01)


def test_the_step_shrinks_with_the_error():
    low, high = (KernelProblem().run_step(error)[1]["large"] for error in (0.01, 0.1))
    assert high / low == pytest.approx(10**0.9, rel=0.01)


def test_a_batch_with_a_large_gradient_gets_a_shorter_step():
    problem = KernelProblem()
    usual = [problem.run_step()[0]["large"] for _ in range(20)][-1]
    unusual = problem.run_step(gradient_scale=3)[0]["large"]
    assert np.linalg.norm(unusual) < np.linalg.norm(usual)


def test_a_small_gradient_changes_a_layer_by_5_percent_at_most():
    changes, _ = KernelProblem(weight_value=1.0).run_step(gradient_scale=1e-6)
    assert np.linalg.norm(changes["large"]) == pytest.approx(0.05 * np.sqrt(160), rel=0.01)


@pytest.mark.parametrize("weight_value", [0.0, 1e-6])
def test_a_layer_that_starts_near_zero_takes_steps_of_an_ordinary_length(weight_value):
    changes, _ = KernelProblem(weight_value).run_step(gradient_scale=1e-6)
    assert 0.01 < np.linalg.norm(changes["large"]) < 0.1


@pytest.mark.parametrize("name", ["small", "large"], ids=["without_bias", "with_bias"])
def test_a_kernel_hardly_moves_along_its_dominant_input(name):
    problem = KernelProblem()
    lengths = np.linalg.norm([problem.run_step()[0][name] for _ in range(20)][-1], axis=0)
    assert lengths[0] < 0.2 * np.median(lengths)


def test_kernels_sample_their_inputs_again_when_the_inputs_change():
    problem = KernelProblem()
    for _ in range(100):
        problem.run_step()
    counts = []
    for input_offset in (0, 5):
        problem.sample_count = 0
        for _ in range(3):
            problem.run_step(input_offset=input_offset)
        counts.append(problem.sample_count)
    assert counts == [0, 2]


def test_served_probabilities_match_the_frequency_of_noisy_labels():
    model, data = load_small_model(), create_data(3000, 0)
    generator = np.random.default_rng(0)
    labels = np.where(generator.random(len(data)) < 0.25, 1 - data.labels[1], data.labels[1])
    weights = model.initialize_weights(0)
    examples = replace(serve_examples(model, weights, data, 1), labels=labels)
    overrides = {"training.whitening.learning_rate": 1, "training.extrapolation": 0}
    learner = LocalLearner(model, get_policy("dpp", overrides), ComputeCosts(), 0)
    learner.start_round(weights, 1)
    learner.add_examples(examples, 0.0)
    while step := learner.plan_step(0.0):
        learner.run_step(step)
    delta = decode_update(model, learner.build_update())[1]
    trained = model.replace_parameters(weights, model.flatten_parameters(weights) + delta)
    prediction = model.predict(trained, create_data(500, 1).inputs, np.ones(500, np.intp))
    assert prediction.probabilities.max(axis=1).mean() == pytest.approx(0.75, abs=0.05)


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
    delta = model.view_parameters(trajectory.compute_delta(lambda _: None))["heads.bias"]
    assert delta[:3].tolist() == pytest.approx([5, 36 + (36 - 24), 0])


def test_bias_gets_a_larger_share_of_a_step_while_the_error_is_high():
    generator, changes = np.random.default_rng(0), []
    inputs = generator.standard_normal((8, 100), np.float32)
    inputs -= inputs.mean(axis=0)
    gradient = FactoredGradient(inputs, np.ones((8, 2), np.float32), HEAD_BIAS)
    for error in (0.05, 0.8):
        weights = {HEAD_WEIGHT: np.zeros((100, 2), np.float32), HEAD_BIAS: np.zeros(2, np.float32)}
        optimizer = WhitenedOptimizer(WhiteningSettings(), OperationCounter(), 0)
        optimizer.apply_step(weights, {HEAD_WEIGHT: gradient}, error)
        changes.append(np.linalg.norm(weights[HEAD_BIAS]) / np.linalg.norm(weights[HEAD_WEIGHT]))
    assert changes[1] > 5 * changes[0]


def test_batch_has_no_restyled_row_while_undrawn_labels_fill_it():
    model = load_small_model()
    weights, learner = (
        model.initialize_weights(0),
        LocalLearner(model, get_policy("dpp"), ComputeCosts(), 0),
    )
    learner.start_round(weights, 1)
    learner.add_examples(serve_examples(model, weights, create_data(16, 0), 0), 0.0)
    learner.discard_examples(0, 5.0)
    data = create_data(24, 1)
    data.inputs[:] = data.inputs // 2
    learner.add_examples(serve_examples(model, weights, data, 0), 10.0)
    label_counts = []
    for _ in range(6):
        learner.run_step(step := learner.plan_step(10.0))
        label_counts.append(len(step.positions))
    assert min(label_counts[:3]) >= 7 > max(label_counts[3:])
