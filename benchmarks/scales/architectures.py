"""ImageNet backbones from timm (Ross Wightman, Apache-2.0) for colour frames of 96 x 96.

`create_NAME` is a fleet's factory, and `load_NAME` returns the pretrained module for
examples/resnet18/fine_tune.py. A file `NAME.safetensors` in the directory that the environment
variable `PRETRAINED_DIRECTORY` names replaces the download.
"""

import functools
import os
from pathlib import Path

import timm
import torch
from torch import nn

import mirabel

ARCHITECTURES = {
    "mobilenet": ("mobilenetv3_small_100.lamb_in1k", {}),
    "vit": ("vit_tiny_patch16_224.augreg_in21k_ft_in1k", {"img_size": 96}),
    "convnext": ("convnext_atto.d2_in1k", {}),
    "efficientnet": ("efficientnet_b0.ra_in1k", {}),
}


class TimmBackbone(nn.Module):
    def __init__(self, name: str, is_pretrained: bool) -> None:
        super().__init__()
        model_name, options = ARCHITECTURES[name]
        if is_pretrained and (directory := os.environ.get("PRETRAINED_DIRECTORY")):
            file = Path(directory) / f"{name}.safetensors"
            options = options | {"pretrained_cfg_overlay": {"file": str(file)}}
        self.network = timm.create_model(model_name, is_pretrained, num_classes=0, **options)

    def forward(self, images: torch.Tensor) -> torch.Tensor:
        mean, deviation = (
            torch.tensor(self.network.pretrained_cfg[key]) for key in ("mean", "std")
        )
        return self.network(((images - mean) / deviation).permute(0, 3, 1, 2))


def create_backbone(name: str, spec: mirabel.ModelSpec) -> mirabel.Backbone:
    return mirabel.TorchBackbone(functools.partial(TimmBackbone, name, False), spec)


for _name in ARCHITECTURES:
    globals()[f"create_{_name}"] = functools.partial(create_backbone, _name)
    globals()[f"load_{_name}"] = functools.partial(TimmBackbone, _name, True)
