"""A public step changes a task's head only if three boxes have trained it."""

import numpy as np
import pytest
from msgspec.structs import replace

from mirabel.learning.aggregation.head_privacy import list_exposed_heads
from mirabel.learning.exchange.updates import TrainingRecord, encode_update, inspect_update
from tests.learning.test_closing import CLOSER, MODEL, WEIGHTS, create_base, draw_vectors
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


def list_changed_heads(base, payloads, variant):
    weights = advance_version(base, close_round(CLOSER, base, payloads)).weights[variant]
    step = MODEL.flatten_parameters(weights) - MODEL.flatten_parameters(WEIGHTS)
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
