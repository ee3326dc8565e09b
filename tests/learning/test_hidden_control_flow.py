"""Modules that take another path under a capture or `vmap`, or after an earlier pass."""

import dataclasses
import itertools
import types

import numpy as np
import pytest
import torch

from mirabel.common.errors import InputError
from mirabel.learning.model.spec import ModelSpec, TaskSpec
from mirabel.learning.runtime.torch_adapter import TorchBackbone

INPUTS = np.array([[0.1, 0.2, 0.3], [2, 4, 8], [-3, 5, 1]], np.float32)


def create_backbone(function, stored=None):
    class Module(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.gain = torch.nn.Parameter(torch.ones(3))
            self.register_buffer("mean", torch.zeros(3))
            self.stored = stored
            self.tracker = types.SimpleNamespace(
                offsets={"bright": torch.zeros(3)}, history=[[[[]]]]
            )

        def forward(self, inputs):
            return self.gain * function(self, inputs)

    return TorchBackbone(Module, ModelSpec((TaskSpec("door", 2),), "a:b", "input", (3,), "FP32"))


@pytest.mark.parametrize(
    "compute_divisor",
    [
        lambda x: float(x.max().clamp(min=1)),
        lambda x: 2 if x.max().item() > 1 else 1,
        lambda x: 2 if x.max() > 1 else 1,
        lambda x: max(1.0, float(x.numpy().max())),
        lambda x: 1 + len(x[x > 1]),
    ],
)
def test_module_that_catches_errors_is_not_computed_by_its_handler(compute_divisor):
    def divide_inputs(_module, inputs):
        try:
            return inputs / compute_divisor(inputs)
        except Exception:
            return inputs

    backbone = create_backbone(divide_inputs)
    weights = backbone.initialize_weights(0)
    expected = [row / compute_divisor(torch.from_numpy(row[None])) for row in INPUTS]
    np.testing.assert_allclose(backbone.prepare(weights, 1).compute_features(INPUTS), expected)
    np.testing.assert_allclose(backbone.run_forward(weights, INPUTS, False).features, expected)


def subtract_running_mean(module, inputs):
    module.mean.lerp_(inputs[0], 1e-9)
    return inputs - module.mean


def add_previous_inputs(module, inputs):
    previous, module.stored = module.stored, inputs
    return inputs if previous is None else inputs + 1e-9 * previous


def limit_by_first_inputs(module, inputs):
    module.stored = module.stored or float(inputs.max())
    return inputs.clamp(max=1000 * module.stored)


def decay_with_each_pass(module, inputs):
    module.stored = (module.stored or 0) + 1
    return inputs * (1 - 1e-9 * module.stored)


def cache_a_constant(module, inputs):
    if module.stored is None:
        module.stored = torch.arange(3.0)
    return inputs + module.stored


def store_unread_inputs(module, inputs):
    module.stored = inputs
    return inputs


def certify_without_graph(function):
    backbone = create_backbone(lambda module, x: function(module, x if x.sum() > 0 else -x))
    return backbone.certify(backbone.initialize_weights(0))


@pytest.mark.parametrize(
    "function",
    [subtract_running_mean, add_previous_inputs, limit_by_first_inputs, decay_with_each_pass],
)
def test_state_is_refused_although_its_effect_is_too_small_to_measure(function):
    with pytest.raises(InputError, match="an earlier pass"):
        certify_without_graph(function)


@pytest.mark.parametrize("function", [cache_a_constant, store_unread_inputs])
def test_state_that_no_input_affects_or_no_pass_reads_is_accepted(function):
    assert "PyTorch" in certify_without_graph(function).note


def remember_bright_rows(module, inputs):
    """No probe is that bright."""
    offset = module.mean.clone()
    if inputs.max() > 7:
        module.mean += 1
    return inputs + offset


def remember_in_an_object(module, inputs):
    offset = module.tracker.offsets["bright"].clone()
    if inputs.max() > 7:
        module.tracker.offsets["bright"].add_(1)
    return inputs + offset


def add_previous_row(module, inputs):
    previous, module.stored = module.stored, inputs
    return inputs if previous is None else inputs + previous


def remember_through_data(module, inputs):
    offset = module.mean.clone()
    if inputs.max() > 7:
        module.mean.data.add_(1)
    return inputs + offset


def remember_in_a_parameter(module, inputs):
    gain = module.gain.clone()
    if inputs.max() > 7:
        module.gain.detach().numpy()[:] *= 2
    return inputs * gain / module.gain


def add_previous_row_to_bright_rows(module, inputs):
    """Every probe writes the attribute, and none reads it."""
    previous, module.stored = module.stored, inputs
    return inputs if inputs.max() <= 7 or previous is None else inputs + previous


def remember_in_a_deep_container(module, inputs):
    history = module.tracker.history[0][0][0]
    offset = len(history)
    if inputs.max() > 7:
        history.append(1)
    return inputs + offset


@pytest.mark.parametrize(
    "function",
    [
        add_previous_row,
        remember_bright_rows,
        remember_in_an_object,
        remember_through_data,
        remember_in_a_parameter,
        add_previous_row_to_bright_rows,
        remember_in_a_deep_container,
    ],
)
def test_stored_module_with_state_answers_each_row_from_its_initial_state(function):
    backbone = create_backbone(lambda module, x: function(module, x if x.sum() > 0 else -x))
    prepared = backbone.prepare(backbone.initialize_weights(0), 1)
    for _ in range(2):
        np.testing.assert_allclose(prepared.compute_features(INPUTS), INPUTS)


@dataclasses.dataclass(slots=True)
class SlottedCounter:
    count: int = 0


def create_counting_tensor():
    tensor = torch.zeros(()).expand(1)  # its stride is 0
    tensor.count, tensor.template = 0, torch.empty(3, device="meta")
    return tensor


@pytest.mark.parametrize(
    "create_counter",
    [
        SlottedCounter,
        create_counting_tensor,
        lambda: np.array([SlottedCounter()]),
        lambda: bytearray(1),
    ],
)
def test_state_outside_a_dictionary_does_not_reach_a_later_row(create_counter):
    class Module(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.gain = torch.nn.Parameter(torch.ones(3))
            self.counter = create_counter()

        def forward(self, inputs):
            counter = self.counter[0] if isinstance(self.counter, np.ndarray) else self.counter
            is_bright = bool(inputs.max() > 7)
            if isinstance(counter, bytearray):
                offset, counter[0] = counter[0], counter[0] + is_bright
            else:
                offset, counter.count = counter.count, counter.count + is_bright
            return self.gain * inputs + offset

    spec = ModelSpec((TaskSpec("door", 2),), "a:b", "input", (3,), "FP32")
    backbone = TorchBackbone(Module, spec)
    prepared = backbone.prepare(backbone.initialize_weights(0), 1)
    for _ in range(2):
        np.testing.assert_allclose(prepared.compute_features(INPUTS), INPUTS)


def test_stored_module_with_global_state_is_not_loaded():
    counter = itertools.count()
    backbone = create_backbone(lambda _, x: x + 1e-9 * next(counter) if x.sum() > 0 else -x)
    with pytest.raises(InputError, match="a global variable that an earlier pass wrote"):
        backbone.prepare(backbone.initialize_weights(0), 1)
