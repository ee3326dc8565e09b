import msgspec
import numpy as np
import pytest
import torch
from torch import nn

from mirabel.common.errors import InputError
from mirabel.learning.fitting import anchoring
from mirabel.learning.fitting.anchoring import anchor_model
from mirabel.learning.fitting.checkpoints import read_checkpoint
from mirabel.learning.model import scales
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.model import InvalidModelError, Model
from mirabel.learning.policy.policies import get_policy
from mirabel.learning.runtime import torch_scales
from mirabel.learning.runtime.torch_adapter import TorchBackbone
from tests.support.learning import create_data, load_small_model
from tests.support.scales import (
    SCALES_POLICY,
    anchor_version_1,
    create_frames,
    create_spec,
    train_version_1,
)


class IrregularNetwork(nn.Module):
    """Only `norm`, `strided` and `last` can be scaled. `view` fails on a channels-last tensor."""

    def __init__(self):
        super().__init__()
        self.normalized = nn.Conv2d(5, 8, 1)
        self.norm = nn.GroupNorm(2, 8)
        self.repeated = nn.Conv2d(8, 8, 1)
        self.unbiased = nn.Conv2d(8, 8, 1, bias=False)
        self.frozen = nn.Conv2d(8, 8, 1).requires_grad_(False)
        self.strided = nn.Conv2d(8, 8, 3, stride=2, groups=8)
        self.last = nn.Linear(72, 6)

    def forward(self, images):
        values = self.norm(self.normalized(images.permute(0, 3, 1, 2).contiguous()))
        values = self.frozen(self.unbiased(self.repeated(self.repeated(values))))
        return self.last(self.strided(values).view(len(images), -1))


def create_irregular_backbone(spec):
    return TorchBackbone(IrregularNetwork, spec)


def anchor_initial_model(factory_name, gate_data):
    model = Model(create_spec(f"{__name__}:{factory_name}"))
    return anchor_model(model, model.initialize_weights(0), gate_data, SCALES_POLICY.training)[:2]


def anchor_irregular_model():
    return anchor_initial_model("create_irregular_backbone", create_frames(64, 1))


class DegenerateNetwork(nn.Module):
    """`norm` has a constant channel, a negative scale and a zero one. Two biases have two uses."""

    def __init__(self):
        super().__init__()
        self.stem, self.norm = nn.Conv2d(5, 4, 1, bias=False), nn.BatchNorm2d(4)
        self.joined, self.assigned, self.last = (nn.Linear(4, 4) for _ in range(3))
        self.stem.weight.data[0] = 0
        self.norm.weight.data[1:3] = torch.tensor([-1.0, 0.0])

    def forward(self, images):
        values = self.norm(self.stem(images.permute(0, 3, 1, 2))).permute(0, 2, 3, 1)
        values = self.assigned(self.joined(values) + torch.stack([self.joined.bias]))
        values[:, 0, 0] = self.assigned.bias
        return self.last(values.reshape(len(images), -1, self.last.weight.shape[1])).amax(1)


def create_degenerate_backbone(spec):
    return TorchBackbone(DegenerateNetwork, spec)


def anchor_degenerate_model():
    return anchor_initial_model("create_degenerate_backbone", create_frames(256, 1))


class RoutedNetwork(nn.Module):
    """Only rows with a bright pixel, as the probe has, reach `rare`. `unused` feeds nothing."""

    def __init__(self):
        super().__init__()
        self.stem, self.rare, self.unused = (nn.Linear(5, 5) for _ in range(3))

    def forward(self, images):
        values, is_rare = self.stem(images), images[..., 0].amax((1, 2)) > 0.9
        self.unused(values)
        values[is_rare] = self.rare(values[is_rare]).to(values.dtype)
        return values.mean((1, 2))


def create_routed_backbone(spec):
    return TorchBackbone(RoutedNetwork, spec)


def create_unbiased_backbone(spec):
    return TorchBackbone(lambda: nn.Sequential(nn.Flatten(), nn.Linear(320, 4, bias=False)), spec)


def list_layer_names(model):
    return [layer.weight_name.removesuffix(".weight") for layer in model.anchoring.layers]


def test_a_layer_is_scaled_only_if_the_scale_can_be_folded_into_it():
    assert list_layer_names(anchor_version_1()[0]) == ["norm", "mixer", "block", "pooled"]
    assert list_layer_names(anchor_irregular_model()[0]) == ["norm", "strided", "last"]
    assert list_layer_names(anchor_degenerate_model()[0]) == ["norm", "last"]


@pytest.mark.parametrize(("bright_count", "expected"), [(0, ["stem"]), (1, ["stem", "rare"])])
def test_a_layer_is_scaled_only_if_the_gate_data_reaches_the_features_through_it(
    bright_count, expected
):
    frames = create_frames(64, 1)
    frames.inputs[:bright_count, 0] = 255
    model, weights = anchor_initial_model("create_routed_backbone", frames)
    assert all(np.isfinite(tensor).all() for tensor in model.fold_weights(weights).values())
    assert list_layer_names(model) == expected


def test_float_inputs_keep_their_precision_in_a_training_pass(monkeypatch):
    monkeypatch.setattr(torch_scales, "has_fast_bfloat16", lambda: True)
    spec = create_spec(f"{__name__}:create_routed_backbone")
    plain = Model(msgspec.structs.replace(spec, input_datatype="FP32"))
    frames = create_frames(64, 1)
    # In bfloat16, numbers of this size are 4 apart.
    data = LabelledData(frames.inputs / np.float32(40) - 1000, frames.labels)
    model, weights, _ = anchor_model(
        plain, plain.initialize_weights(0), data, SCALES_POLICY.training
    )
    network = model.backbone.create_scaled_network(weights, model.anchoring)
    forward = network.run_forward(data.inputs, weights[scales.GAIN], weights[scales.SHIFT])
    assert max(np.abs(forward.mean).max(), np.abs(forward.log_deviation).max()) < 0.05


def test_anchoring_changes_no_answer_and_leaves_few_parameters():
    (plain, plain_weights), (model, weights) = train_version_1(), anchor_version_1()
    expected = {*scales.PARAMETER_NAMES, "scales.coefficients", "heads.weight", "heads.bias"}
    assert model.parameter_shapes.keys() == expected
    assert plain.serialize(model.fold_weights(weights)) == plain.serialize(plain_weights)


def test_anchoring_a_trained_version_again_keeps_its_answers():
    model, weights = anchor_version_1()
    weights[scales.SHIFT] = weights[scales.SHIFT] + 1
    frames = create_frames(32, 2)
    new_model, new_weights, _ = anchor_model(model, weights, frames, SCALES_POLICY.training)
    np.testing.assert_array_equal(
        new_model.compute_features(new_weights, frames.inputs),
        model.compute_features(weights, frames.inputs),
    )


@pytest.mark.parametrize(
    "create_model", [anchor_version_1, anchor_irregular_model, anchor_degenerate_model]
)
@pytest.mark.parametrize(("has_bfloat16", "tolerance"), [(False, 0.01), (True, 0.1)])
def test_folded_weights_compute_the_training_pass(
    create_model, has_bfloat16, tolerance, monkeypatch
):
    monkeypatch.setattr(torch_scales, "has_fast_bfloat16", lambda: has_bfloat16)
    model, weights = create_model()
    gain, shift = np.random.default_rng(0).normal(0, 0.3, (2, model.anchoring.channel_count))
    gain, shift = gain.astype(np.float32), shift.astype(np.float32)
    inputs = create_frames(64, 2, is_dark=True).inputs
    network = model.backbone.create_scaled_network(weights, model.anchoring)
    features, mean, log_deviation, run_backward = network.run_forward(inputs, gain, shift)
    assert np.abs(mean).max() > 0.5
    trained = weights | dict(
        zip(scales.PARAMETER_NAMES, (gain, shift, mean, log_deviation), strict=True)
    )
    errors = model.prepare(trained).compute_features(inputs) - features
    assert np.linalg.norm(errors) < tolerance * np.linalg.norm(features)
    assert all(gradient.any() for gradient in run_backward(features)[:2])


def test_a_constant_channel_stays_at_its_anchor():
    model, weights = anchor_degenerate_model()
    network, zeros = (
        model.backbone.create_scaled_network(weights, model.anchoring),
        weights[scales.GAIN],
    )
    forward = network.run_forward(create_frames(16, 2).inputs, zeros, zeros)
    assert forward.log_deviation[[0, 2]] == pytest.approx(0, abs=0.01)


def test_the_anchors_are_the_statistics_of_the_gate_data():
    model, weights = anchor_version_1()
    network = model.backbone.create_scaled_network(weights, model.anchoring)
    zeros = weights[scales.GAIN]
    forward = network.run_forward(create_frames(256, 1).inputs, zeros, zeros)
    assert max(np.abs(forward.mean).max(), np.abs(forward.log_deviation).max()) < 0.05


def test_a_pooled_layer_before_another_layer_has_a_gradient():
    class Excitation(nn.Module):
        def __init__(self):
            super().__init__()
            self.pooled, self.last = nn.Linear(5, 5), nn.Linear(5, 4)

        def forward(self, images):
            return self.last(images * self.pooled(images.mean((1, 2)))[:, None, None]).amax((1, 2))

    backbone, inputs = TorchBackbone(Excitation, create_spec()), create_frames(8, 0).inputs
    weights = backbone.initialize_weights(0)
    layers = backbone.find_scaled_layers(weights, batch_norm_only=False)
    weights |= backbone.measure_anchors(weights, layers, inputs)
    network, zeros = (
        backbone.create_scaled_network(weights, scales.Anchoring(layers)),
        np.zeros(9, np.float32),
    )
    forward = network.run_forward(inputs, zeros, zeros)
    assert forward.backward(forward.features)[0].all()
    # It has only one value per row, too few for batch statistics.
    forward = network.run_forward(inputs // 2, zeros, zeros)
    assert (forward.mean != 0).tolist() == [False] * 5 + [True] * 4


def test_a_pass_of_fedavg_adam_reads_the_base_weights_of_the_latest_step(monkeypatch):
    monkeypatch.setattr(torch_scales, "has_fast_bfloat16", lambda: True)
    model, weights = anchor_version_1(get_policy("fedavg-adam"))
    weights["pooled.weight"] = weights["pooled.weight"].copy()
    network = model.backbone.create_scaled_network(weights, model.anchoring)
    arguments = (create_frames(8, 2).inputs, weights[scales.GAIN], weights[scales.SHIFT])
    assert network.run_forward(*arguments).features.std(axis=0).any()
    weights["pooled.weight"][:] = 0
    assert not np.ptp(network.run_forward(*arguments).features, axis=0).any()


@pytest.mark.parametrize(
    ("policy", "is_large", "has_gate_data", "expected"),
    [
        (
            "dpp",
            True,
            True,
            "Boxes train scales, shifts, heads and low-rank coefficients: 1,334 values "
            "for 1,870 parameters",
        ),
        ("dpp", False, True, "Boxes train all 1,870 parameters"),
        ("dpp", True, False, "Boxes train all 1,870 parameters, since the anchors of scales need"),
        ("lazy-fedavg", True, True, "Boxes train all 1,870 parameters"),
    ],
)
def test_only_a_large_model_with_gate_data_trains_scales(
    policy, is_large, has_gate_data, expected, monkeypatch
):
    if is_large:
        monkeypatch.setattr(anchoring, "SCALES_PARAMETER_COUNT_MIN", 1000)
    gate_data = create_frames(40, 1) if has_gate_data else None
    model, _, note = anchor_model(*train_version_1(), gate_data, get_policy(policy).training)
    assert note.startswith(expected)
    assert (model.anchoring is not None) == ("scales, shifts" in expected)


def test_an_explicit_request_for_scales_that_cannot_be_met_is_an_error():
    with pytest.raises(InputError, match="need 32 rows of gate data, and there are 31"):
        anchor_model(*train_version_1(), create_frames(31, 1), SCALES_POLICY.training)
    with pytest.raises(InputError, match="no trainable layer with a bias"):
        anchor_initial_model("create_unbiased_backbone", create_frames(32, 1))
    model = load_small_model()
    with pytest.raises(InputError, match="need a TorchBackbone"):
        anchor_model(model, model.initialize_weights(0), create_data(64, 0), SCALES_POLICY.training)


def test_a_file_names_its_scaled_layers(tmp_path):
    (plain, _), (model, weights) = train_version_1(), anchor_version_1()
    content = model.serialize(weights)
    assert plain.read_architecture(content) is model
    with pytest.raises(InvalidModelError, match="other scaled layers"):
        plain.deserialize(content)
    layers = (scales.ScaledLayer("norm.weight", "norm.bias", 17),)
    other = plain.replace_anchoring(msgspec.structs.replace(model.anchoring, layers=layers))
    with pytest.raises(InvalidModelError, match="expected 17 channels"):
        other.deserialize(other.serialize(weights))
    (tmp_path / "model").write_bytes(content)
    with pytest.raises(InputError, match="not folded"):
        read_checkpoint(tmp_path / "model")
