"""Compare how a function of a batch is served and trained with PyTorch's result on each row."""

import numpy as np
import torch

from mirabel.learning.model.spec import ModelSpec, TaskSpec
from mirabel.learning.runtime.torch_adapter import TorchBackbone


class FunctionModule(torch.nn.Module):
    def __init__(self, function):
        super().__init__()
        self.function = function

    def forward(self, inputs):
        return self.function(inputs).float().reshape(inputs.shape[0], -1)


def create_backbone(create_module, input_shape):
    spec = ModelSpec((TaskSpec("task", 2),), input_shape=input_shape, input_datatype="FP32")
    return TorchBackbone(create_module, spec)


def compute_rows_alone(backbone, inputs):
    """Each row gets a fresh module."""
    weights = backbone.initialize_weights(0)
    with torch.no_grad():
        rows = [backbone.create_module(weights)(torch.tensor(row[None])) for row in inputs]
    return np.concatenate(rows)


def serve_function(function, inputs):
    """Assert that each feature is right to four digits, and return the runtime's name."""
    backbone = create_backbone(lambda: FunctionModule(function), inputs.shape[1:])
    prepared = backbone.prepare(backbone.initialize_weights(0), 1)
    expected = compute_rows_alone(backbone, inputs)
    np.testing.assert_allclose(prepared.compute_features(inputs), expected, 1e-4, 1e-6, strict=True)
    return prepared.runtime
