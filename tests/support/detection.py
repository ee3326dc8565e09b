"""A small PyTorch model, and frames with coloured rectangles for it to detect."""

import functools

import numpy as np
from torch import nn

from mirabel.learning.fitting.head_fitting import concatenate_heads, fit_missing_heads
from mirabel.learning.model.detections import encode_boxes
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.model import load_model
from mirabel.learning.model.spec import ModelSpec, TaskSpec
from mirabel.learning.runtime.torch_adapter import TorchBackbone

HEIGHT, WIDTH = 24, 32
FACTORY = f"{__name__}:create_backbone"
LIGHT = TaskSpec("light", 2, class_names=("dim", "lit"))
OBJECTS = TaskSpec("objects", 2, kind="detection", class_names=("cone", "person"))
SPEC = ModelSpec((LIGHT, OBJECTS), FACTORY, input_shape=(HEIGHT, WIDTH, 3))


class Network(nn.Module):
    def __init__(self):
        super().__init__()
        self.early = nn.Sequential(nn.Conv2d(3, 16, 4, 4), nn.BatchNorm2d(16), nn.ReLU())
        self.middle = nn.Sequential(nn.Conv2d(16, 32, 3, 1, 1), nn.BatchNorm2d(32), nn.ReLU())
        self.late = nn.Sequential(nn.Conv2d(32, 16, 3, 2, 1), nn.BatchNorm2d(16), nn.ReLU())

    def forward(self, images):
        return self.late(self.middle(self.early(images.permute(0, 3, 1, 2)))).mean((2, 3))


def create_backbone(spec):
    return TorchBackbone(Network, spec)


def create_label(*boxes, size=(WIDTH, HEIGHT)):
    """Each box is its corners in pixels, its class and its score."""
    table = np.array(boxes, float).reshape(-1, 6)
    return encode_boxes(table[:, :4] / (size * 2), table[:, 5], table[:, 4])


def create_frames(row_count, seed):
    """Each half of a frame may have a red cone or a green person. Blue shows the light."""
    generator = np.random.default_rng(seed)
    inputs = generator.integers(40, size=(row_count, HEIGHT, WIDTH, 3)).astype(np.uint8)
    lights, labels = generator.integers(2, size=row_count), np.zeros(row_count, object)
    inputs[lights == 1, ..., 2] += 100
    for row in range(row_count):
        boxes = []
        for start in np.flatnonzero(generator.random(2) < 0.7) * 16:
            left, top, index = generator.integers([5, 13, 2]) + np.array([start, 0, 0])
            right, bottom = generator.integers(8, 12, 2) + np.array([left, top])
            inputs[row, top:bottom, left:right, index] += 200
            boxes.append((left, top, right, bottom, index, 1))
        labels[row] = create_label(*boxes)
    return LabelledData(inputs, (lights, labels))


@functools.cache
def fit_model():
    model = load_model(SPEC)
    weights = model.initialize_weights(0)
    heads = fit_missing_heads(model.prepare(weights, 1), create_frames(600, 0), 0)
    return model, {**weights, **concatenate_heads(model.spec, heads)}
