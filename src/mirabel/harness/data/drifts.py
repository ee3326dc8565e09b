"""Drifts: changes of viewing conditions that apply to any image data set and preserve its labels.

A tilt only rotates the camera. Every other drift has the same parts, each scaled by its severity:
the camera moves, contrast falls, a fixed pattern appears, and moving patterns are added with new
random strengths in each image. The moving patterns span a small subspace: they corrupt a backbone's
features until it learns to ignore them, which retraining the heads alone cannot do. Record any
change in journal/synthetic-data.md and raise `cache.FORMAT_VERSION`.
"""

from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray

from mirabel.harness.data.drawing import Floats, Pixels, draw_noise, quantize_images

Field = NDArray[np.float64]

_DEVIATION_MAX = 0.1
_FAINT_DEVIATION = 0.12
# The angle by which the image turns counterclockwise at severity 1.
TILT_DEGREES = {"tilt_left": 30.0, "tilt_right": -30.0}


@dataclass(frozen=True)
class Drift:
    """The parameters at severity 1. Coordinates run from -1 to 1 across the image.

    A family gives patterns and noise in standard deviations of a pixel. `create_drift` converts
    them to intensities.
    """

    displacement: tuple[Field, Field]  # x and y, each [height, width]
    contrast: float
    fixed_pattern: Field  # [height, width]
    moving_patterns: Field  # [k, height, width]
    noise: float
    pivot: float = 0.5  # the intensity that the change of contrast preserves


def create_drift(name: str, sample: Pixels, generator: Generator) -> Drift:
    """Create a drift of the family `name`, or of a random family if `name` is not one.

    At severity 1, data like `sample` becomes a faint image around mid-grey, so the patterns do not
    saturate the pixels. High-contrast data is reduced the most, because models have wide margins
    on it; that makes a severity mean about the same for any data.
    """
    family = name if name in DRIFT_FAMILIES else str(generator.choice(list(DRIFT_FAMILIES)))
    x, y = np.meshgrid(np.linspace(-1, 1, sample.shape[2]), np.linspace(-1, 1, sample.shape[1]))
    drift = DRIFT_FAMILIES[family](x, y, generator)
    sample_deviation = max(float(np.sqrt(sample.var(axis=0).mean())), 1.0) / 255
    deviation = min(sample_deviation, _DEVIATION_MAX)
    mean = float(sample.mean()) / 255
    return replace(
        drift,
        contrast=drift.contrast * min(1.0, (_FAINT_DEVIATION / sample_deviation) ** 2),
        pivot=mean,
        fixed_pattern=0.5 - mean + deviation * drift.fixed_pattern,
        moving_patterns=deviation * drift.moving_patterns,
        noise=deviation * drift.noise,
    )


def apply_drift(drift: Drift, severity: float, images: Pixels, generator: Generator) -> Pixels:
    """Return `images`, `[n, height, width]` or `[n, height, width, channels]`, under `drift`."""
    count, height, width = images.shape[:3]
    result: Floats = images.reshape(count, height, width, -1).astype(np.float32)
    result /= 255
    result = _warp_images(result, *(severity * field for field in drift.displacement))
    result += (drift.contrast**severity - 1) * (result - drift.pivot)
    strengths = generator.uniform(-1, 1, (count, len(drift.moving_patterns))).astype(np.float32)
    overlay = np.tensordot(strengths, drift.moving_patterns.astype(np.float32), 1)
    overlay += drift.fixed_pattern.astype(np.float32)
    overlay += draw_noise(generator, overlay.shape, drift.noise)
    result += severity * overlay[..., None]
    return quantize_images(result).reshape(images.shape)


def rotate_images(images: Pixels, degrees: float) -> Pixels:
    """Turn `images`, shaped as for `apply_drift`, counterclockwise about their centre."""
    count, height, width = images.shape[:3]
    y, x = np.indices((height, width)) - (np.array([height, width]) - 1)[:, None, None] / 2
    cosine, sine = np.cos(np.radians(degrees)), np.sin(np.radians(degrees))
    dx, dy = x * (cosine - 1) - y * sine, x * sine + y * (cosine - 1)
    values: Floats = images.reshape(count, height, width, -1).astype(np.float32)
    values /= 255
    rotated = _warp_images(values, 2 * dx / width, 2 * dy / height)
    return quantize_images(rotated).reshape(images.shape)


def _warp_images(images: Floats, dx: Field, dy: Field) -> Floats:
    """Resample `[n, height, width, channels]` bilinearly, repeating the border."""
    count, height, width, _ = images.shape
    rows, columns = np.indices((height, width))
    y = np.clip(rows + dy * height / 2, 0, height - 1).ravel()
    x = np.clip(columns + dx * width / 2, 0, width - 1).ravel()
    pixels = images.reshape(count, height * width, -1)
    result = np.zeros_like(pixels)
    for row, row_weight in ((np.floor(y), 1 - y % 1), (np.ceil(y), y % 1)):
        for column, column_weight in ((np.floor(x), 1 - x % 1), (np.ceil(x), x % 1)):
            weight = (row_weight * column_weight).astype(np.float32)[:, None]
            result += weight * pixels.take((row * width + column).astype(np.intp), axis=1)
    return result.reshape(images.shape)


def _create_rain(x: Field, y: Field, generator: Generator) -> Drift:
    """Slanted streaks, and drops on a lens whose water film refracts the scene."""
    across = x + generator.choice([-1, 1]) * generator.uniform(0.3, 0.7) * y
    offsets = np.linspace(across.min(), across.max(), 20)[:, None, None]
    phases = generator.uniform(0, 2 * np.pi, 2)
    return Drift(
        displacement=(0.14 * np.sin(3 * y + phases[0]), 0.14 * np.sin(3 * x + phases[1])),
        contrast=0.85,
        fixed_pattern=0.3 + 2.0 * _create_spots(x, y, 10, 0.16, generator).max(axis=0),
        moving_patterns=1.4 * np.exp(-(((across - offsets) / 0.07) ** 2)),
        noise=0.15,
    )


def _create_night(x: Field, y: Field, generator: Generator) -> Drift:
    """A dim, noisy image with street lamps and passing headlights."""
    return Drift(
        displacement=(0 * x, 0 * y),
        contrast=0.7,
        fixed_pattern=-1.2 + 2.5 * _create_spots(x, y, 5, 0.35, generator).max(axis=0),
        moving_patterns=0.9 * _create_spots(x, y, 8, 0.4, generator),
        noise=0.15,
    )


def _create_crowd(x: Field, y: Field, generator: Generator) -> Drift:
    """The camera pans and zooms out, and passers-by cast long shadows across the scene."""
    direction = generator.uniform(0, 2 * np.pi)
    offsets = np.linspace(-1, 1, 8)[:, None, None] + generator.uniform(-0.06, 0.06, (8, 1, 1))
    return Drift(
        displacement=(0.12 * x + 0.16 * np.cos(direction), 0.12 * y + 0.16 * np.sin(direction)),
        contrast=0.85,
        fixed_pattern=1.0 - 2.0 * _create_spots(x, y, 8, 0.25, generator).max(axis=0),
        moving_patterns=1.2 * np.exp(-(((x - offsets) / 0.13) ** 2)),
        noise=0.15,
    )


def _create_spots(x: Field, y: Field, count: int, radius: float, generator: Generator) -> Field:
    center_x, center_y = generator.uniform(-0.85, 0.85, (2, count, 1, 1))
    spots: Field = np.exp(-((x - center_x) ** 2 + (y - center_y) ** 2) / radius**2)
    return spots


DRIFT_FAMILIES: dict[str, Callable[[Field, Field, Generator], Drift]] = {
    "rain": _create_rain,
    "night": _create_night,
    "crowd": _create_crowd,
}
