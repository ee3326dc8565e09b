"""The synthetic 28x28 scenes: a bus stop, a door from above, and the road ahead.

Each person or object is randomly brighter or darker than the background, so every class has the
same mean image and no linear function of the pixels separates the classes. Published figures
depend on these scenes: record any change in journal/synthetic-data.md and raise
`cache.FORMAT_VERSION`.
"""

from collections.abc import Callable

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray

from mirabel.harness.data.drawing import (
    Floats,
    Pixels,
    draw_noise,
    draw_rectangles,
    quantize_images,
)
from mirabel.learning.model.spec import ModelSpec, TaskSpec

Labels = NDArray[np.int64]

_SHAPE = (28, 28)
_SENSOR_NOISE = 0.05
# A label counts what is there, but the camera misses some of it, so no model can be perfect.
_HIDDEN_PERSON_PROBABILITY = 0.025
_HIDDEN_HAZARD_PROBABILITY = 0.06
_CROWD_SIZE_DEVIATION = 0.7
# Parts are rectangles: x, y, width, height, relative intensity.
_STANDING_PERSON = ((0, -3.5, 1.8, 2, 1), (0, 0.5, 3.2, 5.5, 1))
_PERSON_FROM_ABOVE = ((0, 0, 6, 3, 0.7), (0, 0, 3, 4.5, 0.6))
_SHELTER = ((13.5, 2, 26, 2, 0.25), (0.5, 9, 1, 13, 0.2), (13.5, 26.5, 28, 3, -0.2))
_DOORWAY = ((1, 13.5, 2, 28, -0.25), (26, 13.5, 2, 28, -0.25), (13.5, 26, 23, 2, 0.3))
_ROAD = ((13.5, 2, 28, 5, 0.25), (13.5, 7, 1, 2, 0.2), (13.5, 25.5, 1.5, 4, 0.2))
_NO_PART = (0, 0, 0, 0, 0)
_HAZARDS = (
    (_NO_PART, _NO_PART, _NO_PART),  # clear road
    ((0, 3, 9, 2, 0.5), (0, 3, 6, 4, 0.6), _NO_PART),  # pothole
    ((0, -2, 2, 3, 1), (0, 1, 4, 3, 1), (0, 3.5, 7, 2, 1)),  # cone
    ((0, -6, 2, 2.5, 1), (0, -1.5, 4, 6, 1), (0, 4, 2.5, 5, 1)),  # pedestrian
    ((0, -2, 14, 3, 1), (-5, 2.5, 1.5, 6, 1), (5, 2.5, 1.5, 6, 1)),  # barrier
    ((0, -3, 7, 4, 0.8), (0, 1.5, 11, 5, 0.8), _NO_PART),  # stopped car
)
_CROWD_SIZES = np.array([0, 3, 6, 9, 12])

SYNTHETIC_SPEC = ModelSpec(
    tasks=(
        TaskSpec("stop_crowding", len(_CROWD_SIZES)),
        TaskSpec("door_counting", 5),
        TaskSpec("road_hazards", len(_HAZARDS)),
    )
)


def render_scenes(task_index: int, labels: Labels, generator: Generator) -> Pixels:
    """Return one new image of task `task_index` for each of `labels`."""
    background, render_objects = _RENDERERS[task_index]
    images = render_objects(labels, generator)
    images += draw_rectangles(_SHAPE, *np.array(background).T[:, None])
    images += generator.uniform(0.44, 0.56, (len(labels), 1, 1)).astype(np.float32)
    images += _render_litter(len(labels), generator)
    images += draw_noise(generator, images.shape, _SENSOR_NOISE)
    return quantize_images(images)


def _render_stop(labels: Labels, generator: Generator) -> Floats:
    x, y = np.meshgrid(np.linspace(3.5, 24.5, 6), [9.5, 20])
    counts = np.rint(generator.normal(_CROWD_SIZES[labels], _CROWD_SIZE_DEVIATION)).astype(np.int64)
    return _render_people(counts, x, y, 0.6, _STANDING_PERSON, generator)


def _render_door(labels: Labels, generator: Generator) -> Floats:
    x, y = np.meshgrid([8, 19], [4.5, 12.5, 20.5])
    return _render_people(labels, x, y, 1.3, _PERSON_FROM_ABOVE, generator)


def _render_road(labels: Labels, generator: Generator) -> Floats:
    shape = (len(labels), 1)
    dx, dy, width, height, intensity = np.array(_HAZARDS)[labels].transpose(2, 0, 1)
    scale = generator.uniform(0.85, 1.2, shape)
    x = generator.uniform(10, 17, shape) + scale * dx
    y = generator.uniform(13.5, 17.5, shape) + scale * dy
    is_visible = generator.random(shape) >= _HIDDEN_HAZARD_PROBABILITY
    contrast = is_visible * _draw_contrasts(shape, generator)
    return draw_rectangles(_SHAPE, x, y, scale * width, scale * height, contrast * intensity)


def _render_people(
    counts: Labels,
    slot_x: NDArray[np.float64],
    slot_y: NDArray[np.float64],
    jitter: float,
    parts: tuple[tuple[float, ...], ...],
    generator: Generator,
) -> Floats:
    """Put `counts[i]` people near distinct random slots of image i."""
    shape = (len(counts), slot_x.size)
    occupied = generator.random(shape).argsort(axis=1) < counts[:, None]
    occupied &= generator.random(shape) >= _HIDDEN_PERSON_PROBABILITY
    x = slot_x.ravel() + generator.uniform(-jitter, jitter, shape)
    y = slot_y.ravel() + generator.uniform(-jitter, jitter, shape)
    contrast = occupied * _draw_contrasts(shape, generator)
    images = np.zeros((len(counts), *_SHAPE), np.float32)
    for dx, dy, width, height, intensity in parts:
        images += draw_rectangles(_SHAPE, x + dx, y + dy, width, height, contrast * intensity)
    return images


def _render_litter(image_count: int, generator: Generator) -> Floats:
    """Small objects that belong to no class."""
    shape = (image_count, 4)
    x, y = generator.uniform(0, 27, (2, *shape))
    width, height = generator.uniform(1, 2.5, (2, *shape))
    return draw_rectangles(_SHAPE, x, y, width, height, _draw_contrasts(shape, generator))


def _draw_contrasts(shape: tuple[int, int], generator: Generator) -> NDArray[np.float64]:
    return np.copysign(generator.uniform(0.24, 0.4, shape), generator.random(shape) - 0.5)


_RENDERERS: tuple[
    tuple[tuple[tuple[float, ...], ...], Callable[[Labels, Generator], Floats]], ...
] = ((_SHELTER, _render_stop), (_DOORWAY, _render_door), (_ROAD, _render_road))
