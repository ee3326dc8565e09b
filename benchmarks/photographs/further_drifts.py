"""Drifts beside those of the harness. Each maps `[96, 96, 3]` from 0 to 1 to a drifted frame."""

import io

import numpy as np
from PIL import Image, ImageFilter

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


def _sample_frame(frame, y, x):
    return frame[tuple(np.rint(axis).astype(int).clip(0, SIDE - 1) for axis in (y, x))]


def _convert_to_grey(frame):
    return (frame @ np.array([0.3, 0.59, 0.11], np.float32))[..., None]


def apply_sodium_light(frame, generator):
    return frame.mean(axis=2, keepdims=True) * [1.1, 0.65, 0.1]


def apply_negative(frame, generator):
    return 1 - frame


def apply_intensifier(frame, generator):
    return (_convert_to_grey(frame) + generator.normal(0, 0.09, (SIDE, SIDE, 1))) * [0.2, 1.1, 0.2]


def apply_posterisation(frame, generator):
    return (frame > 0.5) * 1.0


def apply_heavy_noise(frame, generator):
    return 0.5 * frame + generator.normal(0.24, 0.2, frame.shape)


def apply_interlacing(frame, generator):
    return np.where(Y[..., None] % 2, frame, 0.7 * np.roll(frame, generator.integers(3, 7), 1))


def apply_droplets(frame, generator):
    y, x = Y.astype(float), X.astype(float)
    for row, column, radius in generator.uniform([0, 0, 3], [SIDE, SIDE, 7], (22, 3)):
        is_inside = np.hypot(Y - row, X - column) < radius
        y[is_inside], x[is_inside] = 3 * row - 2 * Y[is_inside], 3 * column - 2 * X[is_inside]
    return _blur_frame(_sample_frame(frame, y, x), 0.6)


def apply_mud(frame, generator):
    opacity = (5 * (_draw_field(frame, 14, generator) - 0.55)).clip(0, 0.9)
    return _mix_colour(frame, (0.3, 0.2, 0.1), 0.1 + opacity)


def apply_fisheye(frame, generator):
    y, x = Y - SIDE / 2, X - SIDE / 2
    squared_radius = (x**2 + y**2) / (SIDE / 2) ** 2
    factor = 0.75 + 0.25 * squared_radius
    vignette = (1 - 0.4 * squared_radius)[..., None]
    return vignette * _sample_frame(frame, SIDE / 2 + factor * y, SIDE / 2 + factor * x)


def apply_raw_sensor(frame, generator):
    return 1.4 * frame * np.eye(3)[Y % 2 + X % 2]


def apply_dithering(frame, generator):
    picture = Image.fromarray(quantize_images(frame)).convert("1").convert("RGB")
    return np.asarray(picture) / 255


def apply_false_colour(frame, generator):
    heat = _convert_to_grey(_blur_frame(frame, 0.7))
    return np.concatenate([2 * heat, 2.2 * heat - 1, 0.6 * np.sin(6 * heat) + 0.1], axis=2)


def apply_local_contrast(frame, generator):
    detail = frame - _blur_frame(frame, 3)
    return 0.5 + 0.18 * detail / (_blur_frame(np.abs(detail), 3) + 0.02)


def apply_zoom_blur(frame, generator):
    y, x, factors = Y - SIDE / 2, X - SIDE / 2, np.linspace(0.88, 1, 6)
    return np.mean([_sample_frame(frame, SIDE / 2 + i * y, SIDE / 2 + i * x) for i in factors], 0)


def apply_bloom(frame, generator):
    highlights = (3 * frame - 1.8).clip(0, 1)
    return 0.6 * frame**1.5 + 1.2 * _blur_frame(highlights, 4) + highlights.mean(axis=0)


def apply_packet_loss(frame, generator):
    is_lost = (generator.random((12, 6)) < 0.15)[Y // 8, X // 16]
    return np.where(is_lost[..., None], frame[Y // 8 * 8, X] * [0.6, 1, 0.6], frame)


def apply_caption(frame, generator):
    glyphs = (generator.random((SIDE, SIDE)) < 0.5) & (X % 5 < 4) & (Y % 22 < 5)
    return np.where(glyphs[..., None], 1, 0.85 * frame)


def apply_letterbox(frame, generator):
    return _sample_frame(frame, (Y - 12) * 4 / 3, X) * (np.abs(Y - 47.5) < 36)[..., None]


def apply_flicker(frame, generator):
    phase = Y * generator.uniform(0.25, 0.4) + generator.uniform(0, 6)
    return frame * (0.6 + 0.45 * np.sin(phase))[..., None] * [0.9, 1, 1.15]


def apply_sandstorm(frame, generator):
    hazy = _mix_colour(frame, (0.75, 0.55, 0.3), 0.55 + 0.25 * _draw_field(frame, 6, generator))
    return hazy + generator.normal(0, 0.025, (SIDE, SIDE, 1))


def apply_mild_dusk(frame, generator):
    return frame * [0.55, 0.55, 0.7] + generator.normal(0, 0.01, frame.shape)


def apply_shimmer(frame, generator):
    y, x = (5 * (_draw_field(frame, 24, generator)[..., 0] - 0.5) for _ in "yx")
    return _sample_frame(frame, Y + y, X + x)


def apply_dead_channel(frame, generator):
    return frame * [1, 0, 1]


def apply_denoising(frame, generator):
    picture = Image.fromarray(quantize_images(frame)).filter(ImageFilter.MedianFilter(5))
    return np.asarray(picture) / 255


# No family of the augmentation has these.


def apply_cracks(frame, generator):
    """Each shard of a broken cover displaces the scene, and its edges scatter light."""
    shards = (np.arctan2(Y - 30, X - 60) * 1.6 + 6).astype(int)
    y, x = np.random.default_rng(0).integers(-5, 6, (2, 12))[:, shards]
    is_edge = (shards != np.roll(shards, 1, 0)) | (shards != np.roll(shards, 1, 1))
    return np.where(is_edge[..., None], 0.9, _sample_frame(frame, Y + y, X + x))


def apply_wraparound(frame, generator):
    return 1.45 * frame % 1


def apply_edge_filter(frame, generator):
    return 0.35 * frame + 5 * np.abs(frame - _blur_frame(frame, 1))


def apply_wrong_colour_space(frame, generator):
    return np.asarray(Image.fromarray(quantize_images(frame)).convert("HSV")) / 255


def apply_swapped_lines(frame, generator):
    return frame[Y // 4 * 4 + 3 - Y % 4, X]


def apply_keystone(frame, generator):
    return _sample_frame(frame, Y, 48 + (X - 48) * (0.8 + Y / 160) + 0.3 * (Y - 48))


FURTHER_DRIFTS = {
    name.removeprefix("apply_"): function
    for name, function in globals().items()
    if name.startswith("apply_")
}
