"""The PyTorch backbone of the archives' INT8 model files, and of the fleet that trains scales."""

from torch import nn

from mirabel import TorchBackbone


def create_module():
    return nn.Sequential(
        nn.Unflatten(1, (1, 8)), nn.Conv2d(1, 8, 3), nn.ReLU(), nn.Conv2d(8, 2, 3), nn.Flatten()
    )


def create_backbone(spec):
    return TorchBackbone(create_module, spec)
