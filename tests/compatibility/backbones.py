"""The PyTorch backbones of the archives' INT8 model files, and of the fleet that trains scales."""

import torch
from torch import nn

from mirabel import TorchBackbone


def create_module():
    return nn.Sequential(
        nn.Unflatten(1, (1, 8)), nn.Conv2d(1, 8, 3), nn.ReLU(), nn.Conv2d(8, 2, 3), nn.Flatten()
    )


def create_backbone(spec):
    return TorchBackbone(create_module, spec)


class ResidualNetwork(nn.Module):
    """Has rounded layers behind a batch norm, a sum, a product, a concatenation and a pool."""

    def __init__(self):
        super().__init__()
        self.stem = nn.Sequential(nn.Conv2d(1, 16, 3, padding=1), nn.BatchNorm2d(16), nn.ReLU())
        self.branch = nn.Sequential(
            nn.Conv2d(16, 16, 3, padding=1), nn.SiLU(), nn.Conv2d(16, 16, 3, padding=1)
        )
        self.reduction = nn.Sequential(nn.MaxPool2d(2), nn.Conv2d(32, 8, 1), nn.ReLU())
        self.projection = nn.Linear(128, 32)

    def forward(self, images):
        values = self.stem(images.unsqueeze(1) - 0.5)
        values = torch.cat([(values + self.branch(values)).relu(), values], dim=1)
        return self.projection(self.reduction(values).flatten(1))


def create_residual_backbone(spec):
    return TorchBackbone(ResidualNetwork, spec)
