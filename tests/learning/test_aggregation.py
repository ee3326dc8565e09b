"""The weights, the step and the gate of one model. test_closing.py covers several."""

import numpy as np
import pytest

from mirabel.learning.aggregation.closing import BaseVersion, RoundCloser
from mirabel.learning.aggregation.gate import ValidationGate
from mirabel.learning.aggregation.weighting import compute_score, weight_updates
from mirabel.learning.exchange.updates import (
    TrainingRecord,
    UpdateSummary,
    create_random_update,
    encode_update,
    inspect_update,
)
from mirabel.learning.exchange.variants import VariantTable
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.policy.policies import get_policy
from tests.support.learning import (
    advance_version,
    close_round,
    create_data,
    load_small_model,
    train_small_model,
)

MODEL = load_small_model()
DPP = get_policy("dpp")
SINGLE = get_policy("dpp", {"variants.enabled": False})
PLAIN = get_policy("lazy-fedavg", {"aggregation.server_learning_rate": 1, "codec.delta_bits": 32})
BASE = BaseVersion(1, VariantTable(), {0: train_small_model()}, shares_small_steps=True)
WEIGHTS = BASE.weights[0]


def create_summary(examples=(100, 0, 0), wrong=(10, 0, 0), step_count=100, norm=1.0, **fields):
    record = TrainingRecord(examples, wrong, (0.6, 0.2, 0.2), step_count, **fields)
    return UpdateSummary(record, norm)


def plan_weights(*summaries, policy=DPP):
    """Return each update's weight, coefficient and note."""
    by_box = {f"box-{index:03}": item for index, item in enumerate(summaries)}
    plan = RoundCloser(MODEL, policy, None).plan_round(BASE, by_box)
    weights, notes = zip(*((item.weight, item.note) for item in plan.counted.values()), strict=True)
    return weights, list(plan.targets[0].coefficients.values()), notes


def close_payloads(policy, payloads, validation=None, base=BASE):
    by_box = {str(index): payload for index, payload in enumerate(payloads)}
    return close_round(RoundCloser(MODEL, policy, validation), base, by_box)


def encode_constant(value, examples=(10, 10, 10)):
    delta = np.broadcast_to(np.float32(value), MODEL.parameter_count)
    return encode_update(MODEL, create_summary(examples).record, delta)


def encode_head_change(name, change):
    delta = np.zeros(MODEL.parameter_count, np.float32)
    MODEL.view_parameters(delta)[name][:] = change
    return encode_update(MODEL, create_summary((10, 10, 10)).record, delta)


def test_fedavg_weights_by_examples():
    payloads = [encode_constant(1, (10, 10, 10)), encode_constant(2, (20, 20, 10))]
    new_model = close_payloads(PLAIN, payloads).models[0]
    actual = MODEL.flatten_parameters(MODEL.deserialize(new_model.model_bytes))
    np.testing.assert_allclose(actual - MODEL.flatten_parameters(WEIGHTS), 1.625, rtol=1e-5)
    assert new_model.delta_bytes is None


def test_only_a_single_model_weights_by_the_squared_error_rate():
    summaries = [create_summary(wrong=(0, 0, 0)), create_summary(wrong=(40, 0, 0))] * 2
    assert plan_weights(*summaries, policy=SINGLE)[0] == pytest.approx([0.05, 0.45] * 2)
    assert plan_weights(*summaries)[0] == pytest.approx([0.25] * 4)


@pytest.mark.parametrize(
    ("fields", "expected"),
    [({}, [1, 1, 1]), ({"variant": 1}, [0.4, 1, 1]), ({"drift_scores": (20, 0, 0)}, [0.4, 1, 1])],
    ids=["stable", "variant", "founding"],
)
def test_only_for_a_drift_does_a_box_count_by_the_labels_that_it_trained_on(fields, expected):
    records = [create_summary(step_count=count, **fields).record for count in (5, 13, 900)]
    scores = np.array([compute_score(DPP, record) for record in records])
    assert scores / scores.max() == pytest.approx(expected)


@pytest.mark.parametrize(("drift_scores", "ratio"), [((), 5), ((20, 0, 0), 15)])
def test_a_box_is_weighted_by_its_requests_and_not_by_its_labels(drift_scores, ratio):
    """Task weights count only among boxes with a drift."""
    fields = {"label_fractions": (0.02, 1, 0.05), "step_count": 1000, "drift_scores": drift_scores}
    surging = create_summary((100, 0, 0), **fields)  # 5,000 requests with the task weight 0.6
    quiet = create_summary((0, 1000, 0), **fields)  # 1,000 requests with the task weight 0.2
    weights = weight_updates(DPP, [surging, surging, quiet], np.inf).weights
    assert weights == pytest.approx(np.array([ratio, ratio, 1]) / (2 * ratio + 1))


@pytest.mark.parametrize("policy", [DPP, PLAIN], ids=["dpp", "fedavg"])
def test_a_round_without_updates_or_examples_is_skipped(policy):
    assert close_payloads(policy, []).skip_reason == "no_updates"
    assert close_payloads(policy, [encode_constant(1, (0, 0, 0))]).skip_reason == "no_examples"


@pytest.mark.parametrize("policy", [DPP, SINGLE, PLAIN], ids=["dpp", "single", "fedavg"])
@pytest.mark.parametrize("honest_count", [2, 7, 150])
def test_one_box_with_inflated_claims_counts_as_two_and_is_named(policy, honest_count):
    inflated = create_summary((2**40, 0, 0), (2**40, 0, 0), 2**40)
    weights, _, notes = plan_weights(inflated, *[create_summary()] * honest_count, policy=policy)
    assert weights[0] == pytest.approx(2 / (2 + honest_count))
    assert notes == ("weight_capped", *[None] * honest_count)


@pytest.mark.parametrize("honest_count", [1, 4])
def test_a_scaled_update_is_counted_with_a_clipped_norm(honest_count):
    scaled = create_summary((150, 0, 0), norm=1000.0)
    weights, coefficients, notes = plan_weights(scaled, *[create_summary()] * honest_count)
    assert 1000 * coefficients[0] / weights[0] == pytest.approx(3)
    assert coefficients[1:] == pytest.approx(weights[1:])
    assert notes[0] == "norm_clipped"


@pytest.mark.parametrize("idle_examples", [(0, 0, 0), (10, 10, 10)], ids=["no_step", "no_error"])
def test_a_huge_update_among_empty_ones_neither_blocks_nor_harms(idle_examples):
    payloads = [create_random_update(MODEL, 0, deviation=1e4)]
    empty = encode_constant(0, idle_examples)
    base = BASE._replace(shares_small_steps=False)
    assert (
        close_payloads(DPP, payloads + [empty] * 7, base=base).skip_reason == "too_few_contributors"
    )
    payloads.append(empty)  # a fleet of two boxes learns from one
    result = close_payloads(DPP, payloads, create_data(300, 1))
    assert result.counted["0"].note == "norm_clipped"
    assert min(result.gate_accuracies.values()) > 0.97


@pytest.mark.parametrize(
    "others",
    [[(1, 0.3), (1, 0.3)], [(100, 1e-6), (1, 1.0)], [(100, 1e-6), (1, 1.0), (1, 1.0)]],
    ids=["little_weight", "one_short_and_one_light", "light_majority"],
)
def test_one_box_makes_up_at_most_two_thirds_of_a_shared_step(others):
    counts, norms = zip((100, 1.0), *others, strict=True)
    summaries = [create_summary((n, 0, 0), norm=x) for n, x in zip(counts, norms, strict=True)]
    weights, coefficients, _ = plan_weights(*summaries)
    energies = np.square(np.multiply(coefficients, norms))
    assert energies[0] / energies.sum() == pytest.approx(2 / 3)
    assert (len(weights), sum(weights)) == (len(counts), pytest.approx(1))


def test_a_box_that_has_heard_no_label_fractions_weighs_as_much_as_its_equals():
    informed = create_summary(label_fractions=(0.05,) * 3)
    assert plan_weights(informed, informed, create_summary())[0] == pytest.approx([1 / 3] * 3)


def test_busy_boxes_with_no_step_keep_their_weight_and_get_a_note():
    busy = create_summary((200, 0, 0), norm=0.0, step_count=0)
    weights, _, notes = plan_weights(busy, busy, *[create_summary((25, 0, 0))] * 4)
    assert weights == pytest.approx([0.4] * 2 + [0.05] * 4)
    assert notes == ("no_compute",) * 2 + (None,) * 4


def test_a_capped_weight_does_not_hide_that_a_box_had_no_compute():
    busy = create_summary((2000, 0, 0), norm=0.0, step_count=0)
    assert plan_weights(busy, *[create_summary((25, 0, 0))] * 4)[2][0] == "no_compute"


def test_the_plan_ignores_arrival_order():
    summaries = {
        str(seed): inspect_update(MODEL, create_random_update(MODEL, seed, [None, 3][seed % 2]))
        for seed in range(5)
    }
    plan_round = RoundCloser(MODEL, DPP, None).plan_round
    assert plan_round(BASE, summaries) == plan_round(BASE, dict(reversed(summaries.items())))


def test_the_gate_shortens_a_harmful_step_before_it_skips_the_round():
    validation, head = create_data(300, 1), WEIGHTS["heads.weight"]
    # Adding -1.5 times the heads negates them. A fraction only lowers the confidence.
    result = close_payloads(
        PLAIN, [encode_head_change("heads.weight", -1.5 * head)] * 2, validation
    )
    actual = MODEL.deserialize(result.models[0].model_bytes)["heads.weight"]
    np.testing.assert_allclose(actual, 0.4 * head, atol=1e-6)
    payloads = [encode_head_change("heads.weight", factor * head) for factor in (-250, -100, -100)]
    result = close_payloads(PLAIN, payloads, validation)
    assert result.skip_reason.startswith("validation_failed: the accuracy of first")
    assert list(result.rejected.values()) == ["dominated_refused_step", *["round_skipped"] * 2]
    result = close_payloads(PLAIN, payloads[1:], validation)
    assert set(result.rejected.values()) == {"round_skipped"}


def test_small_losses_do_not_add_up_since_the_gate_follows_the_best_version():
    validation, base = create_data(1000, 1), BASE
    initial = RoundCloser(MODEL, DPP, validation).gate.create_reference(WEIGHTS).accuracies
    payloads = [encode_head_change("heads.bias", np.eye(9)[0] * 4)] * 4
    for _ in range(30):
        result = close_payloads(DPP, payloads, validation, base)
        base = advance_version(base, result)
    assert base.version > 2
    assert result.skip_reason is not None
    assert base.table.gate_reference.accuracies[0] >= initial[0] - 0.0061
    # Other data starts the reference again, so that it cannot block rounds for ever.
    assert close_payloads(DPP, payloads, create_data(1000, 2), base).skip_reason is None


def test_a_step_that_loses_a_few_rows_in_2000_is_shortened(monkeypatch):
    before, after = np.arange(2000) >= 50, np.arange(2000) >= 58
    outcomes = [[before] * 3, [after] * 3, [before] * 3]
    monkeypatch.setattr(ValidationGate, "_measure_outcomes", lambda *_: outcomes.pop(0))
    result = close_payloads(DPP, [encode_constant(1e-3)] * 3, create_data(2000, 1))
    assert result.table.gate_reference.accuracies == (before.mean(),) * 3


def test_weights_whose_outputs_overflow_never_commit_without_validation_data():
    result = close_payloads(DPP, [encode_constant(1e17)] * 2)
    assert result.skip_reason == "validation_failed: the outputs are not finite"


def test_the_gate_runs_each_input_once_and_ignores_a_task_without_labels(monkeypatch):
    data = create_data(600, 1)
    partial = LabelledData(data.inputs, (data.labels[0], np.full(600, -1), data.labels[2][::-1]))
    gate, row_counts = RoundCloser(MODEL, DPP, partial).gate, []
    compute_features = MODEL.backbone.compute_features

    def count_rows(weights, inputs):
        row_counts.append(len(inputs))
        return compute_features(weights, inputs)

    monkeypatch.setattr(MODEL.backbone, "compute_features", count_rows)
    first, second, third = gate.create_reference(WEIGHTS).accuracies
    assert (first > 0.97, second, third < 0.45, sum(row_counts)) == (True, None, True, 600)


@pytest.mark.parametrize(("gained_count", "is_accepted"), [(10, True), (0, False)])
def test_the_gate_refuses_a_loss_of_six_rows_in_500_only_if_it_is_no_noise(
    gained_count, is_accepted, monkeypatch
):
    before = np.arange(500) >= 50
    after = before ^ np.isin(np.arange(500), range(50 - gained_count, 56 + gained_count))
    outcomes = [[before] * 3] + [[after] * 3] * 3
    monkeypatch.setattr(ValidationGate, "_measure_outcomes", lambda *_: outcomes.pop(0))
    result = close_payloads(DPP, [encode_constant(1e-3)] * 3, create_data(500, 1))
    assert (result.skip_reason is None, outcomes) == (is_accepted, [])
