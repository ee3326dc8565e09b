"""Eight camera faults, written without knowledge of the augmentation, alignment or alarm.

Each function takes uint8 RGB images of shape (count, 96, 96, 3) and a seeded generator,
and returns images of the same shape and type. They are a held-out test set: do not tune
these functions, and do not tune the product on them.
"""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

Images = NDArray[np.uint8]
FloatImages = NDArray[np.floating]

SIZE = 96
ROWS, COLUMNS = np.mgrid[:SIZE, :SIZE].astype(np.float32)
CENTRE = (SIZE - 1) / 2


def quantize_pixels(values: FloatImages) -> Images:
    """Round values and clip them to 0..255."""
    return np.asarray(np.clip(np.rint(values), 0, 255), dtype=np.uint8)


def sample_bilinear(images: Images, rows: FloatImages, columns: FloatImages) -> FloatImages:
    """Sample images at rows and columns, of shape (96, 96) or (count, 96, 96); clamp at edges."""
    rows, columns = np.clip(rows, 0, SIZE - 1.001), np.clip(columns, 0, SIZE - 1.001)
    top, left = rows.astype(int), columns.astype(int)
    down, right = (rows % 1)[..., None], (columns % 1)[..., None]
    index = np.arange(len(images))[:, None, None]
    upper = images[index, top, left] * (1 - right) + images[index, top, left + 1] * right
    lower = images[index, top + 1, left] * (1 - right) + images[index, top + 1, left + 1] * right
    return np.asarray(upper * (1 - down) + lower * down, dtype=np.float32)


def add_infrared_leak(images: Images, generator: np.random.Generator) -> Images:
    """The infrared filter is stuck open: a magenta cast, weak colours and bright foliage."""
    linear = (images.astype(np.float32) / 255) ** 2.2
    vegetation = np.maximum(linear[..., 1] - linear[..., 2], 0)
    infrared = 0.6 * linear[..., 0] + 0.3 * linear[..., 1] + 2 * vegetation + 0.03
    strength = generator.uniform(0.8, 1.4, (len(images), 1, 1, 1))
    mixed = 0.4 * linear + strength * infrared[..., None] * np.array([0.8, 0.3, 0.65])
    return quantize_pixels(255 * mixed ** (1 / 2.2))


def add_rolling_shutter(images: Images, generator: np.random.Generator) -> Images:
    """A loose mount vibrates during readout: rows shift sideways by 2 to 4 pixels."""
    shape = (len(images), 1, 1)
    phase = 2 * np.pi * (ROWS / generator.uniform(14, 26, shape) + generator.random(shape))
    shift = generator.uniform(2, 4, shape) * np.sin(phase)
    return quantize_pixels(sample_bilinear(images, ROWS, COLUMNS + shift))


def add_water_droplets(images: Images, generator: np.random.Generator) -> Images:
    """Fourteen droplets on the cover each show an inverted wide view, with a dark rim."""
    shape = (len(images), 1, 1)
    rows, columns = ROWS + np.zeros(shape), COLUMNS + np.zeros(shape)
    gain = np.ones_like(rows)
    for _ in range(14):
        row, column = generator.uniform(0, SIZE, (2, *shape))
        distance = np.hypot(ROWS - row, COLUMNS - column) / generator.uniform(5, 12, shape)
        inside = distance < 1
        rows = np.where(inside, row - 2 * (ROWS - row), rows)
        columns = np.where(inside, column - 2 * (COLUMNS - column), columns)
        gain = np.where(inside, 1.15 - 0.5 * distance**4, gain)
    return quantize_pixels(sample_bilinear(images, rows, columns) * gain[..., None])


def add_window_reflection(images: Images, generator: np.random.Generator) -> Images:
    """The windscreen reflects a fixed, lit dashboard grille over the scene."""
    grille = 0.5 + 0.5 * np.tanh(3 * np.sin((ROWS + 0.35 * COLUMNS) * 2 * np.pi / 17))
    extent = np.exp(-(((ROWS - 62) / 42) ** 2) - ((COLUMNS - 42) / 55) ** 2)
    reflection = ((0.25 + 0.75 * grille) * extent)[..., None] * np.array([0.9, 0.95, 1.0])
    strength = generator.uniform(0.2, 0.45, (len(images), 1, 1, 1))
    linear = 0.7 * (images.astype(np.float32) / 255) ** 2.2 + strength * reflection
    return quantize_pixels(255 * linear ** (1 / 2.2))


def add_alternator_interference(images: Images, generator: np.random.Generator) -> Images:
    """A broken cable shield adds hum bars and a diagonal carrier to the video signal."""
    hum_phase, carrier_phase = generator.uniform(0, 2 * np.pi, (2, len(images), 1, 1, 1))
    hum = 1 + 0.25 * np.sin(2 * np.pi * ROWS[..., None] / 37 + hum_phase)
    carrier = 2 * np.pi * (COLUMNS / 5.3 + ROWS / 9)[..., None] + carrier_phase
    return quantize_pixels(images * hum + 22 * np.sin(carrier + np.array([0, 0.6, 1.2])))


def add_night_gain(images: Images, generator: np.random.Generator) -> Images:
    """High gain under sodium lamps: an orange cast, shot noise and per-row read noise."""
    linear = (images.astype(np.float32) / 255) ** 2.2 * np.array([1.0, 0.6, 0.2])
    electrons = generator.poisson(60 * linear) + generator.normal(0, 0.8, images.shape)
    electrons += generator.normal(0, 0.4, (len(images), SIZE, 1, 1))
    return quantize_pixels(255 * (np.maximum(electrons, 0) / 110) ** (1 / 2.2))


def add_lens_tilt(images: Images, generator: np.random.Generator) -> Images:
    """An impact tilted the lens: 14 degrees of roll, colour fringes and one-sided defocus."""
    angle = np.deg2rad(14)
    rows = (ROWS - CENTRE) * np.cos(angle) - (COLUMNS - CENTRE) * np.sin(angle)
    columns = (ROWS - CENTRE) * np.sin(angle) + (COLUMNS - CENTRE) * np.cos(angle)
    radius = 0.5 + 3 * COLUMNS / SIZE
    total = np.zeros(images.shape, dtype=np.float32)
    for direction in np.arange(8) * np.pi / 4 + generator.uniform(0, np.pi / 4):
        for channel, scale in enumerate((0.82, 0.85, 0.88)):
            total[..., channel : channel + 1] += sample_bilinear(
                images[..., channel : channel + 1],
                CENTRE + scale * rows + 0.7 * radius * np.sin(direction),
                CENTRE + scale * columns + 0.7 * radius * np.cos(direction),
            )
    return quantize_pixels(total / 8)


def add_stuck_data_bit(images: Images, generator: np.random.Generator) -> Images:
    """A corroded connector holds bit 5 of each sample low, and bit 6 in a tenth of the rows."""
    intermittent = generator.random((len(images), SIZE, 1, 1)) < 0.1
    return np.asarray(images & np.where(intermittent, 0b10011111, 0b11011111), dtype=np.uint8)


BLIND_DRIFTS: dict[str, Callable[[Images, np.random.Generator], Images]] = {
    "infrared_leak": add_infrared_leak,
    "rolling_shutter": add_rolling_shutter,
    "water_droplets": add_water_droplets,
    "window_reflection": add_window_reflection,
    "alternator_interference": add_alternator_interference,
    "night_gain": add_night_gain,
    "lens_tilt": add_lens_tilt,
    "stuck_data_bit": add_stuck_data_bit,
}


def adapt_drift(drift):
    """Return `drift` as a function of one frame with values from 0 to 1."""
    return lambda frame, generator: (
        drift(quantize_pixels(255 * frame)[None], generator)[0] / np.float32(255)
    )


BLIND_FRAME_DRIFTS = {f"blind_{name}": adapt_drift(drift) for name, drift in BLIND_DRIFTS.items()}
