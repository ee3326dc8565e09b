"""A row for which the module computes NaN has features that are not finite, so it is refused."""

import math

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional

from mirabel.learning.model.backbone import INT8_RANGES
from mirabel.learning.runtime.onnx_nans import propagate_nans
from mirabel.learning.runtime.onnx_runtime import OnnxGraph
from mirabel.learning.runtime.torch_export import export_graph
from mirabel.learning.runtime.torch_modules import get_arrays
from tests.learning.test_exported_operators import MASK, join_results
from tests.support.row_modules import FunctionModule, create_backbone, serve_function

POSITIVE_ROWS = np.random.default_rng(0).uniform(0.5, 1, (50, 2, 6, 4)).astype(np.float32)
# Each of the first 48 rows has one negative value.
ROWS = POSITIVE_ROWS * (1 - 2 * np.eye(50, 48, dtype=np.float32)).reshape(POSITIVE_ROWS.shape)


def test_maxima_and_minima_return_nan_exactly_where_pytorch_does():
    function = join_results(
        lambda x: x.sqrt().amax(1),
        lambda x: x.log().amin((2, 3)),
        lambda x: (x / x.relu() * 0).max(3).values,
        lambda x: functional.max_pool2d(x**0.5, 3, 2, 1),
        lambda x: functional.adaptive_max_pool2d(x.rsqrt(), 1),
        lambda x: functional.scaled_dot_product_attention(x.sqrt(), x, x + 9, MASK),
        lambda x: x[..., :1].masked_fill(x[..., :1] < 0, -math.inf).softmax(3).amax(2),
        lambda x: torch.where(x.amin(1) > 0, x.sqrt().amax(1), 0),
    )
    assert serve_function(function, ROWS) == "onnxruntime"


@pytest.mark.filterwarnings("ignore:invalid value")  # calibration also tries black frames
@pytest.mark.parametrize("function", [torch.sqrt, lambda x: 1 / x.relu()])
def test_int8_does_not_round_nan_or_infinity_to_a_number(function):
    backbone = create_backbone(
        lambda: nn.Sequential(FunctionModule(function), nn.Linear(48, 8)), ROWS.shape[1:]
    )
    weights = dict(backbone.initialize_weights(0))
    weights[INT8_RANGES] = next(backbone.generate_int8_candidates(weights, POSITIVE_ROWS)).ranges
    prepared = backbone.prepare(weights, 1)
    features = prepared.compute_features(ROWS)
    assert prepared.precision == "int8"
    assert np.isfinite(features).all(axis=1).tolist() == [False] * 48 + [True] * 2
    np.testing.assert_array_equal(features[48:], prepared.compute_features(POSITIVE_ROWS)[48:])


@pytest.mark.parametrize("is_int8", [False, True])
@pytest.mark.parametrize(
    ("function", "large_value"),
    [
        (torch.exp, 100),
        (lambda x: x * x * x * x, 1e10),
        (lambda x: x / 1e-30, 1e10),
        (lambda x: 4 * x, 1e38),
    ],
)
def test_row_that_overflows_is_refused(function, large_value, is_int8):
    def subtract_overflow(inputs):
        return (inputs + (function(inputs) - function(inputs.flip(0)))).amax(1)

    backbone = create_backbone(
        lambda: nn.Sequential(FunctionModule(subtract_overflow), nn.Linear(24, 8)), ROWS.shape[1:]
    )
    weights = dict(backbone.initialize_weights(0))
    if is_int8:
        ranges = next(backbone.generate_int8_candidates(weights, POSITIVE_ROWS)).ranges
        weights[INT8_RANGES] = ranges
    prepared = backbone.prepare(weights, 1)
    assert prepared.runtime == "onnxruntime"
    features = prepared.compute_features(np.where(ROWS < 0, np.float32(large_value), ROWS))
    assert np.isfinite(features).all(axis=1).tolist() == [False] * 48 + [True] * 2


@pytest.mark.parametrize(
    "normalize",
    [lambda x: functional.layer_norm(x, (4,)), lambda x: functional.group_norm(x, 1)],
)
def test_row_whose_variance_overflows_is_refused(normalize):
    backbone = create_backbone(lambda: FunctionModule(lambda x: normalize(x * x)), ROWS.shape[1:])
    prepared = backbone.prepare(backbone.initialize_weights(0), 1)
    assert prepared.runtime == "onnxruntime"
    features = prepared.compute_features(np.where(ROWS < 0, np.float32(1e11), ROWS))
    assert np.isfinite(features).all(axis=1).tolist() == [False] * 48 + [True] * 2


def test_graph_with_no_source_of_nan_gets_no_node():
    module = nn.Sequential(
        *(nn.Conv2d(2, 2, 1), nn.BatchNorm2d(2), nn.ReLU6(), nn.GELU(), nn.Sigmoid()),
        *(nn.Softmax(1), nn.MaxPool2d(2), nn.Flatten()),
    ).eval()
    graph = OnnxGraph(export_graph(module, module, ROWS.shape[1:]).SerializeToString()).proto.graph
    expected = graph.SerializeToString()
    propagate_nans(graph, get_arrays(module))
    assert graph.SerializeToString() == expected


class MaskedAttention(nn.MultiheadAttention):
    def __init__(self):
        super().__init__(4, 2, batch_first=True)

    def forward(self, inputs):
        mask = inputs.sum(2) < 0
        return super().forward(inputs, inputs, inputs, mask, need_weights=False)[0].flatten(1)


def test_fully_masked_attention_is_served_as_pytorch_computes_it_with_gradients():
    inputs = np.stack([POSITIVE_ROWS[0, 0], -POSITIVE_ROWS[0, 0]])
    backbone = create_backbone(MaskedAttention, inputs.shape[1:])
    weights = backbone.initialize_weights(0)
    module = backbone.create_module(weights).requires_grad_()
    expected = module(torch.tensor(inputs)).detach().numpy()
    actual = backbone.prepare(weights, 1).compute_features(inputs)
    np.testing.assert_allclose(actual, expected, atol=1e-5, equal_nan=False)
