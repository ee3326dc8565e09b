"""ResNet-18 with three tasks, and the frames that every server in the comparison gets."""

import msgspec
import numpy as np

from mirabel.learning.model.model import load_model
from mirabel.learning.model.spec import ModelSpec, TaskSpec

TASKS = (TaskSpec("crowding", 5), TaskSpec("doors", 4), TaskSpec("hazards", 3))


def load_resnet(size):
    """Return the model, and the pretrained backbone with random heads."""
    spec = ModelSpec(TASKS, "resnet18:create_backbone", input_shape=(size, size, 3))
    pretrained = msgspec.structs.replace(spec, factory="resnet18:create_pretrained_backbone")
    return load_model(spec), load_model(pretrained).initialize_weights(1)


def create_frames(size, count=16):
    blocks = np.random.default_rng(0).integers(0, 256, (count, 8, 8, 3), np.uint8)
    return blocks.repeat(size // 8, axis=1).repeat(size // 8, axis=2)
