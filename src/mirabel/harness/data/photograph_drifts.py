"""Synthetic changes of weather, light and camera for colour frames. They preserve the labels.

Each maps a frame with intensities from 0 to 1 to the same frame at severity 1, and varies from
frame to frame. Record any change in journal/photograph-workload.md and raise
`cache.FORMAT_VERSION`.
"""

from collections.abc import Callable

import numpy as np
from numpy.random import Generator
from PIL import Image, ImageDraw, ImageFilter

from mirabel.harness.data.drawing import Floats, Pixels, draw_noise, quantize_images

_REFERENCE_SIDE = 96  # lengths below are in pixels of such a frame


def apply_photograph_drift(
    name: str, severity: float, frames: Pixels, generator: Generator
) -> Pixels:
    """Return `frames`, `[n, side, side, 3]`, blended by `severity` with their drifted copies."""
    drifted = np.empty_like(frames)
    for index, pixels in enumerate(frames):
        frame = _convert_image(pixels)
        changed = PHOTOGRAPH_DRIFTS[name](frame, generator).clip(0, 1)
        drifted[index] = quantize_images(frame + severity * (changed - frame))
    return drifted


def _convert_image(image: Image.Image | Pixels) -> Floats:
    return np.asarray(np.asarray(image) / np.float32(255), np.float32)


def _draw_field(frame: Floats, cell_count: int, generator: Generator) -> Floats:
    """Return `[side, side, 1]` values from 0 to 1 that vary smoothly over `cell_count` cells."""
    cells = Image.fromarray(generator.random((cell_count, cell_count), np.float32))
    return np.asarray(cells.resize(frame.shape[:2], Image.Resampling.BILINEAR))[..., None]


def _draw_strokes(
    frame: Floats, count: int, offset: tuple[float, float], width: int, generator: Generator
) -> Floats:
    """Return the `[side, side, 1]` opacity of `count` parallel strokes."""
    canvas = Image.new("L", (2 * _REFERENCE_SIDE, 2 * _REFERENCE_SIDE))
    draw = ImageDraw.Draw(canvas)
    for x, y, opacity in (generator.random((count, 3)) * (*canvas.size, 128)).tolist():
        draw.line((x, y, x + 2 * offset[0], y + 2 * offset[1]), 127 + int(opacity), 2 * width)
    mask = canvas.resize(frame.shape[:2], Image.Resampling.BOX)
    return _convert_image(mask)[..., None]


def _blur_frame(frame: Floats, radius: float) -> Floats:
    blur = ImageFilter.GaussianBlur(radius * len(frame) / _REFERENCE_SIDE)
    return _convert_image(Image.fromarray(quantize_images(frame)).filter(blur))


def _mix_colour(frame: Floats, colour: tuple[float, float, float], opacity: Floats) -> Floats:
    return frame + opacity * (np.array(colour, np.float32) - frame)


def _apply_night(frame: Floats, generator: Generator) -> Floats:
    """Patches of orange street light, and the sensor's noise."""
    light = (0.15 + 0.35 * _draw_field(frame, 3, generator)) * np.array([1, 0.8, 0.55], np.float32)
    noisy: Floats = frame**1.4 * light + draw_noise(generator, frame.shape, 0.02)
    return noisy


def _apply_rain(frame: Floats, generator: Generator) -> Floats:
    streaks = _draw_strokes(frame, 110, (generator.uniform(2, 4), 9), 1, generator)
    return _mix_colour(0.8 * _blur_frame(frame, 0.5), (0.8, 0.82, 0.88), 0.65 * streaks)


def _apply_fog(frame: Floats, generator: Generator) -> Floats:
    return _mix_colour(frame, (0.78, 0.79, 0.8), 0.6 + 0.3 * _draw_field(frame, 4, generator))


def _apply_blur(frame: Floats, generator: Generator) -> Floats:
    return _blur_frame(frame, generator.uniform(1.1, 1.6))


def _apply_glare(frame: Floats, generator: Generator) -> Floats:
    """A low sun: overexposure, and a bright veil that is strongest around it."""
    x, y = (np.linspace(0, 1, len(frame), dtype=np.float32) - generator.random() for _ in "xy")
    veil = 0.25 + 0.7 * np.exp(-(x**2 + y[:, None] ** 2) / 0.12)[..., None]
    return _mix_colour(np.minimum(1.7 * frame, 1), (1, 0.95, 0.8), veil)


def _apply_snow(frame: Floats, generator: Generator) -> Floats:
    flakes = _draw_strokes(frame, 220, (generator.uniform(-1, 1), 1.5), 2, generator)
    return _mix_colour(frame, (0.95, 0.97, 1), 0.25 + 0.7 * flakes)


def _apply_infrared(frame: Floats, generator: Generator) -> Floats:
    """A monochrome image in which foliage is bright and the sky is dark, lit from the centre."""
    grey = frame @ np.array([0.7, 0.9, -0.7], np.float32) + draw_noise(
        generator, frame.shape[:2], 0.04
    )
    x = np.linspace(-1, 1, len(frame), dtype=np.float32)
    lit: Floats = (0.1 + grey * (1 - 0.35 * (x**2 + x[:, None] ** 2)))[..., None]
    return lit.repeat(3, axis=2)


def _apply_interference(frame: Floats, generator: Generator) -> Floats:
    """A damaged video cable: coloured bands, and a ghost of the image."""
    bands = draw_noise(generator, (len(frame), 1, 3), 0.09)
    ghost = np.roll(frame, round(len(frame) * generator.uniform(0.02, 0.04)), axis=1)
    return 0.7 * frame + 0.3 * ghost + bands


PHOTOGRAPH_DRIFTS: dict[str, Callable[[Floats, Generator], Floats]] = {
    "night": _apply_night,
    "rain": _apply_rain,
    "fog": _apply_fog,
    "blur": _apply_blur,
    "glare": _apply_glare,
    "snow": _apply_snow,
    "infrared": _apply_infrared,
    "interference": _apply_interference,
}
