"""Random changes of light, optics and sensor, so that version 1 tolerates drifts that it never saw.

Nothing is mirrored, cropped or covered, so sides, positions and counts keep their labels. A label
that names a colour, the light or the sharpness may not. See journal/augmentation.md.
"""

import math
from collections.abc import Callable

import numpy as np
from numpy.random import Generator
from PIL import Image

from mirabel.learning.model.backbone import Array, FloatArray

_TRANSFORM_COUNTS = (0, 0, 1, 2, 3)  # an image gets one of these
_TAP_COUNT = 6
_COLOUR_CHANNEL_COUNT = 3  # a fourth channel, such as depth, is left as it is


def augment_images(images: Array, generator: Generator) -> Array:
    """Return a changed copy of `images`: `[rows, height, width]`, with or without channels."""
    if images.dtype != np.uint8 or images.ndim not in (3, 4):
        raise ValueError(
            f"images are {images.dtype} {list(images.shape)}, expected uint8 with 3 or 4 dimensions"
        )
    augmented = images.copy()
    for pixels in augmented.reshape(*images.shape[:3], -1)[..., :_COLOUR_CHANNEL_COUNT]:
        transform_count = generator.choice(_TRANSFORM_COUNTS)
        image = np.moveaxis(pixels, -1, 0).astype(np.float32, order="C") / 255
        for index in generator.permutation(len(_TRANSFORMS))[:transform_count]:
            image = _TRANSFORMS[index](image, generator.random(), generator).clip(0, 1)
        pixels[:] = np.moveaxis(np.rint(255 * image), 0, -1)
    return augmented


# Each transform takes `[channels, height, width]` from 0 to 1, and a strength from 0 to 1.


def _mix_channels(image: FloatArray, strength: float, generator: Generator) -> FloatArray:
    count, desaturation = len(image), min(1.0, 1.4 * strength)
    matrix = (1 - desaturation) * np.eye(count) + desaturation / count
    matrix += generator.normal(0, 0.12, matrix.shape)
    return np.tensordot(matrix.astype(np.float32), image, 1)


def _change_tone(image: FloatArray, strength: float, generator: Generator) -> FloatArray:
    exposure = math.exp(generator.uniform(-1.1, 0.6))
    changed: FloatArray = exposure * image ** math.exp(1.2 * strength - 0.6)
    return changed


def _add_veil(image: FloatArray, strength: float, generator: Generator) -> FloatArray:
    """Blend with one colour, evenly or in patches. A negative opacity raises the contrast."""
    colour = (generator.random() + generator.normal(0, 0.1, (len(image), 1, 1))).astype(np.float32)
    opacity = 1.1 * strength - 0.4 + 0.2 * generator.random() * _draw_field(image, 1, generator)
    veiled: Array = image + np.minimum(opacity, 0.8, dtype=np.float32) * (colour - image)
    return veiled


def _convolve_image(image: FloatArray, strength: float, generator: Generator) -> FloatArray:
    """Average shifted copies, as defocus, motion and echoes do, or subtract them to sharpen."""
    _, height, width = image.shape
    spread = 0.02 * strength * min(height, width) * generator.normal(size=(2, 2))
    offsets = generator.normal(size=(_TAP_COUNT, 2)) @ spread
    offsets = np.rint(offsets - offsets.mean(axis=0)).astype(int)
    margin = np.abs(offsets).max()
    padded = np.pad(image, ((0, 0), (margin, margin), (margin, margin)), "edge")
    total = sum(padded[:, y : y + height, x : x + width] for y, x in offsets + margin)
    weight = 1.0 if generator.random() < 0.7 else -1.0
    convolved: Array = image + weight * (total / _TAP_COUNT - image)
    return convolved


def _add_noise(image: FloatArray, strength: float, generator: Generator) -> FloatArray:
    channel_count = len(image) if generator.random() < 0.5 else 1
    return image + 0.15 * strength * _draw_field(image, channel_count, generator)


def _add_sensor_noise(image: FloatArray, strength: float, generator: Generator) -> FloatArray:
    shape = image.shape if generator.random() < 0.5 else image.shape[1:]
    return image + 0.1 * strength * generator.standard_normal(shape, np.float32)


def _add_speckles(image: FloatArray, strength: float, generator: Generator) -> FloatArray:
    """Blend the peaks of a fine field with one shade of grey."""
    opacity = (2 * (_draw_field(image, 1, generator, 0.2) - 1)).clip(0, strength)
    speckled: FloatArray = image + opacity * (generator.random() - image)
    return speckled


def _shade_image(image: FloatArray, strength: float, generator: Generator) -> FloatArray:
    shaded: FloatArray = image * np.exp(0.5 * strength * _draw_field(image, 1, generator))
    return shaded


def _draw_field(
    image: FloatArray, channel_count: int, generator: Generator, frequency_min: float = 0.02
) -> FloatArray:
    """Return Gaussian noise with one value in 1 to `1 / frequency_min` pixels along each axis."""
    _, height, width = image.shape
    shape = np.ceil((height, width) * frequency_min ** generator.random(2)).astype(int)
    cells = generator.standard_normal((channel_count, *shape), np.float32)
    size, resampling = (width, height), Image.Resampling.BILINEAR
    return np.array([Image.fromarray(item).resize(size, resampling) for item in cells], np.float32)


_TRANSFORMS: tuple[Callable[[FloatArray, float, Generator], FloatArray], ...] = (
    _mix_channels,
    _change_tone,
    _add_veil,
    _convolve_image,
    _add_noise,
    _add_sensor_noise,
    _add_speckles,
    _shade_image,
)
