"""A module with attention, as in TinyViT. Run by release 0.4.0, this file writes the fixture."""

import json
from pathlib import Path

import numpy as np
import torch
from torch import nn

from mirabel import ModelSpec, TaskSpec, TorchBackbone

FIXTURE_FILE = Path(__file__).with_suffix(".json")
TOKEN_COUNT, WIDTH, HEAD_COUNT = 16, 64, 2


class BiasedAttention(nn.Module):
    def __init__(self):
        super().__init__()
        self.norm, self.qkv = nn.LayerNorm(WIDTH), nn.Linear(WIDTH, 3 * WIDTH)
        self.biases = nn.Parameter(torch.zeros(HEAD_COUNT, TOKEN_COUNT, TOKEN_COUNT))
        self.projection = nn.Linear(WIDTH, 8)

    def forward(self, tokens):
        values = self.qkv(self.norm(tokens)).view(tokens.shape[0], TOKEN_COUNT, HEAD_COUNT, -1)
        values = values.transpose(1, 2).split(WIDTH // HEAD_COUNT, dim=3)
        values = nn.functional.scaled_dot_product_attention(*values, attn_mask=self.biases)
        return self.projection(values.transpose(1, 2).flatten(2)).mean(1)


def create_case():
    """Return a backbone, its float32 weights, and 16 rows."""
    spec = ModelSpec((TaskSpec("door", 2),), "a:b", input_shape=(TOKEN_COUNT, WIDTH))
    backbone, generator = TorchBackbone(BiasedAttention, spec), np.random.default_rng(0)
    weights = {
        name: generator.normal(0, 0.3, tensor.shape).astype(np.float32)
        for name, tensor in sorted(backbone.initialize_weights(0).items())
    }
    return backbone, weights, generator.integers(256, size=(16, TOKEN_COUNT, WIDTH), dtype=np.uint8)


if __name__ == "__main__":
    backbone, weights, inputs = create_case()
    ranges = next(backbone.generate_int8_candidates(weights, inputs)).ranges
    features = backbone.prepare(weights | {"int8.ranges": ranges}, 1).compute_features(inputs)
    fixture = {"ranges": ranges.tobytes().decode(), "features": features.tolist()}
    FIXTURE_FILE.write_text(json.dumps(fixture) + "\n")
