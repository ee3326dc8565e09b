import msgspec
import numpy as np
import pytest
import torch
from torch import nn

from mirabel.learning.fitting.anchoring import anchor_model
from mirabel.learning.model import low_rank, scales
from mirabel.learning.model.base_weights import export_model, split_model
from mirabel.learning.model.model import InvalidModelError, Model
from mirabel.learning.policy.policies import get_policy
from mirabel.learning.runtime import torch_scales
from mirabel.learning.runtime.torch_adapter import TorchBackbone
from tests.support.scales import (
    SCALES_POLICY,
    anchor_version_1,
    create_frames,
    create_spec,
)


class CachedPositions(nn.Module):
    """Caches a function of a kernel, as LeViT does. That kernel has sparse gradients."""

    def __init__(self):
        super().__init__()
        self.stem, self.table = nn.Linear(5, 16), nn.Embedding(64, 16, sparse=True)
        self.positions = None

    def forward(self, images):
        if self.positions is None:
            self.positions = self.table(torch.arange(64))
        return (self.stem(images).flatten(1, 2) + self.positions).tanh().mean(1)


def create_cached_backbone(spec):
    return TorchBackbone(CachedPositions, spec)


def anchor_cached_model():
    model = Model(create_spec(f"{__name__}:create_cached_backbone"))
    weights, frames = model.initialize_weights(0), create_frames(32, 1)
    return anchor_model(model, weights, frames, SCALES_POLICY.training)[:2]


@pytest.fixture(params=[anchor_version_1, anchor_cached_model])
def changed_model(monkeypatch, request):
    monkeypatch.setattr(torch_scales, "has_fast_bfloat16", lambda: False)
    model, weights = request.param()
    coefficients = weights[low_rank.COEFFICIENTS]
    coefficients[:] = np.random.default_rng(0).normal(size=coefficients.shape)
    return model, weights


def run_forward(network, weights):
    inputs = create_frames(32, 2).inputs
    return network.run_forward(inputs, weights[scales.GAIN], weights[scales.SHIFT])


def test_the_first_wide_kernels_are_selected_up_to_a_limit_of_filters():
    shapes = {
        "stem": (64, 3, 7, 7),
        "first": (512, 64, 3, 3),
        "bias": (512,),
        "narrow": (8, 512),
        "second": (512, 16),
        "third": (16, 512),
    }
    assert low_rank.select_kernels(shapes) == ("first", "second")


def test_only_a_model_that_trains_scales_has_low_rank_kernels():
    expected = ("mixer.weight", "block.weight", "pooled.weight")
    assert anchor_version_1()[0].anchoring.kernel_names == expected
    assert anchor_version_1(get_policy("fedavg-adam"))[0].anchoring.kernel_names == ()


def test_a_change_is_in_proportion_to_its_filter():
    kernel = np.random.default_rng(0).normal(size=(32, 20, 3)).astype(np.float32)
    kernel[0], kernel[1] = 0, 100 * kernel[2]
    weights = {"kernel": kernel} | low_rank.create_tensors([kernel])
    weights[low_rank.COEFFICIENTS][:] = 1
    change = (
        low_rank.LowRankKernels(["kernel"], weights).compute_kernels(weights)["kernel"] - kernel
    )
    assert not change[0].any()
    assert np.abs(change[2]).max() > 0.01
    np.testing.assert_allclose(change[1], 100 * change[2], atol=1e-4)


def test_the_directions_are_those_that_most_filters_share():
    kernel = np.eye(64, dtype=np.float32)[[*range(16), *range(32)]]
    kernel[-1] *= 100
    assert np.abs(low_rank.create_tensors([kernel])[low_rank.DIRECTIONS][:, 16:]).max() < 1e-6


def test_a_kernel_that_is_not_finite_is_left_for_the_gate_to_refuse():
    tensors = low_rank.create_tensors([np.full((16, 16), np.nan, np.float32)])
    assert np.isfinite(tensors[low_rank.DIRECTIONS]).all()


def test_an_exported_model_computes_the_training_pass(changed_model):
    model, weights = changed_model
    forward = run_forward(model.backbone.create_scaled_network(weights, model.anchoring), weights)
    weights[scales.RUNNING_MEAN] = forward.mean
    weights[scales.RUNNING_LOG_DEVIATION] = forward.log_deviation
    plain, files = model.replace_anchoring(None), split_model(model, weights)
    exported = plain.deserialize(export_model(files.content, lambda _: files.base_content))
    features = plain.compute_features(exported, create_frames(32, 2).inputs)
    assert np.linalg.norm(features - forward.features) < 0.01 * np.linalg.norm(features)


def test_a_kernel_is_converted_to_bfloat16_again_after_a_step(monkeypatch):
    monkeypatch.setattr(torch_scales, "has_fast_bfloat16", lambda: True)
    model, weights = anchor_version_1()
    used, fresh = (model.backbone.create_scaled_network(weights, model.anchoring) for _ in range(2))
    run_forward(used, weights)
    weights[low_rank.COEFFICIENTS] += 1
    np.testing.assert_array_equal(*(run_forward(item, weights).features for item in (used, fresh)))


def test_the_gradient_predicts_the_next_pass(changed_model):
    model, weights = changed_model
    network = model.backbone.create_scaled_network(weights, model.anchoring)
    forward = run_forward(network, weights)
    gradient = forward.backward(np.ones_like(forward.features))[2][low_rank.COEFFICIENTS]
    step = 0.01 * gradient / np.linalg.norm(gradient)
    weights[low_rank.COEFFICIENTS] += step
    increase = (run_forward(network, weights).features - forward.features).sum()
    assert increase == pytest.approx(np.vdot(step, gradient), rel=0.02)


@pytest.mark.parametrize("names", [("absent",), ("stem.weight",), ("block.weight",) * 2])
def test_a_file_that_names_another_tensor_as_a_kernel_is_refused(names):
    model, weights = anchor_version_1()
    other = model.replace_anchoring(msgspec.structs.replace(model.anchoring, kernel_names=names))
    with pytest.raises(InvalidModelError, match="not kernels of the backbone"):
        other.deserialize(other.serialize(weights))
