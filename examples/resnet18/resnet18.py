"""A pretrained ResNet-18 for colour images of any size: `--model resnet18:create_backbone`.

The tensors have torchvision's and timm's names, so their ResNet-18 checkpoints load unchanged.
The default weights are timm/resnet18.a1_in1k (Ross Wightman, Apache-2.0), trained on ImageNet-1k.
"""

import torch
from torch import nn

import mirabel

PRETRAINED_REPOSITORY = "timm/resnet18.a1_in1k"
PRETRAINED_FILE = "model.safetensors"
IMAGENET_MEAN = (0.485, 0.456, 0.406)
IMAGENET_DEVIATION = (0.229, 0.224, 0.225)


class BasicBlock(nn.Module):
    def __init__(self, input_width: int, width: int, stride: int) -> None:
        super().__init__()
        self.conv1 = nn.Conv2d(input_width, width, 3, stride, padding=1, bias=False)
        self.bn1 = nn.BatchNorm2d(width)
        self.conv2 = nn.Conv2d(width, width, 3, padding=1, bias=False)
        self.bn2 = nn.BatchNorm2d(width)
        self.downsample: nn.Module = nn.Identity()
        if stride != 1:
            self.downsample = nn.Sequential(
                nn.Conv2d(input_width, width, 1, stride, bias=False), nn.BatchNorm2d(width)
            )

    def forward(self, values: torch.Tensor) -> torch.Tensor:
        residual = self.bn2(self.conv2(self.bn1(self.conv1(values)).relu()))
        return (residual + self.downsample(values)).relu()


class ResNet18(nn.Module):
    """Maps `[rows, height, width, 3]` in the range 0 to 1 to 512 features."""

    def __init__(self) -> None:
        super().__init__()
        self.conv1 = nn.Conv2d(3, 64, 7, stride=2, padding=3, bias=False)
        self.bn1 = nn.BatchNorm2d(64)
        self.maxpool = nn.MaxPool2d(3, stride=2, padding=1)
        self.layer1 = nn.Sequential(BasicBlock(64, 64, 1), BasicBlock(64, 64, 1))
        self.layer2 = nn.Sequential(BasicBlock(64, 128, 2), BasicBlock(128, 128, 1))
        self.layer3 = nn.Sequential(BasicBlock(128, 256, 2), BasicBlock(256, 256, 1))
        self.layer4 = nn.Sequential(BasicBlock(256, 512, 2), BasicBlock(512, 512, 1))
        self.pool = nn.AdaptiveAvgPool2d(1)

    def forward(self, images: torch.Tensor) -> torch.Tensor:
        values = (images - torch.tensor(IMAGENET_MEAN)) / torch.tensor(IMAGENET_DEVIATION)
        values = self.maxpool(self.bn1(self.conv1(values.permute(0, 3, 1, 2))).relu())
        values = self.layer4(self.layer3(self.layer2(self.layer1(values))))
        return self.pool(values).flatten(1)


def create_backbone(spec: mirabel.ModelSpec) -> mirabel.Backbone:
    """Return the architecture alone. `--weights` supplies its weights, so no node downloads."""
    return mirabel.TorchBackbone(ResNet18, spec)


def download_weights() -> str:
    """Return the path of the pretrained safetensors file, downloading it (47 MB) on first use."""
    from huggingface_hub import hf_hub_download, try_to_load_from_cache

    cached = try_to_load_from_cache(PRETRAINED_REPOSITORY, PRETRAINED_FILE)
    if isinstance(cached, str):
        return cached
    return hf_hub_download(PRETRAINED_REPOSITORY, PRETRAINED_FILE)


def create_pretrained_module() -> nn.Module:
    from safetensors.torch import load_file

    tensors = load_file(download_weights())
    module = ResNet18()
    module.load_state_dict({name: tensors[name] for name in module.state_dict()})
    return module


def create_pretrained_backbone(spec: mirabel.ModelSpec) -> mirabel.Backbone:
    """For commands that take no `--weights`, such as `mirabel simulate`."""
    return mirabel.TorchBackbone(create_pretrained_module, spec)


if __name__ == "__main__":
    print(download_weights())
