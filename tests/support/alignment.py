"""A small network with batch norms, and a fog that it can learn without labels."""

import functools

import numpy as np
from torch import nn

from mirabel.learning.fitting.anchoring import anchor_model
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.model import load_model
from mirabel.learning.model.spec import ModelSpec, TaskSpec
from mirabel.learning.policy.settings import CentralSettings
from mirabel.learning.runtime.torch_adapter import TorchBackbone
from mirabel.learning.training.central import train_centrally
from mirabel.learning.variants.selection import TrainingFocus
from mirabel.scheduling.detection import CERTAIN_SCORE
from tests.support.scales import SCALES_POLICY

SIDE, WIDTH = 16, 16
TASKS = (TaskSpec("texture", 4), TaskSpec("tint", 2))
ALARM = TrainingFocus((int(CERTAIN_SCORE),) * 2, (0.0, 0.0), drifted_cameras=((0, 0.0),))


class TextureNetwork(nn.Module):
    def __init__(self):
        super().__init__()
        layers = [nn.Conv2d(3, WIDTH, 4, stride=4)]
        for _ in range(7):
            layers += [nn.BatchNorm2d(WIDTH), nn.LeakyReLU(0.3), nn.Conv2d(WIDTH, WIDTH, 1)]
        self.layers = nn.Sequential(*layers)

    def forward(self, images):
        return self.layers(images.permute(0, 3, 1, 2)).mean((2, 3))


def create_backbone(spec):
    return TorchBackbone(TextureNetwork, spec)


def create_frames(row_count, seed, has_fog=False, is_crowd=False):
    """Each frame has its own background. In a crowd, all frames have the same labels."""
    generator, (y, x) = np.random.default_rng(seed), np.mgrid[:SIDE, :SIDE]
    textures, tints = generator.integers((1, 1) if is_crowd else (4, 2), size=(row_count, 2)).T
    patterns = np.stack([0 * x, x % 2 - 0.5, y % 2 - 0.5, (x + y) % 2 - 0.5])
    background = generator.normal(0, 15, (row_count, 4, 4, 1)).repeat(4, 1).repeat(4, 2)
    values = 110 + background + 30 * patterns[textures, ..., None]
    values = values + generator.normal(0, 10, (row_count, SIDE, SIDE, 3))
    values[..., 0] += 12 * tints[:, None, None]
    if has_fog:
        values = 0.45 * values + [95, 85, 85]
    return LabelledData(values.clip(0, 255).round().astype(np.uint8), (textures, tints))


@functools.cache
def train_version_1():
    spec = ModelSpec(TASKS, f"{__name__}:create_backbone", input_shape=(SIDE, SIDE, 3))
    model, settings = load_model(spec), CentralSettings(150, 64, learning_rate=0.01)
    weights = model.initialize_weights(0)
    return model, train_centrally(model, weights, create_frames(2000, 0), settings, 0, True)


@functools.cache
def anchor_version_1():
    return anchor_model(*train_version_1(), create_frames(256, 1), SCALES_POLICY.training)[:2]
