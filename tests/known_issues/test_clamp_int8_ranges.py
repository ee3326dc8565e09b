"""A corrected `clamp` renames the values to which stored INT8 ranges refer."""

import contextlib

import pytest

from mirabel.learning.model.backbone import INT8_RANGES
from mirabel.learning.runtime import torch_export
from tests.learning.test_exported_operators import INPUTS, create_backbone
from tests.support.known_issues import mark_known_issue


def get_precision_after_upgrade(monkeypatch, count_min):
    def divide_by_count(inputs):
        return inputs / (inputs > 0).sum(1, keepdim=True).clamp(min=count_min).float()

    earlier, current = (create_backbone(divide_by_count) for _ in range(2))
    weights = earlier.initialize_weights(0)
    with monkeypatch.context() as patch:
        patch.setattr(torch_export, "register_corrections", contextlib.nullcontext)
        candidate = next(earlier.generate_int8_candidates(weights, INPUTS))
    return current.prepare({**weights, INT8_RANGES: candidate.ranges}, 1).precision


@mark_known_issue("the added `Cast` renumbers the later ones, whose names the stored ranges use")
def test_int8_ranges_of_0_3_0_stay_valid_after_a_clamp_of_a_count(monkeypatch):
    if (precision := get_precision_after_upgrade(monkeypatch, 1)) != "int8":
        pytest.fail(f"precision with an integer bound = {precision}, expected int8")
    assert get_precision_after_upgrade(monkeypatch, 1.0) == "int8"
