import msgspec
import numpy as np
import pytest

from mirabel.learning.model import low_rank, scales
from mirabel.learning.model.base_weights import export_model, split_model
from mirabel.learning.model.model import InvalidModelError
from mirabel.learning.policy.policies import get_policy
from mirabel.learning.runtime import torch_scales
from tests.support.scales import anchor_version_1, create_frames, train_version_1


@pytest.fixture
def changed_model(monkeypatch):
    monkeypatch.setattr(torch_scales, "has_fast_bfloat16", lambda: False)
    model, weights = anchor_version_1()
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


def test_an_exported_model_computes_the_training_pass(changed_model):
    model, weights = changed_model
    forward = run_forward(model.backbone.create_scaled_network(weights, model.anchoring), weights)
    weights[scales.RUNNING_MEAN] = forward.mean
    weights[scales.RUNNING_LOG_DEVIATION] = forward.log_deviation
    plain, files = train_version_1()[0], split_model(model, weights)
    exported = plain.deserialize(export_model(files.content, lambda _: files.base_content))
    features = plain.compute_features(exported, create_frames(32, 2).inputs)
    assert np.linalg.norm(features - forward.features) < 0.01 * np.linalg.norm(features)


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
