"""Parts of a public step that one box alone has made."""

import pytest

from mirabel.coordinator.fleet.small_steps import _lists_small_step
from mirabel.learning.exchange.updates import TrainingRecord, encode_update
from tests.learning.test_closing import CLOSER, MODEL, WEIGHTS, create_base, draw_vectors
from tests.support.coordinators import run_embedded_replica
from tests.support.known_issues import mark_known_issue
from tests.support.learning import advance_version, close_round


@mark_known_issue("the rule of three boxes applies to a task's whole head, not to each class")
def test_column_of_a_class_that_one_box_trained_does_not_change_in_a_public_step():
    """The class prior gives no gradient to a class for which a box has no label."""
    deltas = 1e-3 * draw_vectors(0, 3)
    for delta in deltas[1:]:
        for view in MODEL.view_head(delta, 0):
            view[..., -1] = 0
    record = TrainingRecord((50,) * 3, (9,) * 3, (0.6, 0.2, 0.2), 50, 9)
    payloads = {f"box{i}": encode_update(MODEL, record, delta) for i, delta in enumerate(deltas)}
    base = create_base()
    weights = advance_version(base, close_round(CLOSER, base, payloads)).weights[0]
    step = MODEL.flatten_parameters(weights) - MODEL.flatten_parameters(WEIGHTS)
    assert not any(view[..., -1].any() for view in MODEL.view_head(step, 0))


@mark_known_issue("a manifest shows how many boxes trained a model, but not each head")
async def test_head_that_one_of_three_boxes_trained_is_recorded_as_a_small_step(tmp_path):
    async with run_embedded_replica(tmp_path, shares_small_steps=True) as replica:
        model = replica.model
        for index, delta in enumerate(1e-3 * draw_vectors(0, 3, size=model.parameter_count)):
            for view in model.view_head(delta, 1):
                view *= index == 0
            record = TrainingRecord((50, 50 * (index == 0)), (9, 0), (0.5, 0.5), 50, 1)
            payload = encode_update(model, record, delta)
            await replica.send_upload(replica.create_upload(f"box{index}", payload=payload))
        manifest = await replica.decide_round(1)
    if len(manifest.updates) != 3:
        pytest.fail(f"counted updates = {manifest.updates}")
    assert _lists_small_step(manifest)
