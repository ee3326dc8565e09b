"""A tiny PyTorch model of colour frames, for tests that store and send anchored models."""

import numpy as np
from torch import nn

from mirabel.learning.fitting.anchoring import anchor_model
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.model import Model
from mirabel.learning.model.spec import ModelSpec, TaskSpec
from mirabel.learning.policy.settings import TrainingSettings
from mirabel.learning.runtime.torch_adapter import TorchBackbone

SPEC = ModelSpec((TaskSpec("kind", 3),), f"{__name__}:create_backbone", input_shape=(8, 8, 3))
MODEL = Model(SPEC)
FRAMES = LabelledData(
    np.random.default_rng(0).integers(256, size=(32, 8, 8, 3), dtype=np.uint8), (np.arange(32) % 3,)
)


def create_backbone(spec):
    return TorchBackbone(lambda: nn.Sequential(nn.Flatten(), nn.Linear(192, 32), nn.ReLU()), spec)


def create_anchored_model(seed):
    settings = TrainingSettings(parameters="scales")
    return anchor_model(MODEL, MODEL.initialize_weights(seed), FRAMES, settings)[:2]
