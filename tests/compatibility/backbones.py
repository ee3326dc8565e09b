"""The PyTorch backbone of the INT8 model file in release-0.2.0.tar.xz."""

from torch import nn

from mirabel import TorchBackbone


def create_module():
    return nn.Sequential(
        nn.Unflatten(1, (1, 8)), nn.Conv2d(1, 8, 3), nn.ReLU(), nn.Conv2d(8, 2, 3), nn.Flatten()
    )


def create_backbone(spec):
    return TorchBackbone(create_module, spec)
