"""Drifts beside those of the harness. Each maps `[96, 96, 3]` from 0 to 1 to a drifted frame."""

import io

import numpy as np
from PIL import Image

from mirabel.harness.data.drawing import quantize_images
from mirabel.harness.data.photograph_drifts import (
    _blur_frame,
    _draw_field,
    _draw_strokes,
    _mix_colour,
)

SIDE = 96
Y, X = np.mgrid[:SIDE, :SIDE]


def apply_jpeg(frame, generator):
    file = io.BytesIO()
    Image.fromarray(quantize_images(frame)).save(
        file, "JPEG", quality=int(generator.integers(6, 12))
    )
    return np.asarray(Image.open(file)) / 255


def apply_swapped_channels(frame, generator):
    return frame[..., ::-1] * [1.15, 0.75, 1.1] + 0.05


def apply_moire(frame, generator):
    angle, frequency, phase = generator.uniform([0.6, 1.1, 0], [1, 1.5, 6])
    waves = np.sin((X * np.cos(angle) + Y * np.sin(angle)) * frequency + phase)
    return 0.85 * frame + 0.16 * waves[..., None]


def apply_deep_night(frame, generator):
    return generator.poisson(frame**1.6 * [18, 24, 34]) / 220 + 0.03


def apply_fence(frame, generator):
    return frame * np.where((X % 6 == 0) | (Y % 6 == 0), 0.35, 1)[..., None]


def apply_motion(frame, generator):
    length = generator.integers(4, 9)
    return np.mean([frame[Y, (X + i - length // 2).clip(0, SIDE - 1)] for i in range(length)], 0)


def apply_tilt(frame, generator):
    image = Image.fromarray(quantize_images(frame))
    return np.asarray(image.rotate(12, Image.Resampling.BICUBIC)) / 255


def apply_banding(frame, generator):
    return np.floor(4 * frame**1.3 + generator.random()) / 5


def apply_rolling_shutter(frame, generator):
    offsets = np.rint(2 * np.sin(Y * generator.uniform(0.4, 0.8) + generator.uniform(0, 6)))
    return frame[Y, (X + offsets.astype(int)).clip(0, SIDE - 1)]


def apply_dead_pixels(frame, generator):
    draws = generator.random(frame.shape)
    return np.where(draws < 0.04, 0, np.where(draws > 0.96, 1, frame))


def apply_frost(frame, generator):
    y, x = (np.stack([Y, X]) + generator.integers(-1, 2, (2, SIDE, SIDE))).clip(0, SIDE - 1)
    return 0.5 * frame[y, x] + [0.35, 0.42, 0.48] * (0.7 + 0.5 * _draw_field(frame, 12, generator))


def apply_scratches(frame, generator):
    for _ in range(3):
        strokes = _draw_strokes(frame, 9, tuple(generator.uniform(-40, 40, 2)), 1, generator)
        frame = _mix_colour(frame, (0.9, 0.9, 0.9), 0.7 * strokes)
    return frame


def apply_sharpening(frame, generator):
    noisy = (frame + generator.normal(0, 0.02, frame.shape)).clip(0, 1).astype(np.float32)
    return noisy + 4 * (noisy - _blur_frame(noisy, 1.2))


def apply_overexposure(frame, generator):
    return 2.6 * frame + 0.1


def apply_fringes(frame, generator):
    channels = [np.roll(frame[..., index], 3 - 3 * index, axis=1) for index in range(3)]
    return 0.8 * np.stack(channels, axis=-1) + 0.1


def apply_reflection(frame, generator):
    glow = 0.45 * _draw_field(frame, 10, generator) * [1, 0.9, 0.6]
    return 0.55 * frame + glow + 0.2 * (_draw_field(frame, 20, generator) > 0.7)


FURTHER_DRIFTS = {
    name.removeprefix("apply_"): function
    for name, function in globals().items()
    if name.startswith("apply_")
}
