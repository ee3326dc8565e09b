"""Modules and datasets that give wrong answers, and that no check refuses."""

import contextlib

import numpy as np
import pytest
import torch

from mirabel.common.errors import InputError
from mirabel.learning.fitting.anchoring import anchor_model
from mirabel.learning.model import scales
from mirabel.learning.model.model import Model
from mirabel.learning.runtime import torch_scales
from mirabel.learning.runtime.torch_adapter import TorchBackbone
from tests.learning.test_hidden_control_flow import INPUTS, create_backbone
from tests.learning.test_mask_columns import read_column
from tests.support.known_issues import mark_known_issue
from tests.support.scales import SCALES_POLICY, create_frames, create_spec


class OffsetModule(torch.nn.Linear):
    """bfloat16 has 8 significant bits, so the offset rounds most of the activations away."""

    def forward(self, images):
        return ((super().forward(images) + 300) - 300).mean((1, 2))


def create_offset_backbone(spec):
    return TorchBackbone(lambda: OffsetModule(5, 4), spec)


@mark_known_issue("no probe reaches the branch that writes the closure's variable")
def test_state_in_a_closure_does_not_change_a_later_answer():
    def add_offset(_, inputs):
        nonlocal offset
        offset += bool(inputs.max() > 1e6)
        return inputs + offset

    offset = 0
    with contextlib.suppress(InputError):  # a refusal is right too
        backbone = create_backbone(add_offset)
        prepared = backbone.prepare(backbone.initialize_weights(0), 1)
        prepared.compute_features(INPUTS * 1e6)
        np.testing.assert_allclose(prepared.compute_features(INPUTS), INPUTS)


@mark_known_issue("only an exception or a result that is not finite ends the use of bfloat16")
def test_pass_that_is_imprecise_in_bfloat16_runs_in_float32(monkeypatch):
    plain, data = Model(create_spec(f"{__name__}:create_offset_backbone")), create_frames(64, 1)
    initial_weights = plain.initialize_weights(0)
    model, weights, _ = anchor_model(plain, initial_weights, data, SCALES_POLICY.training)

    def compute_features(has_bfloat16):
        monkeypatch.setattr(torch_scales, "has_fast_bfloat16", lambda: has_bfloat16)
        network = model.backbone.create_scaled_network(weights, model.anchoring)
        return network.run_forward(
            data.inputs, weights[scales.GAIN], weights[scales.SHIFT]
        ).features

    expected = compute_features(has_bfloat16=False)
    error = np.linalg.norm(compute_features(has_bfloat16=True) - expected)
    assert error / np.linalg.norm(expected) < 0.05


@mark_known_issue("only a column of two words, with a mask's usual lengths, is taken for masks")
@pytest.mark.parametrize(
    "cells",
    [
        ("ja;nein;nein", "nein;ja", "nein;unklar;ja"),
        ("ja", "nein;ja;nein", "nein", "nein;nein;ja", "ja;ja"),
    ],
)
def test_ragged_masks_with_a_third_word_or_single_items_do_not_become_class_names(tmp_path, cells):
    with contextlib.suppress(InputError):  # a refusal is right too
        class_names, _ = read_column(tmp_path, *cells)
        assert "nein" not in class_names
