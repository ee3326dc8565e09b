"""A module is served as it is written, also on values that no probe has."""

import itertools
import warnings

import numpy as np
import pytest
import torch
from torch.nn import functional

from mirabel.common.errors import InputError
from mirabel.learning.model.backbone import INT8_RANGES
from mirabel.learning.runtime.allowlist import registry
from tests.support.commands import invoke_command
from tests.support.row_modules import FunctionModule, create_backbone, serve_function

VALUES = (-201, -17, -3, -0.7, -0.0, 0.0, 0.05, 0.3, 1, 5.5, 254, 255)
PAIRS = np.array(list(itertools.product(VALUES, repeat=2)), np.float32)
IMAGES = np.random.default_rng(0).standard_normal((3, 4, 6, 8), np.float32)
MASK = torch.arange(6)[:, None] > torch.arange(6)  # its first query has no key


def join_results(*functions):
    """One export for several functions keeps the tests short."""
    return lambda x: torch.cat([f(x.clone()).float().reshape(1, -1) for f in functions], 1)


def assign_through_view(x):
    x.view(-1, 2, 1)[:, 0].add_(x[:, 1:] > 100)
    return x


def mask_through_view(x):
    mask = torch.zeros_like(x, dtype=torch.bool)
    view = mask[:, :1]
    view |= x[:, :1] > 100
    return x.masked_fill(mask, 0)


def assign_through_dropout(x):
    torch.nn.Dropout().eval()(x).relu_()
    return x


def assign_through_out(x):
    torch.mul(x[:, :1], 3, out=x[:, :1])
    return x


def assign_to_masked_rows(x):
    x[x.mean(1) > 2] = torch.zeros(2)
    return x


def scale_masked_rows(x):
    x[x.mean(1) < 0.1] *= 8
    return x


def clamp_through_data(x):
    x.data = x.data.clamp(max=3)
    return x


def branch_without_warning(x):
    with warnings.catch_warnings(action="ignore"):
        return x * 8 if x.mean() < 0.1 else x


TRANSLATED_ON_PAIRS = {
    "saturating": (
        lambda x: 1e9 * (1e-9 * x * (x > 100)).log1p(),
        lambda x: functional.elu(x, 2),
        lambda x: (x / 8).sigmoid() / (x / 8).sigmoid().sum(1, keepdim=True),
        lambda x: 1e-7 / (x.sigmoid() + 1e-9),
        lambda x: (x.sigmoid() + 1e-12).log(),
        lambda x: functional.binary_cross_entropy_with_logits(x, 0 * x + 1, reduction="none"),
        lambda x: functional.softplus(x, beta=2, threshold=1),
        *(functional.logsigmoid, functional.mish, functional.selu, functional.silu, torch.tanh),
    ),
    "piecewise": (
        *(functional.relu6, functional.hardswish, functional.hardsigmoid, functional.leaky_relu),
        *(functional.gelu, torch.floor, torch.ceil, torch.round, torch.sign, torch.abs),
        lambda x: functional.gelu(x, approximate="tanh"),
        lambda x: torch.minimum(x, x.flip(1)).clamp(min=-1) - 2 * torch.maximum(x, -x),
        lambda x: torch.add(x, x.flip(1), alpha=2) ** 3,
        lambda x: x.sin() + x.cos() + x.atan() + (x * x + 1).rsqrt(),
    ),
    "logical": (
        lambda x: x.relu() / (x > 0).sum(1, keepdim=True).clamp(min=1.0),
        lambda x: (x > 100).sum(1).clamp(min=1.0).masked_fill((x > 100).sum(1) == 2, 0.9),
        lambda x: x * x.any(1, keepdim=True),
        lambda x: (x >= 1) & ~(x == 254) | (x <= -3) ^ (x != 0),
        lambda x: torch.cosine_similarity(x[:, None] / 1e5, 1e-4 * torch.eye(2), dim=-1),
        assign_through_view,
        mask_through_view,
        assign_through_dropout,
    ),
    "along_rows": (
        lambda x: x - x.min(),
        lambda x: x.softmax(0) + x.flip(0) + x.cumsum(0),
        lambda x: x / x.size(0) + torch.arange(len(x))[:, None],
        lambda x: x.T @ x,
        lambda x: torch.stack([x, 2 * x]).amax(0),
        lambda x: 3 * x if len(x) == 1 else x,
        lambda x: x.squeeze() @ torch.tensor([1.0, 2.0]),
    ),
}
TRANSLATED_ON_IMAGES = {
    "pools": (
        lambda x: functional.max_pool2d(x, 3, 2, ceil_mode=True),
        lambda x: functional.max_pool2d(x[0], 3, 2, 1),
        lambda x: functional.avg_pool2d(x, 3, 2, ceil_mode=True),
        lambda x: functional.avg_pool2d(x, 3, 2, 1),
        lambda x: functional.avg_pool2d(x, (3, 2), 1, 1, count_include_pad=False),
        lambda x: functional.adaptive_avg_pool2d(x, (3, 2)),
        lambda x: functional.adaptive_max_pool2d(x, 1),
        lambda x: functional.max_pool1d(x.flatten(2), 5),
    ),
    "geometry": (
        lambda x: functional.interpolate(x, (4, 13), mode="bilinear") + 9,
        lambda x: functional.interpolate(x, None, 2, "bilinear", align_corners=True) + 9,
        lambda x: functional.interpolate(x, scale_factor=2),
        lambda x: functional.pad(x, (1, 2, 0, 1, 0, 0, 1, 0), value=3),
        lambda x: functional.pad(x, (2, 1, 1, 0), "reflect"),
        lambda x: x.roll(2, 3)[:, 1::2, :, -3:].repeat(2, 1, 2, 1),
        lambda x: functional.conv_transpose2d(x, torch.ones(4, 1, 3, 3), None, 2, 1, 1, 2) + 30,
        lambda x: functional.conv2d(x, torch.ones(2, 4, 3, 3), padding="same", dilation=2) + 30,
    ),
    "normalizations": (
        lambda x: functional.group_norm(x, 2, torch.arange(4.0)),
        lambda x: functional.layer_norm(x, x.shape),
        lambda x: functional.instance_norm(x) + functional.normalize(x) + x.log_softmax(2) + 30,
        lambda x: x.std((1, 3)) + x.var() + x.norm(1, (1, 3)),
        lambda x: functional.scaled_dot_product_attention(x, x, x + 9, MASK),
        lambda x: functional.scaled_dot_product_attention(x, x, x + 9, is_causal=True, scale=0.2),
    ),
}
UNTRANSLATED = {
    "floor_division": lambda x: x // 0.1,
    "remainder": lambda x: x % 0.1,
    "atan2": lambda x: torch.atan2(x, x.flip(1)),
    "shift": lambda x: (x + 100).long() >> 1,
    "integer_clamp": lambda x: (x + 100).long().clamp(min=0.5),
    "float64": lambda x: (1 - (-x).double().sigmoid() + 1e-9).log(),
    "wrapped_constant": lambda x: x.abs().byte() == -1,
    "wrapped_int32": lambda x: x.abs().byte() == torch.tensor(510, dtype=torch.int32),
    "wrapped_size": lambda x: x.abs().byte() == x.shape[1] * 255,
    "indices": lambda x: x.max(1).indices,
    "masked_rows": scale_masked_rows,
    "data": clamp_through_data,
    "data_read": lambda x: x * (1 + 7 * (x.data.mean() < 0.1)),
    "branch": branch_without_warning,
    "equal": lambda x: x + 1 if torch.equal(x, 0 * x) else x,
    "selection_size": lambda x: 8 * x if (x.mean(1) < 0.1).nonzero().numel() else x,
    "selection_rank": lambda x: 8 * x if (x.mean(1) < 0.1).nonzero().squeeze().dim() else x,
    "selection_rows": lambda x: 8 * x if (x.mean(1) < 0.1).nonzero().unbind() else x,
    "numpy": lambda x: torch.from_numpy(x.numpy() - x.numpy().min()),
}
# Whether `torch.export` captures these depends on PyTorch's version.
OTHERS = {
    "out_keyword": assign_through_out,
    "broadcast_over_mask": assign_to_masked_rows,
    "tensor_from_list": lambda x: x * (1 + 7 * x.new_tensor([x.mean()])),
}


@pytest.mark.parametrize("name", [*TRANSLATED_ON_PAIRS, *TRANSLATED_ON_IMAGES])
def test_allowed_operators_are_served_by_onnx_runtime(name):
    functions = (TRANSLATED_ON_PAIRS | TRANSLATED_ON_IMAGES)[name]
    inputs = PAIRS if name in TRANSLATED_ON_PAIRS else IMAGES
    assert serve_function(join_results(*functions), inputs) == "onnxruntime"


@pytest.mark.parametrize("name", UNTRANSLATED)
def test_other_operators_are_served_by_pytorch(name):
    assert serve_function(UNTRANSLATED[name], PAIRS) == "pytorch"


@pytest.mark.parametrize("name", OTHERS)
def test_unusual_writes_and_copies_are_served_as_written(name):
    assert serve_function(join_results(OTHERS[name]), PAIRS) in ("onnxruntime", "pytorch")


def test_module_with_a_restricted_domain_keeps_its_runtime():
    function = join_results(torch.log, lambda x: x.sqrt().relu(), lambda x: x / x.sum(1))
    assert serve_function(function, PAIRS[PAIRS.min(1) > 0]) == "onnxruntime"


class Preprocessed(torch.nn.Linear):
    def __init__(self, function):
        super().__init__(2, 8)
        self.function = function

    def forward(self, inputs):
        return super().forward(self.function(inputs))


def test_activations_that_are_not_finite_give_no_int8_candidate():
    backbone = create_backbone(lambda: Preprocessed(torch.sqrt), (2,))
    assert not list(backbone.generate_int8_candidates(backbone.initialize_weights(0), PAIRS))


def test_int8_version_on_which_the_graph_differs_from_the_module_is_served_by_pytorch(monkeypatch):
    # This wrong translation is right while the layer's outputs are positive.
    monkeypatch.setitem(registry.TRANSLATIONS, "abs", lambda call, value: value)
    backbone = create_backbone(
        lambda: torch.nn.Sequential(torch.nn.Linear(2, 8), FunctionModule(torch.abs)), (2,)
    )
    weights = {**backbone.initialize_weights(0), "0.bias": np.full(8, 9, np.float32)}
    weights[INT8_RANGES] = next(backbone.generate_int8_candidates(weights, PAIRS / 255)).ranges
    assert backbone.prepare(weights, 1).precision == "int8"
    weights["0.bias"] = -weights["0.bias"]
    prepared = backbone.prepare(weights, 1)
    assert (prepared.runtime, prepared.precision) == ("pytorch", "fp32")


def create_absolute_backbone(spec):
    return create_backbone(lambda: Preprocessed(torch.abs), spec.input_shape)


def test_fit_refuses_a_graph_that_differs_from_the_module_on_the_dataset(tmp_path, monkeypatch):
    # This wrong translation is right on the probe, which has no negative value.
    monkeypatch.setitem(registry.TRANSLATIONS, "abs", lambda call, value: value)
    labels = np.arange(40) % 2
    np.savez(tmp_path / "data.npz", inputs=-200 * np.eye(2)[labels], labels_bump=labels)
    options = ("--dataset", tmp_path / "data.npz", "--training-steps", 99, "-o", tmp_path / "model")
    with pytest.raises(InputError, match="ONNX Runtime and PyTorch answer 40 of 40 rows"):
        invoke_command("fit", "--model", f"{__name__}:create_absolute_backbone", *options)
