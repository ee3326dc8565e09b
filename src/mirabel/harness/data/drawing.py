"""Vectorised drawing on batches of greyscale images, with intensities from 0 to 1."""

import numpy as np
from numpy.typing import ArrayLike, NDArray

Floats = NDArray[np.float32]
Pixels = NDArray[np.uint8]


def draw_rectangles(
    shape: tuple[int, int],
    x: ArrayLike,
    y: ArrayLike,
    width: ArrayLike,
    height: ArrayLike,
    intensity: ArrayLike,
) -> Floats:
    """Return `[n, *shape]` images, each the sum of k antialiased rectangles centred on (x, y).

    The arguments broadcast to `[n, k]`. A rectangle is the outer product of two profiles, so the
    sum is one batched matrix product.
    """
    x, y, width, height, intensity = (
        array.astype(np.float32)[..., None]
        for array in np.broadcast_arrays(x, y, width, height, intensity)
    )
    rows = intensity * _compute_coverage(shape[0], y, height)
    return rows.transpose(0, 2, 1) @ _compute_coverage(shape[1], x, width)


def _compute_coverage(size: int, center: Floats, extent: Floats) -> Floats:
    distance = np.abs(np.arange(size, dtype=np.float32) - center)
    coverage: Floats = np.clip(extent / 2 + 0.5 - distance, 0, 1)
    return coverage


def draw_noise(generator: np.random.Generator, shape: tuple[int, ...], deviation: float) -> Floats:
    """Return zero-mean uniform noise, which is several times cheaper than normal noise."""
    return (generator.random(shape, np.float32) - 0.5) * np.float32(deviation * 12**0.5)


def quantize_images(images: Floats) -> Pixels:
    pixels: Pixels = np.clip(images * 255 + 0.5, 0, 255).astype(np.uint8)
    return pixels
