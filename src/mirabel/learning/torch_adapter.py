"""A PyTorch module as a backbone. It needs the `torch` extra."""

import copy
import threading
import warnings
from collections.abc import Callable
from typing import Any

import numpy as np

from mirabel.common.errors import InputError
from mirabel.learning.backbone import Array, FloatArray, ForwardPass, Gradients, Weights
from mirabel.learning.spec import ModelSpec

try:
    import torch
except ImportError:
    raise InputError("TorchBackbone needs PyTorch: pip install 'mirabel[torch]'") from None

# Served weights are views of a read-only mapping. Modules run in evaluation mode there, which
# writes to no tensor.
warnings.filterwarnings("ignore", "The given NumPy array is not writable", module=__name__)


class TorchBackbone:
    """Wraps a module that maps float32 `[rows, *spec.input_shape]` to `[rows, features]`.

    UINT8 inputs are divided by 255. The module is in training mode only while version 1 is
    trained. Afterwards batch-norm statistics are constant and dropout is off, and parameters with
    `requires_grad=False` are treated as buffers throughout.
    """

    def __init__(self, create_module: Callable[[], Any], spec: ModelSpec) -> None:
        self._create_module = create_module
        self._input_scale = 1 / 255 if spec.input_datatype == "UINT8" else 1.0
        self._template = self._create_seeded_module(0)
        self._thread_state = threading.local()
        weights = _get_tensors(self._template)
        self._parameter_names = [
            name for name, tensor in self._template.named_parameters() if tensor.requires_grad
        ]
        self.buffer_names = frozenset(weights.keys() - self._parameter_names)
        features = self.compute_features(weights, np.zeros((1, *spec.input_shape), np.float32))
        self.feature_count = features.shape[-1]

    def initialize_weights(self, seed: int) -> Weights:
        return _get_tensors(self._create_seeded_module(seed))

    def compute_features(self, weights: Weights, inputs: Array) -> FloatArray:
        tensors = {name: torch.from_numpy(tensor) for name, tensor in weights.items()}
        with torch.no_grad():
            features: FloatArray = self._call_module(tensors, inputs, training=False).numpy()
        return features

    def run_forward(self, weights: Weights, inputs: Array, update_buffers: bool) -> ForwardPass:
        tensors = {name: torch.from_numpy(tensor) for name, tensor in weights.items()}
        parameters = [tensors[name].requires_grad_() for name in self._parameter_names]
        features = self._call_module(tensors, inputs, training=update_buffers)

        def run_backward(gradient: FloatArray) -> Gradients:
            gradients = torch.autograd.grad(
                features, parameters, torch.from_numpy(gradient), materialize_grads=True
            )
            return {
                name: tensor.numpy()
                for name, tensor in zip(self._parameter_names, gradients, strict=True)
            }

        return ForwardPass(features.detach().numpy(), run_backward)

    def _call_module(self, tensors: dict[str, Any], inputs: Array, training: bool) -> Any:
        # functional_call swaps the module's attributes while it runs, so threads cannot share one.
        if not hasattr(self._thread_state, "module"):
            self._thread_state.module = copy.deepcopy(self._template).eval()
        module = self._thread_state.module
        if module.training != training:
            module.train(training)
        own_tensors = {name: tensors[name] for name in (*self._parameter_names, *self.buffer_names)}
        batch = torch.from_numpy(np.multiply(inputs, self._input_scale, dtype=np.float32))
        return torch.func.functional_call(module, own_tensors, (batch,))

    def _create_seeded_module(self, seed: int) -> Any:
        with torch.random.fork_rng(devices=[]):
            torch.manual_seed(seed)
            return self._create_module()


def _get_tensors(module: Any) -> dict[str, Array]:
    return {
        name: tensor.detach().contiguous().numpy()
        for name, tensor in (*module.named_parameters(), *module.named_buffers())
    }
