"""A user's module changes neither the weights that it is given nor another module."""

import numpy as np
import pytest
import torch
from torch import nn
from torch.utils.checkpoint import checkpoint

import mirabel
from mirabel.common.errors import InputError
from mirabel.learning.fitting.anchoring import anchor_model
from mirabel.learning.model import scales
from tests.learning.test_served_weights import (
    INPUTS,
    Closure,
    Dense,
    compute_expected_features,
    draw_weights,
)
from tests.support.commands import invoke_command
from tests.support.scales import SCALES_POLICY, MixedNetwork, create_frames, create_spec

FACTORY = f"{__name__}:create_backbone"
SPEC = mirabel.ModelSpec((mirabel.TaskSpec("task", 2),), FACTORY, input_shape=(4, 6))


@pytest.fixture
def load_model(monkeypatch):
    def load(module_type, spec=SPEC):
        monkeypatch.setitem(
            globals(), "create_backbone", lambda _: mirabel.TorchBackbone(module_type, spec)
        )
        model = mirabel.Model(spec)
        assert model.feature_count > 0
        return model

    return load


@pytest.mark.parametrize("base_type", [Dense, Closure])
def test_a_tensor_that_modules_share_keeps_its_values(load_model, base_type):
    mean = torch.full((6,), 0.5)

    class SharedMean(base_type):
        def __init__(self):
            super().__init__()
            self.register_buffer("mean", mean)

        def forward(self, images):
            return super().forward(images - self.mean)

    model = load_model(SharedMean)
    assert (model.initialize_weights(0)["mean"] == 0.5).all()
    model.initialize_weights(1)["mean"][:] = 0
    weights = draw_weights(model, 1)
    actual = model.prepare(weights).compute_features(INPUTS)
    assert (mean == 0.5).all()
    np.testing.assert_allclose(actual, compute_expected_features(SharedMean, weights), atol=1e-5)


def test_a_submodule_that_modules_share_is_not_released(load_model):
    activation = nn.SiLU()

    class SharedActivation(Closure):
        def __init__(self):
            super().__init__()
            self.activation = activation

    model = load_model(SharedActivation)
    model.compute_features(draw_weights(model, 1), INPUTS)
    assert activation(torch.zeros(())) == 0
    activation = nn.PReLU()
    with pytest.raises(InputError, match="share the submodule 'activation'"):
        load_model(SharedActivation)


def test_a_module_that_writes_to_a_tensor_leaves_the_weights_unchanged(load_model):
    class Clamped(Dense):
        def adapt(self, values):
            self.adapter.data.clamp_(min=0)
            return values + self.adapter

    model = load_model(Clamped)
    weights = draw_weights(model, 1)
    content = model.serialize(weights)
    actual = model.prepare(model.deserialize(content)).compute_features(INPUTS)
    model.backbone.run_forward(model.deserialize(content), INPUTS, update_buffers=False)
    assert content == model.serialize(weights)
    np.testing.assert_allclose(actual, compute_expected_features(Clamped, weights), atol=1e-5)


class DarkData(Dense):
    """Only black frames, unlike any probe, show the adapter."""

    def forward(self, images):
        is_dark = images.flatten(1).amax(1, keepdim=True) == 0
        return self.layer(images.flatten(1)) + is_dark * self.get_bias()

    def get_bias(self):
        return self.adapter.data


class DarkDataAndInput(DarkData):
    def get_bias(self):
        return self.adapter.data + self.adapter


class DarkAlias(DarkData):
    def __init__(self):
        super().__init__()
        self.alias = self.adapter.data[:]

    def get_bias(self):
        return self.alias


class DarkMerged(DarkData):
    def train(self, mode=True):
        self.merged = 2 * self.adapter.detach()
        return super().train(mode)

    def get_bias(self):
        return self.merged


@pytest.mark.parametrize("module_type", [DarkData, DarkDataAndInput, DarkAlias, DarkMerged])
def test_a_tensor_that_the_probe_does_not_reach_has_its_versions_value(load_model, module_type):
    model = load_model(module_type)
    for weights in (model.initialize_weights(0), draw_weights(model, 1)):
        module = module_type()
        module.load_state_dict({name: torch.tensor(weights[name]) for name in module.state_dict()})
        expected = module.eval()(torch.zeros(1, 4, 6)).detach()
        actual = model.prepare(weights).compute_features(np.zeros((1, 4, 6), np.uint8))
        np.testing.assert_allclose(actual, expected, atol=1e-5)


def add_through_view(values, change):
    values.view(-1, 2, 4)[:, 0].add_(change)
    return values


def add_to_slice(values, change):
    values[:, :4].add_(change)
    return values


def add_behind_view(values, change):
    view = values.view(-1, 2, 4)
    values += change.repeat(1, 2)
    return view.flatten(1)


def assign_to_slice(values, change):
    values[:, :4] += change
    return values


def add_to_one_half(values, change):
    first, second = values[:, :4], values[:, 4:]
    return torch.cat([first.add_(change), second], 1)


@pytest.mark.parametrize(
    "add_change",
    [add_through_view, add_to_slice, add_behind_view, assign_to_slice, add_to_one_half],
)
def test_an_in_place_write_that_no_probe_shows_is_served(load_model, add_change):
    class DarkWrite(Dense):
        def forward(self, images):
            is_dark = images.flatten(1).amax(1, keepdim=True) == 0
            return add_change(self.layer(images.flatten(1)), is_dark * self.adapter[:4])

    model, inputs = load_model(DarkWrite), np.zeros_like(INPUTS)
    weights = draw_weights(model, 1)
    prepared, expected = model.prepare(weights), model.compute_features(weights, inputs)
    np.testing.assert_allclose(prepared.compute_features(inputs), expected, atol=1e-5)
    assert prepared.runtime == "onnxruntime"


class DarkRowCount(Dense):
    def forward(self, images):
        rows = torch.nonzero(images.flatten(1).amax(1) == 0).flatten()
        return super().forward(images.index_fill(0, rows, 1) if len(rows) else images)


class SlicedBatch(Dense):
    def forward(self, images):
        starts = range(0, len(images), 8)
        return torch.cat([Dense.forward(self, images[start : start + 8]) for start in starts])


class SplitBatch(Dense):
    def forward(self, images):
        return torch.cat([Dense.forward(self, part) for part in images.split(8)])


class CheckedRowCount(Dense):
    def __init__(self):
        super().__init__()
        self.offset = torch.ones(6)

    def forward(self, images):
        assert len(images)
        return super().forward(images + self.offset)


@pytest.mark.parametrize("module_type", [DarkRowCount, SlicedBatch, SplitBatch, CheckedRowCount])
def test_control_flow_that_depends_on_a_length_is_served_as_written(load_model, module_type):
    model = load_model(module_type)
    weights, inputs = draw_weights(model, 1), np.concatenate([INPUTS, 0 * INPUTS] * 3)
    prepared, expected = model.prepare(weights), model.compute_features(weights, inputs)
    assert (prepared.runtime == "onnxruntime") == (module_type is not DarkRowCount)
    np.testing.assert_allclose(prepared.compute_features(inputs), expected, atol=1e-5)


def compute_scale_gradients(load_model, module_type):
    model, frames = load_model(module_type, create_spec(FACTORY)), create_frames(32, 0)
    weights = model.initialize_weights(0)
    model, weights, _ = anchor_model(model, weights, frames, SCALES_POLICY.training)
    network = model.backbone.create_scaled_network(weights, model.anchoring)
    result = network.run_forward(frames.inputs[:8], weights[scales.GAIN], weights[scales.SHIFT])
    return result.backward(np.ones_like(result.features))


def test_activation_checkpointing_does_not_change_the_gradients_of_scales(load_model):
    class Checkpointed(MixedNetwork):
        def forward(self, images):
            return checkpoint(super().forward, images, use_reentrant=False)

    np.testing.assert_equal(
        compute_scale_gradients(load_model, Checkpointed),
        compute_scale_gradients(load_model, MixedNetwork),
    )


def test_a_module_that_boxes_cannot_train_needs_force(load_model, tmp_path):
    class Reentrant(MixedNetwork):
        def forward(self, images):
            return checkpoint(torch.tanh, super().forward(images), use_reentrant=True)

    model = load_model(Reentrant, create_spec(FACTORY))
    (tmp_path / "model").write_bytes(model.serialize(model.initialize_weights(0)))
    options = ("--model", FACTORY, "--weights", tmp_path / "model", "-o", tmp_path / "next")
    with pytest.raises(InputError, match=r"cannot train.*use_reentrant.*--force"):
        invoke_command("fit", *options)


class UnpackedConstant(Dense):
    def __init__(self):
        super().__init__()
        self.token = torch.ones(1, 4, 6)

    def forward(self, images):
        first, second = torch.stack(tensors=[images, self.token.expand(images.shape[0], -1, -1)])
        return super().forward(first + second)


class ReshapedActivation(Dense):
    def forward(self, images):
        centred = images - 0.5
        return super().forward(centred.flatten(1).relu_().view_as(centred))


class ConstantIndices(Dense):
    def __init__(self):
        super().__init__()
        self.mask, self.width = torch.ones(4, dtype=torch.bool), torch.tensor(6)

    def forward(self, images):
        assert images.shape[1] == 4
        return super().forward(images[:, self.mask].reshape((-1, 4, self.width)))


class ConstantSize(ConstantIndices):
    def forward(self, images):
        return super().forward(images.reshape(-1, 4, self.width))


@pytest.mark.parametrize(
    "module_type", [UnpackedConstant, ReshapedActivation, ConstantIndices, ConstantSize]
)
def test_a_module_with_unregistered_tensors_or_views_is_served(load_model, module_type):
    model = load_model(module_type)
    weights = draw_weights(model, 1)
    prepared, expected = model.prepare(weights), model.compute_features(weights, INPUTS)
    assert (prepared.runtime == "pytorch") == issubclass(module_type, ConstantIndices)
    np.testing.assert_allclose(prepared.compute_features(INPUTS), expected, atol=1e-5)
