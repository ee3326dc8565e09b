"""The check's PyTorch backbone, and the answers that an exported file of it must give."""

import functools

import numpy as np
import torch
from torch import nn

import mirabel
from tools.promise_check import model


def create_module() -> nn.Module:
    return nn.Sequential(
        nn.Unflatten(1, (1, 28)),
        nn.Conv2d(1, 16, kernel_size=4, stride=2, padding=1),
        nn.BatchNorm2d(16),
        nn.ReLU(),
        nn.Conv2d(16, 16, kernel_size=4, stride=2, padding=1),
        nn.BatchNorm2d(16),
        nn.ReLU(),
        nn.Flatten(),
        nn.Linear(16 * 7 * 7, 64),
        nn.ReLU(),
        # The heads' rows for these zeros get no gradient, so they hold the markers.
        nn.ConstantPad1d((32, 0), 0),
    )


def create_backbone(spec: mirabel.ModelSpec) -> mirabel.Backbone:
    return mirabel.TorchBackbone(create_module, spec)


def compute_features(weights: model.Weights, images: np.ndarray) -> np.ndarray:
    """Run a new module in float32, with none of the product's runtimes."""
    module = create_module().eval()
    module.load_state_dict({name: torch.tensor(weights[name]) for name in module.state_dict()})
    with torch.no_grad():
        return module(torch.from_numpy(images) / 255).numpy()


@functools.cache
def load_model() -> mirabel.Model:
    tasks = tuple(mirabel.TaskSpec(*item) for item in model.CLASS_COUNTS.items())
    factory = model.TORCH_FACTORY
    return mirabel.load_model(mirabel.ModelSpec(tasks, factory=factory, input_shape=(28, 28)))


def compute_int8_features(weights: model.Weights, images: np.ndarray) -> np.ndarray:
    """Use the documented Python interface: another implementation would round differently."""
    return load_model().prepare(weights).compute_features(images)
