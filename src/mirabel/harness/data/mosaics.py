"""Camera frames composed of six labelled photographs, so that a model needs their detail.

One photograph fills two thirds of the width and height, in a corner. Five small ones surround it:
up to four of the counted classes, and the others of one remaining class. Published figures depend
on these frames: record any change in journal/photograph-workload.md and raise
`cache.FORMAT_VERSION`.
"""

import math
from dataclasses import dataclass

import numpy as np
from numpy.random import Generator
from PIL import Image

from mirabel.harness.data.drawing import Pixels
from mirabel.learning.model.backbone import Array
from mirabel.learning.model.detections import encode_boxes
from mirabel.learning.model.spec import TaskSpec

CLASS_COUNT_MIN = 3
_SMALL_COUNT = 5
_COUNTED_SHARE = 0.4
# Fractions of a frame's side. Without them, the photographs would align with a network's stride.
_MOUNT_OFFSET_MAX = 1 / 32
_VIBRATION_MAX = 1 / 48


def count_counted_classes(photograph_task: TaskSpec) -> int:
    """Return how many of the first classes the task `count` counts."""
    return round(_COUNTED_SHARE * photograph_task.class_count)


def create_mosaic_tasks(photograph_task: TaskSpec, has_boxes: bool = False) -> tuple[TaskSpec, ...]:
    class_count, names = photograph_task.class_count, photograph_task.class_names
    counted = count_counted_classes(photograph_task)
    tasks = (
        TaskSpec("subject", class_count, class_names=names),
        TaskSpec("count", kind="count"),
        TaskSpec("companion", class_count - counted, class_names=names[counted:]),
    )
    objects = (
        TaskSpec("objects", class_count, kind="detection", class_names=names) if has_boxes else None
    )
    return (*tasks, objects) if objects else tasks


@dataclass(frozen=True)
class Camera:
    levels: list[int]  # the output for each of 256 input levels, for red, green and blue
    offset: Array  # x and y, as fractions of the frame's side
    sharpness: float  # the weight of a frame against its blurred copy


def create_camera(generator: Generator) -> Camera:
    """Draw a white balance, an exposure, a tone curve, a mounting offset and a focus."""
    gains = generator.uniform(0.9, 1.1, (3, 1)) * generator.uniform(0.85, 1.1)
    levels = 255 * gains * np.linspace(0, 1, 256) ** math.exp(generator.uniform(-0.2, 0.2))
    return Camera(
        np.rint(levels).clip(0, 255).astype(int).ravel().tolist(),
        generator.uniform(-_MOUNT_OFFSET_MAX, _MOUNT_OFFSET_MAX, 2),
        generator.uniform(0.6, 1.0),
    )


class MosaicComposer:
    def __init__(
        self, photographs: Pixels, rows_by_class: list[Array], counted_class_count: int, side: int
    ) -> None:
        self._photographs = photographs
        self._rows_by_class = rows_by_class
        self._counted_class_count = counted_class_count
        self._side = side
        self._cell_side = math.ceil(side / 3)

    def compose_frame(
        self, camera: Camera, generator: Generator, has_boxes: bool = False
    ) -> tuple[Pixels, list[int]]:
        """Return a frame, and its label for each of `create_mosaic_tasks`."""
        class_count, counted = len(self._rows_by_class), self._counted_class_count
        labels = generator.integers([class_count, _SMALL_COUNT, class_count - counted]).tolist()
        subject, count, companion = labels
        small_classes = np.full(_SMALL_COUNT, counted + companion)
        small_classes[:count] = generator.integers(counted, size=count)
        generator.shuffle(small_classes)

        cell = self._cell_side
        canvas = Image.new("RGB", (3 * cell, 3 * cell))
        left, top = generator.integers(2, size=2).tolist()
        canvas.paste(self._draw_photograph(subject, 2 * cell, generator), (left * cell, top * cell))
        cells = [
            (x, y) for x in range(3) for y in range(3) if x == 2 - 2 * left or y == 2 - 2 * top
        ]
        for (x, y), class_index in zip(cells, small_classes, strict=True):
            canvas.paste(self._draw_photograph(class_index, cell, generator), (x * cell, y * cell))
        offset = camera.offset + generator.uniform(-_VIBRATION_MAX, _VIBRATION_MAX, 2)
        origin = np.rint(offset * self._side).astype(int).tolist()
        if has_boxes:
            corners = [(left, top, left + 2, top + 2), *((x, y, x + 1, y + 1) for x, y in cells)]
            fractions = (cell * np.array(corners) - origin * 2) / self._side
            classes = np.append(subject, small_classes)
            labels.append(encode_boxes(fractions, np.ones(len(classes)), classes))
        return self._capture_frame(canvas, camera, *origin), labels

    def _draw_photograph(self, class_index: int, side: int, generator: Generator) -> Image.Image:
        rows = self._rows_by_class[class_index]
        index, is_mirrored = divmod(int(generator.integers(2 * len(rows))), 2)
        pixels = self._photographs[rows[index]]
        image = Image.fromarray(pixels[:, ::-1] if is_mirrored else pixels)
        return image.resize((side, side), Image.Resampling.BICUBIC)

    def _capture_frame(self, canvas: Image.Image, camera: Camera, x: int, y: int) -> Pixels:
        frame = canvas.crop((x, y, x + self._side, y + self._side))
        blurred = frame.reduce(2).resize(frame.size, Image.Resampling.BILINEAR)
        return np.asarray(Image.blend(blurred, frame, camera.sharpness).point(camera.levels))
