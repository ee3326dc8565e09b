"""A second PyTorch architecture: `residual_net:create_backbone`.

It differs from examples/fashion_mnist/convnet.py in its normalisation, activation, residual
connection, pooling and layers without a bias.
"""

from torch import Tensor, nn

import mirabel


class ResidualBlock(nn.Module):
    def __init__(self, channel_count: int) -> None:
        super().__init__()
        self.layers = nn.Sequential(
            nn.Conv2d(channel_count, channel_count, kernel_size=3, padding=1, bias=False),
            nn.GroupNorm(4, channel_count),
            nn.GELU(),
            nn.Conv2d(channel_count, channel_count, kernel_size=1),
        )

    def forward(self, inputs: Tensor) -> Tensor:
        return inputs + self.layers(inputs)


def create_module() -> nn.Module:
    return nn.Sequential(
        nn.Unflatten(1, (1, 28)),
        nn.Conv2d(1, 12, kernel_size=4, stride=2, padding=1),
        nn.GELU(),
        nn.Conv2d(12, 24, kernel_size=3, stride=2, padding=1, bias=False),
        nn.GroupNorm(4, 24),
        nn.GELU(),
        ResidualBlock(24),
        nn.AvgPool2d(kernel_size=3, stride=2),
        nn.Flatten(),
        nn.LayerNorm(24 * 3 * 3),
        nn.Linear(24 * 3 * 3, 96),
        nn.GELU(),
    )


def create_backbone(spec: mirabel.ModelSpec) -> mirabel.Backbone:
    return mirabel.TorchBackbone(create_module, spec)
