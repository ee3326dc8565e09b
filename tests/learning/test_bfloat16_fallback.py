"""A module that is valid only in float32 is trained in float32."""

import numpy as np
import pytest
import torch

from mirabel.learning.fitting.anchoring import anchor_model
from mirabel.learning.model import scales
from mirabel.learning.model.model import Model
from mirabel.learning.runtime import torch_scales
from mirabel.learning.runtime.torch_adapter import TorchBackbone
from tests.support.scales import SCALES_POLICY, create_frames, create_spec


def require_float32(values):
    assert values.dtype == torch.float32
    return values


def compute_complement(values):
    """The result is positive in float32, and 0 in bfloat16."""
    return 1 - (1 - 1e-3 * values.sigmoid())


@pytest.mark.parametrize(
    "function",
    [
        require_float32,
        lambda x: compute_complement(x).log(),
        lambda x: compute_complement(x).sqrt(),
    ],
    ids=["exception", "infinite_features", "infinite_gradient"],
)
def test_pass_that_fails_in_bfloat16_runs_in_float32(monkeypatch, function):
    class Module(torch.nn.Linear):
        def forward(self, images):
            return function(super().forward(images)).mean((1, 2))

    def create_backbone(spec):
        return TorchBackbone(lambda: Module(5, 4), spec)

    monkeypatch.setitem(globals(), "create_backbone", create_backbone)
    plain, data = Model(create_spec(f"{__name__}:create_backbone")), create_frames(64, 1)
    model, weights, _ = anchor_model(
        plain, plain.initialize_weights(0), data, SCALES_POLICY.training
    )

    def run_pass(has_bfloat16):
        # PyTorch emulates bfloat16 on a CPU without its instructions.
        monkeypatch.setattr(torch_scales, "has_fast_bfloat16", lambda: has_bfloat16)
        network = model.backbone.create_scaled_network(weights, model.anchoring)
        forward = network.run_forward(data.inputs, weights[scales.GAIN], weights[scales.SHIFT])
        return np.vstack([forward.features, *forward.backward(np.ones_like(forward.features))[:2]])

    expected = run_pass(has_bfloat16=False)
    assert np.isfinite(expected).all()
    np.testing.assert_allclose(run_pass(has_bfloat16=True), expected, rtol=1e-3, atol=1e-5)


class OffsetModule(torch.nn.Linear):
    """bfloat16 has 8 significant bits, so the offset rounds most of the activations away."""

    def forward(self, images):
        return ((super().forward(images) + 300) - 300).mean((1, 2))


def create_offset_backbone(spec):
    return TorchBackbone(lambda: OffsetModule(5, 4), spec)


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


@pytest.mark.parametrize("is_dark", [False, True])
def test_ordinary_module_keeps_bfloat16(monkeypatch, is_dark):
    monkeypatch.setattr(torch_scales, "has_fast_bfloat16", lambda: True)
    plain, data = Model(create_spec()), create_frames(64, 1)
    initial_weights = plain.initialize_weights(0)
    model, weights, _ = anchor_model(plain, initial_weights, data, SCALES_POLICY.training)
    network = model.backbone.create_scaled_network(weights, model.anchoring)
    inputs = create_frames(16, 2, is_dark).inputs
    network.run_forward(inputs, weights[scales.GAIN], weights[scales.SHIFT])
    assert network._uses_bfloat16(inputs)
    monkeypatch.delattr(torch_scales.TorchScaledNetwork, "_check_precision")  # once for a model
    network = model.backbone.create_scaled_network(weights, model.anchoring)
    network.run_forward(inputs, weights[scales.GAIN], weights[scales.SHIFT])
    assert network._uses_bfloat16(inputs)
