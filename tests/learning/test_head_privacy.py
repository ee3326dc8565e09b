"""A public step changes a task's head, or a class's column, only if three boxes have trained it."""

import numpy as np
import pytest
from msgspec.structs import replace

from mirabel.coordinator.fleet.small_steps import _lists_small_step
from mirabel.learning.aggregation.head_privacy import list_exposed_columns, list_exposed_heads
from mirabel.learning.exchange.column_norms import decode_column_norms, view_columns
from mirabel.learning.exchange.updates import TrainingRecord, encode_update, inspect_update
from tests.learning.test_closing import CLOSER, MODEL, WEIGHTS, create_base, draw_vectors
from tests.support.coordinators import run_embedded_replica
from tests.support.learning import advance_version, close_round

RARE_TASK = 2


def create_payloads(factors, variant=0):
    """Each box's step of the rare task's head is multiplied by its factor."""
    payloads = {}
    for index, delta in enumerate(1e-3 * draw_vectors(0, len(factors))):
        for view in MODEL.view_head(delta, RARE_TASK):
            view *= factors[index]
        counts = (50, 50, int(factors[index] > 0))
        record = TrainingRecord(
            counts, (9, 9, 0), (0.4, 0.4, 0.2), 50, 9, variant, variant_task_indices=(0, 1, 2)
        )
        payloads[f"box{index}"] = encode_update(MODEL, record, delta)
    return payloads


def compute_step(base, payloads, variant):
    weights = advance_version(base, close_round(CLOSER, base, payloads)).weights[variant]
    return MODEL.flatten_parameters(weights) - MODEL.flatten_parameters(WEIGHTS)


def list_changed_heads(base, payloads, variant):
    step = compute_step(base, payloads, variant)
    return [task for task in range(3) if any(map(np.any, MODEL.view_head(step, task)))]


@pytest.mark.parametrize("variant", [0, 1])
@pytest.mark.parametrize(
    ("factors", "expected"),
    [((1, 0, 0), [0, 1]), ((1, 1, 0, 0), [0, 1]), ((1, 0.01, 0.01), [0, 1]), ((1,) * 3, [0, 1, 2])],
)
def test_public_head_needs_three_comparable_steps(factors, expected, variant):
    assert (
        list_changed_heads(create_base({}), create_payloads(factors, variant), variant) == expected
    )


def test_private_variant_and_shared_small_steps_train_every_head():
    base = create_base({"private_box_ids": frozenset({"box0", "box1"})})
    assert list_changed_heads(base, create_payloads((1, 0), 1), 1) == [0, 1, 2]
    base = create_base()._replace(shares_small_steps=True)
    assert list_changed_heads(base, create_payloads((1, 0, 0)), 0) == [0, 1, 2]


def test_summary_without_head_norms_counts_by_its_labels():
    payloads = create_payloads((1, 0, 0))
    summaries = {k: replace(inspect_update(MODEL, x), head_norms=()) for k, x in payloads.items()}
    assert list_exposed_heads(summaries, dict.fromkeys(summaries, 1 / 3)) == (RARE_TASK,)


def create_column_payloads(factors, variant=0):
    """Each box's step of task 0's last column is multiplied by its factor, as a softmax's."""
    record = TrainingRecord(
        (50,) * 3, (9,) * 3, (0.6, 0.2, 0.2), 50, 9, variant, variant_task_indices=(0, 1, 2)
    )
    deltas = 1e-3 * draw_vectors(0, len(factors))
    for delta, factor in zip(deltas, factors, strict=True):
        for view in view_columns(MODEL, delta, 0):
            view[:, -1] *= factor
            view[:, :-1] -= view.sum(axis=1, keepdims=True) / (view.shape[1] - 1)
    return {f"box{i}": encode_update(MODEL, record, delta) for i, delta in enumerate(deltas)}


@pytest.mark.parametrize("variant", [0, 1])
@pytest.mark.parametrize("factors", [(1, 0, 0), (1, 1, 0, 0), (1, 0.01, 0.01)])
def test_column_of_a_class_that_one_box_trained_does_not_change_in_a_public_step(factors, variant):
    """The class prior gives no gradient to a class for which a box has no label."""
    step = compute_step(create_base({}), create_column_payloads(factors, variant), variant)
    assert not any(view[..., -1].any() for view in MODEL.view_head(step, 0))
    matrix = view_columns(MODEL, step, 0)[0]
    assert matrix[:, :-1].any(axis=0).all()
    assert np.linalg.norm(matrix.sum(axis=1)) < 0.1 * np.linalg.norm(matrix)


def test_column_that_three_boxes_trained_changes():
    step = compute_step(create_base(), create_column_payloads((1, 1, 1, 0)), 0)
    assert view_columns(MODEL, step, 0)[0].any(axis=0).all()


def test_summary_without_column_norms_counts_for_every_column_of_its_heads():
    payloads = create_payloads((1, 0, 0))
    summaries = {k: inspect_update(MODEL, x) for k, x in payloads.items()}
    summaries["box0"] = replace(summaries["box0"], column_norms=b"")
    columns = list_exposed_columns(MODEL, summaries, dict.fromkeys(summaries, 1 / 3))
    assert columns == {RARE_TASK: tuple(range(MODEL.class_counts[RARE_TASK]))}


@pytest.mark.parametrize("seed", range(5))
def test_column_norms_are_within_5_percent(seed):
    generator, [delta] = np.random.default_rng(seed), draw_vectors(seed, 1)
    expected = []
    for task in range(MODEL.task_count):
        matrix, bias = view_columns(MODEL, delta, task)
        factors = 10 ** generator.uniform(-5, 2, bias.shape) * generator.integers(
            2, size=bias.shape
        )
        matrix *= factors
        bias *= factors
        expected += np.linalg.norm(np.concatenate([matrix, bias]), axis=0).tolist()
    record = TrainingRecord((1,) * 3, (0,) * 3, (0.6, 0.2, 0.2), 1)
    summary = inspect_update(MODEL, encode_update(MODEL, record, delta))
    actual = decode_column_norms(summary.column_norms, summary.norm)
    np.testing.assert_allclose(actual, expected, rtol=0.05)


@pytest.mark.parametrize(("factors", "expected"), [((1, 0, 0), True), ((1, 1, 1), False)])
def test_shared_step_of_one_boxs_column_is_marked(factors, expected):
    base = create_base()._replace(shares_small_steps=True)
    assert close_round(CLOSER, base, create_column_payloads(factors)).has_small_part == expected
    assert not close_round(CLOSER, create_base(), create_column_payloads(factors)).has_small_part


@pytest.mark.parametrize(("trainer_count", "expected"), [(1, True), (3, False), (0, False)])
async def test_head_that_one_of_three_boxes_trained_is_recorded_as_a_small_step(
    tmp_path, trainer_count, expected
):
    async with run_embedded_replica(tmp_path, shares_small_steps=True) as replica:
        model = replica.model
        for index, delta in enumerate(1e-3 * draw_vectors(0, 3, size=model.parameter_count)):
            for view in model.view_head(delta, 1):
                view *= index < trainer_count
            record = TrainingRecord((50, 50 * (index < trainer_count)), (9, 0), (0.5, 0.5), 50, 1)
            payload = encode_update(model, record, delta)
            await replica.send_upload(replica.create_upload(f"box{index}", payload=payload))
        manifest = await replica.decide_round(1)
    assert len(manifest.updates) == 3
    assert _lists_small_step(manifest) == expected
