"""Randomly composed modules are served and trained as PyTorch computes each row alone."""

import functools
import os
import random

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional

from mirabel.learning.runtime import onnx_builder, torch_batching
from tests.support.row_modules import compute_rows_alone, create_backbone

SEED_COUNT = int(os.environ.get("MIRABEL_MODULE_SEED_COUNT", "16"))
SIDE = 4
SHAPE = (SIDE, SIDE, SIDE)

# Each step maps `[rows, *SHAPE]` to the same shape. `a` and `b` are axes, and may be the row axis.
STEPS = {
    "activation": lambda x, a, b: (functional.gelu, functional.silu, torch.tanh, torch.abs)[a](x),
    "gate": lambda x, a, b: x * x.mean((a, b) if a != b else a, keepdim=True).sigmoid(),
    "shift": lambda x, a, b: x - x.amin(a, keepdim=True),
    "global_shift": lambda x, a, b: x - x.max(),
    "softmax": lambda x, a, b: x.softmax(a),
    "flip": lambda x, a, b: x + x.flip(a) / 2,
    "roll": lambda x, a, b: x.roll(1, a),
    "accumulate": lambda x, a, b: x.transpose(a, b).cumsum(0).transpose(a, b),
    "reorder": lambda x, a, b: x.transpose(a, b).reshape(x.shape),
    "fold": lambda x, a, b: x.movedim(0, a).reshape(-1, SIDE).softmax(b % 2).reshape(x.shape),
    "stack": lambda x, a, b: torch.stack([x, x.relu()], a).flip(b).sum(a),
    "concatenate": lambda x, a, b: torch.cat([x, -x / 2], a).narrow(a, 1, x.shape[a]),
    "select": lambda x, a, b: x + x.select(a, 0).unsqueeze(a),
    "product": lambda x, a, b: (y := x.movedim(a, -1).tanh()).matmul(y.mT @ y).movedim(-1, a),
    "attention": lambda x, a, b: functional.scaled_dot_product_attention(
        *[x.movedim(a, 2).tanh()] * 3
    ).movedim(2, a),
    "pool": lambda x, a, b: functional.avg_pool2d(x.transpose(a, b), 3, 1, 1).transpose(a, b),
    "pad": lambda x, a, b: functional.pad(x.movedim(a, -1), (1, 0))[..., :-1].movedim(-1, a),
    "size": lambda x, a, b: x / x.shape[a],
    "position": lambda x, a, b: x + torch.ones_like(x).cumsum(a),
    "assign": lambda x, a, b: ((y := x.clone()).narrow(a, 0, 1).mul_(2), y)[1],
    "threshold": lambda x, a, b: torch.where(x.mean(a, keepdim=True) > 3, x / 8, x),
    "branch": lambda x, a, b: x / 8 if x.mean() > 3 else x,
    "sort": lambda x, a, b: x.sort(a).values,
}
LAYERS = (
    lambda: nn.Conv2d(SIDE, SIDE, 3, padding=1),
    lambda: nn.Sequential(nn.Conv2d(SIDE, SIDE, 1), nn.BatchNorm2d(SIDE), nn.ReLU(inplace=True)),
    lambda: nn.Linear(SIDE, SIDE),
    lambda: nn.GroupNorm(2, SIDE),
)


class RandomModule(nn.Module):
    def __init__(self, seed):
        super().__init__()
        generator = random.Random(seed)
        self.layer = generator.choice(LAYERS)()
        self.steps = [
            (generator.choice(list(STEPS)), *generator.choices(range(4), (3, 2, 2, 2), k=2))
            for _ in range(generator.randint(1, 3))
        ]

    def forward(self, values):
        values = self.layer(values)
        for name, *axes in self.steps:
            values = STEPS[name](values, *axes)
        return values.flatten(1)


def check_module(seed):
    """Return the runtime, and whether training uses whole batches."""
    backbone = create_backbone(functools.partial(RandomModule, seed), SHAPE)
    weights, generator = backbone.initialize_weights(0), np.random.default_rng(seed)
    # The rows differ in scale and offset, as those of unrelated clients do.
    scales, offsets = (generator.uniform(*ends, (7, 1, 1, 1)) for ends in ((0.1, 4), (-20, 20)))
    inputs = (generator.standard_normal((7, *SHAPE)) * scales + offsets).astype(np.float32)
    expected, prepared = compute_rows_alone(backbone, inputs), backbone.prepare(weights, 1)
    for actual in (
        prepared.compute_features(inputs),
        np.concatenate([prepared.compute_features(part) for part in (inputs[:1], inputs[1:])]),
        backbone.compute_features(weights, inputs),
        backbone.run_forward(weights, inputs, update_buffers=False).features,
    ):
        errors = np.abs(actual - expected).max(1) / np.abs(expected).max(1).clip(min=1e-2)
        assert errors.max() < 1e-3, (seed, RandomModule(seed).steps)
    return prepared.runtime, backbone.is_batched(weights, len(inputs))


@pytest.fixture(autouse=True)
def disable_batch_probe(monkeypatch):
    """It would hide a batch that was certified wrongly."""
    monkeypatch.setattr("mirabel.learning.runtime.torch_adapter._BATCH_ERROR_MAX", np.inf)


def test_random_modules_compute_each_row_alone():
    outcomes = set(map(check_module, range(SEED_COUNT)))
    assert outcomes >= {("onnxruntime", True), ("onnxruntime", False), ("pytorch", False)}


def apply_along_rows(self, values, axes, shape, add_nodes):
    name = add_nodes([value.name for value in values], [axis % values[0].rank for axis in axes])
    return onnx_builder.Value(name, shape, values[0].dtype, values[0].has_rows)


@pytest.mark.parametrize(
    ("owner", "name", "replacement"),
    [
        (onnx_builder.GraphBuilder, "apply_along", apply_along_rows),
        (torch_batching, "_acts_along", lambda *_: False),
    ],
    ids=["graph", "training"],
)
def test_planted_bug_in_the_row_axis_is_found(monkeypatch, owner, name, replacement):
    monkeypatch.setattr(owner, name, replacement)
    with pytest.raises(AssertionError):
        for seed in range(SEED_COUNT):
            check_module(seed)
