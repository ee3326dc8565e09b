"""The pretrained ResNet-18 of examples/resnet18, for 28x28 grey images that it sees at 56x56."""

import sys
from pathlib import Path

from torch import nn

import mirabel

sys.path.append(str(Path(__file__).parents[2] / "examples" / "resnet18"))

import resnet18


class Enlargement(nn.Module):
    def forward(self, images):
        enlarged = nn.functional.interpolate(images[:, None], scale_factor=2.0, mode="bilinear")
        return enlarged.expand(-1, 3, -1, -1).permute(0, 2, 3, 1)


def create_module():
    return nn.Sequential(Enlargement(), resnet18.create_pretrained_module())


def create_partly_frozen_module():
    """The last stage has three quarters of the parameters, which are then never uploaded."""
    module = create_module()
    module[1].layer4.requires_grad_(False)
    return module


def create_backbone(spec):
    return mirabel.TorchBackbone(create_module, spec)


def create_partly_frozen_backbone(spec):
    return mirabel.TorchBackbone(create_partly_frozen_module, spec)
