"""A small vision transformer: `transformer:create_backbone`.

It shows how `dpp` does on a new architecture, so no rule or constant of `dpp` may be chosen on it.
"""

import torch
from torch import Tensor, nn

import mirabel

PATCH_SIDE = 7
TOKEN_COUNT = (28 // PATCH_SIDE) ** 2
WIDTH = 48


class VisionTransformer(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.embedding = nn.Conv2d(1, WIDTH, kernel_size=PATCH_SIDE, stride=PATCH_SIDE)
        self.positions = nn.Parameter(0.02 * torch.randn(TOKEN_COUNT, WIDTH))
        options = {"dropout": 0.0, "activation": "gelu", "batch_first": True, "norm_first": True}
        layers = (nn.TransformerEncoderLayer(WIDTH, 3, 2 * WIDTH, **options) for _ in range(2))
        self.encoder = nn.Sequential(*layers, nn.LayerNorm(WIDTH))

    def forward(self, images: Tensor) -> Tensor:
        tokens = self.embedding(2 * images[:, None] - 1).flatten(2).transpose(1, 2)
        return self.encoder(tokens + self.positions).mean(dim=1)


def create_backbone(spec: mirabel.ModelSpec) -> mirabel.Backbone:
    return mirabel.TorchBackbone(VisionTransformer, spec)
