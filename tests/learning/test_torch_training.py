import sys
import types

import msgspec
import numpy as np
import pytest
import torch
from torch import nn

from mirabel.learning.exchange.updates import decode_update
from mirabel.learning.fitting.initial_training import train_initial_model
from mirabel.learning.model.backbone import FactoredGradient, KernelGradient
from mirabel.learning.model.model import Model
from mirabel.learning.policy.policies import get_policy
from mirabel.learning.runtime.torch_adapter import TorchBackbone
from mirabel.learning.runtime.torch_training import run_traced_forward
from mirabel.learning.training.gradients import expand_gradient
from mirabel.learning.training.learner import LocalLearner
from mirabel.scheduling.costs import ComputeCosts
from tests.support.learning import SMALL_SPEC, create_data, load_small_model, serve_examples


class SharedWeights(nn.Module):
    def __init__(self):
        super().__init__()
        self.plain, self.repeated, self.tied, self.unused = (nn.Linear(48, 48) for _ in range(4))

    def forward(self, images):
        values = self.plain(images.flatten(1)).relu_()
        values = values + self.repeated(self.repeated(values).tanh())
        return self.tied(values) + values @ self.tied.weight


class DiscardedResults(nn.Module):
    def __init__(self):
        super().__init__()
        self.called_twice, self.read_directly = nn.Linear(48, 48), nn.Linear(48, 48)

    def forward(self, images):
        values = self.called_twice(images.flatten(1))
        self.called_twice(values)
        self.read_directly(values)
        return values + values @ self.read_directly.weight


class Attention(nn.Module):
    def __init__(self):
        super().__init__()
        self.positions = nn.Parameter(torch.randn(1, 6, 16) / 10)
        self.embedding = nn.Linear(8, 16)
        self.block = nn.TransformerEncoderLayer(16, 2, 32, batch_first=True)

    def forward(self, images):
        return self.block(self.embedding(images) + self.positions).flatten(1)


class Recurrent(nn.Module):
    def __init__(self):
        super().__init__()
        self.cell = nn.GRU(8, 24, batch_first=True)

    def forward(self, images):
        return self.cell(images)[0].flatten(1)


class MixedPrecision(nn.Module):
    def __init__(self):
        super().__init__()
        self.layers = nn.Sequential(nn.Flatten(), nn.Linear(48, 32), nn.ReLU(), nn.Linear(32, 16))

    def forward(self, images):
        with torch.autocast("cpu", torch.bfloat16):
            return self.layers(images).float()


def create_convnet():
    return nn.Sequential(
        nn.Unflatten(1, (1, 6)),
        nn.Conv2d(1, 8, 3, padding="same"),
        nn.ReLU(inplace=True),
        nn.Conv2d(8, 8, 3, padding=1, groups=8, bias=False),
        nn.BatchNorm2d(8),
        nn.Flatten(),
        nn.Linear(384, 16),
    )


def create_partly_frozen_convnet():
    module = create_convnet()
    module[:4].requires_grad_(False)
    return module


MODULE_FACTORIES = [
    SharedWeights,
    DiscardedResults,
    Attention,
    Recurrent,
    create_convnet,
    create_partly_frozen_convnet,
]


def trace_gradients(module, inputs):
    """Return the traced gradients of a fixed function of the outputs, and autograd's."""
    parameters = {name: item for name, item in module.named_parameters() if item.requires_grad}
    features, run_backward = run_traced_forward(module, parameters, lambda: module(inputs))
    output_gradient = torch.randn(features.shape)
    expected = torch.autograd.grad(
        module(inputs), list(parameters.values()), output_gradient, materialize_grads=True
    )
    return run_backward(output_gradient.numpy()), dict(zip(parameters, expected, strict=True))


@pytest.mark.parametrize("create_module", MODULE_FACTORIES)
def test_traced_gradients_equal_autograd(create_module):
    torch.manual_seed(0)
    gradients, expected = trace_gradients(create_module().eval(), torch.randn(5, 6, 8))
    assert gradients.keys() == expected.keys()
    for name, gradient in gradients.items():
        np.testing.assert_allclose(expand_gradient(gradient), expected[name], atol=1e-4)


def test_only_a_weight_that_is_used_once_is_factored():
    gradients, _ = trace_gradients(SharedWeights(), torch.randn(5, 6, 8))
    factored = [name for name, item in gradients.items() if isinstance(item, FactoredGradient)]
    assert factored == ["plain.weight"]


@pytest.mark.parametrize(
    ("layer", "shape"),
    [
        (nn.Conv2d(2, 3, (3, 2), stride=(2, 1), padding=(1, 0), dilation=(1, 2)), (2, 2, 7, 6)),
        (nn.Conv2d(2, 3, 3, padding="same"), (2, 2, 4, 4)),
        (nn.Conv1d(2, 3, 3, stride=3, padding="valid"), (2, 2, 11)),
        (nn.Conv3d(2, 3, 2), (2, 2, 3, 3, 3)),
    ],
)
def test_sampled_patches_are_those_that_the_kernel_multiplied(layer, shape):
    inputs = torch.randn(shape)
    gradient = trace_gradients(layer, inputs)[0]["weight"]
    assert isinstance(gradient, KernelGradient)
    patches = torch.from_numpy(gradient.sample_inputs(2000, np.random.default_rng(0)))
    outputs = (patches @ layer.weight.flatten(1).T + layer.bias).detach()
    expected = layer(inputs).movedim(1, -1).reshape(-1, 3).detach()
    distances = (outputs[:, None] - expected).abs().amax(dim=2)
    assert distances.amin(dim=0).max() < 1e-5
    assert distances.amin(dim=1).max() < 1e-5


@pytest.mark.parametrize("create_module", [*MODULE_FACTORIES, MixedPrecision])
def test_one_round_with_the_default_settings_trains_any_module(create_module, monkeypatch):
    factories = types.SimpleNamespace(create=lambda spec: TorchBackbone(create_module, spec))
    monkeypatch.setitem(sys.modules, "factories", factories)
    model = Model(msgspec.structs.replace(SMALL_SPEC, factory="factories:create"))
    weights = model.initialize_weights(0)
    learner = LocalLearner(model, get_policy("dpp"), ComputeCosts(), seed=0)
    learner.start_round(weights, 1)
    learner.add_examples(serve_examples(model, weights, create_data(400, 0), 0), 0.0)
    while step := learner.plan_step(1.0):
        learner.run_step(step)
    _, delta = decode_update(model, learner.build_update())
    trained = model.replace_parameters(weights, model.flatten_parameters(weights) + delta)
    assert serve_examples(model, trained, create_data(300, 1), 0).is_wrong.mean() < 0.1


def test_version_1_without_steps_keeps_the_backbone_and_fits_the_heads():
    model, data = load_small_model(), create_data(600, 0)
    weights, initial = train_initial_model(model, data, 0, 0), model.initialize_weights(0)
    np.testing.assert_array_equal(weights["layers.0.weight"], initial["layers.0.weight"])
    for task_index in range(model.task_count):
        assert serve_examples(model, weights, data, task_index).is_wrong.mean() < 0.15
