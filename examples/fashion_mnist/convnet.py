"""A small convolutional backbone for 28x28 images: `--model convnet:create_backbone`."""

from torch import nn

import mirabel


def create_module() -> nn.Module:
    return nn.Sequential(
        nn.Unflatten(1, (1, 28)),  # adds the channel axis
        nn.Conv2d(1, 16, kernel_size=5, stride=2, padding=2),
        nn.BatchNorm2d(16),
        nn.ReLU(),
        nn.Conv2d(16, 32, kernel_size=3, stride=2, padding=1),
        nn.BatchNorm2d(32),
        nn.ReLU(),
        nn.Flatten(),
        nn.Linear(32 * 7 * 7, 64),
        nn.ReLU(),
    )


def create_backbone(spec: mirabel.ModelSpec) -> mirabel.Backbone:
    return mirabel.TorchBackbone(create_module, spec)
