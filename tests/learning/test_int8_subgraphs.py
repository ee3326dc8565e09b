"""A layer's output is also read inside a TorchScript loop, which is a subgraph in ONNX."""

import numpy as np
import pytest
import torch

from mirabel.learning.model.backbone import INT8_RANGES
from mirabel.learning.model.spec import ModelSpec, TaskSpec
from mirabel.learning.runtime.onnx_int8 import compute_relative_error
from mirabel.learning.runtime.torch_adapter import TorchBackbone


class ResidualLoop(torch.nn.Module):
    def __init__(self, channel_count, has_normalization):
        super().__init__()
        self.layer = torch.nn.Conv2d(channel_count, channel_count, 3, padding=1)
        self.next = torch.nn.BatchNorm2d(channel_count) if has_normalization else torch.nn.ReLU()

    def forward(self, inputs):
        residual = self.layer(inputs)
        outputs = self.next(residual)
        for _ in range(inputs.size(2)):
            outputs = outputs + residual
        return outputs.mean((2, 3))


@pytest.mark.filterwarnings("ignore:.*torch.jit.script:DeprecationWarning")
@pytest.mark.parametrize(
    ("channel_count", "has_normalization"), [(8, False), (8, True), (384, False)]
)
def test_output_that_a_subgraph_reads_is_right_in_int8(channel_count, has_normalization):
    spec = ModelSpec((TaskSpec("bump", 2),), input_shape=(channel_count, 3, 3))
    backbone = TorchBackbone(
        lambda: torch.jit.script(ResidualLoop(channel_count, has_normalization)), spec
    )
    weights = backbone.initialize_weights(0)
    inputs = np.random.default_rng(0).integers(256, size=(16, *spec.input_shape), dtype=np.uint8)
    candidate = next(backbone.generate_int8_candidates(weights, inputs))
    prepared = backbone.prepare({**weights, INT8_RANGES: candidate.ranges}, 1)
    expected = backbone.compute_features(weights, inputs)
    assert prepared.precision == "int8"
    assert compute_relative_error(prepared.compute_features(inputs), expected) < 0.05
