"""ResNet-18 with three tasks, and the frames that every server in the comparison gets."""

import io

import msgspec
import numpy as np
from PIL import Image

from mirabel.learning.fitting.certification import certify_model
from mirabel.learning.model.backbone import INT8_RANGES
from mirabel.learning.model.model import load_model
from mirabel.learning.model.spec import ModelSpec, TaskSpec

TASKS = (TaskSpec("crowding", 5), TaskSpec("doors", 4), TaskSpec("hazards", 3))


def create_spec(size):
    return ModelSpec(TASKS, "resnet18:create_backbone", input_shape=(size, size, 3))


def load_resnet(size):
    """Return the model, and the pretrained backbone with random heads, certified and in INT8."""
    model = load_model(create_spec(size))
    pretrained = msgspec.structs.replace(model.spec, factory="resnet18:create_pretrained_backbone")
    weights, _ = certify_model(model, load_model(pretrained).initialize_weights(1))
    ranges = next(model.backbone.generate_int8_candidates(weights, create_frames(size))).ranges
    return model, {**weights, INT8_RANGES: ranges}


def create_frames(size, count=16):
    blocks = np.random.default_rng(0).integers(0, 256, (count, 8, 8, 3), np.uint8)
    return blocks.repeat(size // 8, axis=1).repeat(size // 8, axis=2)


def encode_camera_frame(frame):
    """Return a 1280x720 JPEG of about 150 kB."""
    pixels = np.asarray(Image.fromarray(frame).resize((1280, 720)), np.int16)
    noise = np.random.default_rng(0).integers(-8, 9, pixels.shape)
    file = io.BytesIO()
    Image.fromarray((pixels + noise).clip(0, 255).astype(np.uint8)).save(file, "JPEG", quality=85)
    return file.getvalue()
