import numpy as np
import pytest

from mirabel.learning.aggregation import Skip, compute_partial_sum, finish_round, plan_round
from mirabel.learning.central import train_centrally
from mirabel.learning.examples import LabelledData
from mirabel.learning.gate import ValidationGate
from mirabel.learning.policies import get_policy
from mirabel.learning.settings import CentralSettings
from mirabel.learning.updates import (
    TrainingRecord,
    UpdateSummary,
    create_random_update,
    encode_update,
    inspect_update,
)
from tests.support.learning import create_data, load_small_model

MODEL = load_small_model()
DPP = get_policy("dpp")
PLAIN = get_policy("lazy-fedavg", {"aggregation.server_learning_rate": 1, "codec.delta_bits": 32})


@pytest.fixture(scope="module")
def weights():
    settings = CentralSettings(step_count=200, learning_rate=0.01)
    return train_centrally(MODEL, MODEL.initialize_weights(0), create_data(500, 0), settings, 0)


def create_summary(examples=(100, 0, 0), wrong=(10, 0, 0), step_count=100, norm=1.0):
    return UpdateSummary(TrainingRecord(examples, wrong, (0.6, 0.2, 0.2), step_count), norm)


def plan_weights(*summaries, policy=DPP):
    plan = plan_round(MODEL, policy, {f"box-{i:03}": item for i, item in enumerate(summaries)})
    return list(plan.backbone_weights.values()), np.array(list(plan.coefficients.values()))


def close_round(policy, base_weights, payloads, validation=None):
    summaries = {str(index): inspect_update(MODEL, item) for index, item in enumerate(payloads)}
    plan = plan_round(MODEL, policy, summaries)
    items = [(item, plan.coefficients[str(index)]) for index, item in enumerate(payloads)]
    total = compute_partial_sum(MODEL, items)
    gate = ValidationGate(MODEL, base_weights, validation)
    return finish_round(MODEL, policy, base_weights, plan, total, gate)


def encode_constant(value, examples):
    delta = np.broadcast_to(np.float32(value), MODEL.parameter_count)
    return encode_update(MODEL, create_summary(examples).record, delta)


def test_fedavg_weights_by_examples(weights):
    payloads = [encode_constant(1, (10, 10, 10)), encode_constant(2, (50, 20, 20))]
    candidate = close_round(PLAIN, weights, payloads)
    actual = MODEL.flatten_parameters(MODEL.deserialize(candidate.model_bytes))
    np.testing.assert_allclose(actual - MODEL.flatten_parameters(weights), 1.75, rtol=1e-5)
    assert candidate.delta_bytes is None


def test_dpp_weights_by_the_squared_error_rate():
    actual, _ = plan_weights(create_summary(wrong=(0, 0, 0)), create_summary(wrong=(40, 0, 0)))
    assert actual == pytest.approx([0.1, 0.9])


def test_only_labels_that_a_box_had_compute_for_count():
    step_count = 60 // DPP.training.batch_size
    starved = create_summary((960, 0, 0), (96, 0, 0), step_count)
    actual, _ = plan_weights(starved, create_summary((960, 0, 0), (96, 0, 0), 1000))
    assert actual == pytest.approx([0.2, 0.8])


def test_each_head_is_averaged_over_the_boxes_with_labels_for_it():
    plan_input = create_summary((100, 0, 0), (10, 0, 0)), create_summary((0, 100, 0), (0, 10, 0))
    backbone_weights, coefficients = plan_weights(*plan_input)
    assert backbone_weights == pytest.approx([0.75, 0.25])
    np.testing.assert_allclose(coefficients[:, 1:], [[1, 0, 0], [0, 1, 0]])


@pytest.mark.parametrize("policy", [DPP, PLAIN], ids=["dpp", "fedavg"])
def test_a_task_without_examples_keeps_its_head(weights, policy):
    candidate = close_round(policy, weights, [encode_constant(0.01, (10, 0, 10))])
    changed = MODEL.deserialize(candidate.model_bytes)["heads.weight"] != weights["heads.weight"]
    assert changed.any(axis=0).tolist() == [True] * 4 + [False] * 2 + [True] * 3


@pytest.mark.parametrize("policy", [DPP, PLAIN], ids=["dpp", "fedavg"])
def test_a_round_without_updates_or_examples_is_skipped(weights, policy):
    assert close_round(policy, weights, []) == Skip("no_updates")
    assert close_round(policy, weights, [encode_constant(1, (0, 0, 0))]) == Skip("no_examples")


def test_inflated_counts_get_a_bounded_weight():
    inflated = create_summary((2**40, 0, 0), (2**40, 0, 0), 2**40)
    actual, _ = plan_weights(inflated, *[create_summary()] * 150)
    assert actual[0] == pytest.approx(0.25)


@pytest.mark.parametrize(("wrong_count", "expected_norm"), [(10, 3), (100, 10)])
def test_a_scaled_update_is_counted_with_a_clipped_norm(wrong_count, expected_norm):
    scaled = create_summary(wrong=(wrong_count, 0, 0), norm=1000.0)
    backbone_weights, coefficients = plan_weights(scaled, *[create_summary()] * 4)
    assert 1000 * coefficients[0, 0] / backbone_weights[0] == pytest.approx(expected_norm)
    np.testing.assert_allclose(coefficients[1:, 0], backbone_weights[1:])


def test_partial_sums_add_up_and_the_plan_ignores_arrival_order():
    payloads = {
        str(seed): create_random_update(MODEL, seed, [None, 3][seed % 2]) for seed in range(5)
    }
    summaries = {box_id: inspect_update(MODEL, item) for box_id, item in payloads.items()}
    plan = plan_round(MODEL, DPP, summaries)
    assert plan == plan_round(MODEL, DPP, dict(reversed(summaries.items())))
    items = [(item, plan.coefficients[box_id]) for box_id, item in payloads.items()]
    parts = compute_partial_sum(MODEL, items[:2]) + compute_partial_sum(MODEL, items[2:])
    np.testing.assert_allclose(parts, compute_partial_sum(MODEL, items), atol=1e-9)


def encode_head_change(weights, factor):
    delta = np.zeros(MODEL.parameter_count, np.float32)
    for name in ("heads.weight", "heads.bias"):
        MODEL.view_parameters(delta)[name][:] = factor * weights[name]
    return encode_update(MODEL, create_summary((10, 10, 10)).record, delta)


def test_the_gate_shortens_a_harmful_step_before_it_skips_the_round(weights):
    validation = create_data(300, 1)
    # Adding -1.5 times the heads negates them. Half of that only lowers the confidence.
    candidate = close_round(PLAIN, weights, [encode_head_change(weights, -1.5)], validation)
    actual = MODEL.deserialize(candidate.model_bytes)["heads.weight"]
    np.testing.assert_allclose(actual, 0.25 * weights["heads.weight"], atol=1e-6)
    skip = close_round(PLAIN, weights, [encode_head_change(weights, -100)], validation)
    assert skip.reason.startswith("validation_failed: the accuracy of first")


def test_weights_whose_outputs_overflow_never_commit_without_validation_data(weights):
    skip = close_round(DPP, weights, [encode_constant(1e17, (10, 10, 10))])
    assert skip == Skip("validation_failed: the outputs are not finite")


def test_the_gate_ignores_a_task_without_validation_labels(weights):
    data = create_data(50, 1)
    partial = LabelledData(data.inputs, (data.labels[0], np.full(50, -1), data.labels[2]))
    assert ValidationGate(MODEL, weights, partial).measure_accuracies(weights).keys() == {0, 2}
