"""What every implementation of `Optimizer` must do, on each kind of model that it serves."""

import numpy as np
import pytest

from mirabel.learning.exchange.updates import decode_update
from mirabel.learning.policy.policies import get_policy
from mirabel.learning.training.operations import OperationCounter
from mirabel.learning.training.optimizer import create_optimizer
from tests.support import learning, scales

POLICIES = {
    "whitened": get_policy("dpp"),
    "sgd": get_policy("lazy-fedavg", {"training.learning_rate": 0.03}),
    "adam": get_policy("fedavg-adam", {"training.learning_rate": 0.003}),
    "scales": scales.SCALES_POLICY,
}


@pytest.fixture(
    params=[
        *(f"numpy-{name}" for name in ("whitened", "sgd", "adam")),
        *(f"pytorch-{name}" for name in POLICIES),
    ]
)
def problem(request):
    """Return a trained model, its policy, and a function that draws drifted data."""
    kind, name = request.param.split("-")
    if kind == "numpy":
        model, weights = learning.load_small_model(), learning.train_small_model()
        return model, weights, POLICIES[name], lambda seed: learning.create_data(400, seed, 1)
    model, weights = scales.anchor_version_1(POLICIES[name])
    return model, weights, POLICIES[name], lambda seed: scales.create_frames(400, seed, True)


def test_60_steps_remove_a_quarter_of_the_error_and_are_reproducible(problem):
    model, weights, policy, create_data = problem
    content = model.serialize(weights)
    first, second = (
        scales.run_steps(scales.create_learner(model, weights, create_data(2), policy), 60)
        for _ in range(2)
    )
    assert first == second
    assert model.serialize(weights) == content
    vector = model.flatten_parameters(weights) + decode_update(model, first)[1]
    before, after = (
        scales.measure_errors(model, item, create_data(3)).mean()
        for item in (weights, model.replace_parameters(weights, vector))
    )
    assert after < 0.75 * before


@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_a_gradient_that_is_not_finite_changes_nothing_and_later_steps_work(problem, value):
    model, weights, policy, _ = problem
    optimizer = create_optimizer(model, policy.training, OperationCounter(), 0)
    vector = model.flatten_parameters(weights)
    initial, trained = vector.copy(), model.replace_parameters(weights, vector)
    optimizer.start_round()
    with np.errstate(all="ignore"):
        optimizer.apply_step(trained, model.view_parameters(np.full_like(vector, value)), 0.5)
    assert (vector == initial).all()
    gradient = np.random.default_rng(0).standard_normal(len(vector), np.float32)
    optimizer.apply_step(trained, model.view_parameters(gradient), 0.5)
    assert (vector - initial) @ gradient < 0
