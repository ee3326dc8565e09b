"""Random changes of light, optics and sensor, so that version 1 tolerates drifts that it never saw.

Each transform is a family, such as all tone curves or all periodic patterns, and none imitates one
drift. Nothing is mirrored, and turns are mostly under 20 degrees, so sides keep their labels. A
label that names a colour, the light, the sharpness or a position may not.
See journal/augmentation.md.
"""

import io
import math
from collections.abc import Callable

import numpy as np
from numpy.random import Generator
from PIL import Image, ImageDraw

from mirabel.learning.model.backbone import Array, FloatArray

_TRANSFORM_COUNTS = (0, 1, 2, 2, 3)  # an image gets one of these
_LOCAL_SHARE = 0.15  # of the transforms, which change only some regions
_TAP_COUNT = 6
_COLOUR_CHANNEL_COUNT = 3  # a fourth channel, such as depth, is left as it is
_LEVELS = np.linspace(0, 1, 256)


def augment_images(images: Array, generator: Generator, *, same_change: bool = False) -> Array:
    """Return a changed copy of `images`: `[rows, height, width]`, with or without channels.

    With `same_change`, all rows get one change, as the frames of one drift do.
    """
    if images.dtype != np.uint8 or images.ndim not in (3, 4):
        raise ValueError(
            f"images are {images.dtype} {list(images.shape)}, expected uint8 with 3 or 4 dimensions"
        )
    augmented, state = images.copy(), generator.bit_generator.state
    for pixels in augmented.reshape(*images.shape[:3], -1)[..., :_COLOUR_CHANNEL_COUNT]:
        if same_change:
            generator.bit_generator.state = state
        transform_count = generator.choice(_TRANSFORM_COUNTS)
        image = np.moveaxis(pixels, -1, 0).astype(np.float32, order="C") / 255
        for index in generator.permutation(len(_TRANSFORMS))[:transform_count]:
            is_local, strength = generator.random() < _LOCAL_SHARE, generator.random()
            changed = _TRANSFORMS[index](image, 1.0 if is_local else strength, generator).clip(0, 1)
            mask = (3 * _draw_field(image, 1, generator) + 0.5).clip(0, 1) if is_local else 1
            image = (image + mask * (changed - image)).clip(0, 1)
        pixels[:] = np.moveaxis(_quantize_image(image), 0, -1)
    return augmented


# Each transform takes `[channels, height, width]` from 0 to 1, and a strength from 0 to 1.


def _mix_channels(image: FloatArray, strength: float, generator: Generator) -> FloatArray:
    """Keep the brightness, and apply any linear map to the colours."""
    count = len(image)
    colours = generator.normal(0, 0.8 * strength, (count, count)) + (1 - strength) * np.eye(count)
    matrix = (colours - colours.mean(axis=1, keepdims=True)) + 1 / count
    return np.tensordot(matrix.astype(np.float32), image, 1)


def _tint_image(image: FloatArray, strength: float, generator: Generator) -> FloatArray:
    """Light of one colour, or a sensor with one band, which may be any mix of the channels."""
    count, desaturation = len(image), min(1.0, 2.5 * generator.random())
    band = generator.normal(0, 0.4, count)
    matrix = (1 - desaturation) * np.eye(count) + desaturation * (band - band.mean() + 1 / count)
    gains = np.exp(generator.normal(0, strength**2, (count, 1)))
    return np.tensordot((matrix * gains / gains.max()).astype(np.float32), image, 1)


def _change_exposure(image: FloatArray, strength: float, generator: Generator) -> FloatArray:
    exposure = math.exp(generator.uniform(-1.9, 1.3))
    changed: FloatArray = exposure * image ** math.exp(1.4 * strength - 0.7)
    return changed


def _map_tones(image: FloatArray, strength: float, generator: Generator) -> FloatArray:
    """Apply a random curve to all channels, or one to each. It may have steps, or fall."""
    shape = (_draw_channel_count(image, generator), generator.integers(3, 9))
    knots = np.linspace(0, 1, shape[1])
    values = knots + generator.normal(0, 0.25 * strength, shape)
    levels = _LEVELS
    if generator.random() < 0.4:
        step_count = 2 * 5 ** generator.random()
        levels = np.floor(levels * step_count + generator.random()) / step_count
    if generator.random() < 0.2:
        levels = 1 - levels
    curves = np.array([np.interp(levels, knots, row) for row in values], np.float32)
    pairs = zip(np.resize(curves, (len(image), len(levels))), _quantize_image(image), strict=True)
    return np.stack([curve.take(channel) for curve, channel in pairs])


def _add_veil(image: FloatArray, strength: float, generator: Generator) -> FloatArray:
    """Blend with one colour, evenly or in patches. A negative opacity raises the contrast."""
    opacity = 1.2 * strength - 0.4 + 0.3 * generator.random() * _draw_field(image, 1, generator)
    return _blend_colour(image, np.minimum(opacity, 0.87), generator)


def _add_reflection(image: FloatArray, strength: float, generator: Generator) -> FloatArray:
    """Blend with structure that has no label: the image itself, upside down and displaced."""
    offsets = generator.integers(image.shape[1:]).tolist()
    reflection = np.roll(image[::-1, ::-1], offsets, (1, 2))
    blended: FloatArray = image + 0.4 * strength * (reflection - image)
    return blended


def _convolve_image(image: FloatArray, strength: float, generator: Generator) -> FloatArray:
    """Average shifted copies, as defocus, motion and echoes do, or subtract them to sharpen."""
    _, height, width = image.shape
    spread = 0.025 * strength * min(height, width) * generator.normal(size=(2, 2))
    offsets = generator.normal(size=(_TAP_COUNT, 2)) @ spread
    offsets = np.rint(offsets - offsets.mean(axis=0)).astype(int)
    margin = np.abs(offsets).max()
    padded = np.pad(image, ((0, 0), (margin, margin), (margin, margin)), "edge")
    copies = [padded[:, y : y + height, x : x + width] for y, x in offsets + margin]
    if (kind := generator.random()) < 0.2:  # each channel has its own shift
        return np.stack([copies[index][index] for index in range(len(image))])
    weight = 1.0 if kind < 0.8 else -3 * generator.random()
    convolved: Array = image + weight * (sum(copies) / _TAP_COUNT - image)
    return convolved


def _reduce_resolution(image: FloatArray, strength: float, generator: Generator) -> FloatArray:
    _, height, width = image.shape
    factors = 1 + 0.035 * strength * min(height, width) * generator.uniform(0.3, 1, 2)
    size = tuple(np.ceil((width, height) / factors).astype(int).tolist())
    down, up = generator.choice([Image.Resampling.NEAREST, Image.Resampling.BILINEAR], 2)
    channels = [Image.fromarray(item).resize(size, down) for item in image]
    return np.array([item.resize((width, height), up) for item in channels], np.float32)


def _compress_image(image: FloatArray, strength: float, generator: Generator) -> FloatArray:
    pixels, file = np.moveaxis(_quantize_image(image), 0, -1), io.BytesIO()
    is_colour = len(image) == _COLOUR_CHANNEL_COUNT
    picture = Image.fromarray(pixels if is_colour else pixels.reshape(len(pixels), -1))
    picture.save(file, "JPEG", quality=round(40 * 0.1**strength))
    decoded = np.asarray(Image.open(file), np.float32).reshape(pixels.shape)
    compressed: FloatArray = np.ascontiguousarray(np.moveaxis(decoded, -1, 0)) / np.float32(255)
    return compressed


def _project_image(image: FloatArray, strength: float, generator: Generator) -> FloatArray:
    """Another mount or lens: rotation, stretch, shift, perspective and radial distortion."""
    center = (np.array(image.shape[1:]).reshape(2, 1, 1) - 1) / 2
    positions = (np.indices(image.shape[1:]) - center) / (center + 0.5)
    rotation = generator.uniform(-1.5, 1.5) * np.array([[0, 1], [-1, 0]])
    matrix = 0.25 * strength * (rotation + generator.normal(0, 0.4, (2, 2)))
    shift, tilt, radial = 0.12 * strength * generator.uniform(-1, 1, (3, 2, 1, 1))
    depth = 1 + 1.5 * (tilt * positions).sum(axis=0) + radial[0] * (positions**2).sum(axis=0)
    moved = (positions + np.tensordot(matrix, positions, 1)) / depth + shift
    return _displace_pixels(image, (moved - positions) * (center + 0.5), generator)


def _warp_image(image: FloatArray, strength: float, generator: Generator) -> FloatArray:
    """Move the pixels by a random field, which is smooth, has steps, or is constant along rows."""
    field = _draw_field(image, 2, generator)
    if (kind := generator.random()) < 0.35:
        field = field[:, :, :1] * np.array([0.3, 1.3]).reshape(2, 1, 1)
    elif kind < 0.6:
        field = 2 * np.trunc(field)
    return _displace_pixels(image, 0.035 * strength * min(image.shape[1:]) * field, generator)


def _displace_pixels(image: FloatArray, offsets: Array, generator: Generator) -> FloatArray:
    """Sample bilinearly or not. Beyond the image is its edge, or black."""
    limits = np.array(image.shape[1:]).reshape(2, 1, 1) - 1
    positions = np.indices(image.shape[1:]) + offsets
    inside = (positions if generator.random() < 0.7 else np.rint(positions)).clip(0, limits)
    (top, left), (bottom, right) = inside.astype(int), np.ceil(inside).astype(int)
    y, x = (inside - (top, left)).astype(np.float32)
    flat, width = image.reshape(len(image), -1), image.shape[2]
    upper, lower = (
        (1 - x) * flat.take(row * width + left, 1) + x * flat.take(row * width + right, 1)
        for row in (top, bottom)
    )
    is_visible = (np.abs(positions - inside) < 1).all(axis=0) | (generator.random() < 0.6)
    sampled: FloatArray = (upper + y * (lower - upper)) * is_visible
    return sampled


def _add_shapes(image: FloatArray, strength: float, generator: Generator) -> FloatArray:
    """Lines, boxes and ellipses in front of the scene, which add light or cover it."""
    _, height, width = image.shape
    canvas, size = Image.new("L", (width, height)), 0.5 * 0.1 ** generator.random()
    draw = ImageDraw.Draw(canvas)
    shape_count = math.ceil(generator.uniform(0.05, 0.3) / size**2)
    kinds = generator.integers(3, size=2)
    for x, y, side, aspect, level in generator.random((min(shape_count, 60), 5)).tolist():
        x, y, side, aspect = x * width, y * height, size * (0.3 + side / 2), 3 ** (aspect - 0.5)
        dx, dy, fill = side * aspect * width, side / aspect * height, round(100 + 155 * level)
        if kind := generator.choice(kinds):
            box = (x - dx, y - dy, x + dx, y + dy)
            (draw.ellipse if kind == 1 else draw.rectangle)(box, fill)
        else:
            dx, dy = (2 * size * width * generator.normal(size=2)).tolist()
            draw.line((x - dx, y - dy, x + dx, y + dy), fill, math.ceil(0.1 * side * width))
    opacity: Array = np.asarray(canvas, np.float32)[None] / 255 * (0.3 + 0.7 * strength)
    if generator.random() < 0.5:
        opacity = _reduce_resolution(opacity, 1.0, generator)
    if generator.random() < 0.5:
        return _blend_colour(image, opacity, generator)
    light = generator.uniform(0.4, 0.8, (len(image), 1, 1)).astype(np.float32)
    return (1 - 0.4 * strength) * image + light * opacity


def _filter_image(image: FloatArray, strength: float, generator: Generator) -> FloatArray:
    """Blend with the output of a random 3x3 convolution and a random non-linear function."""
    count, height, width = image.shape
    padded = np.pad(image - 0.5, ((0, 0), (1, 1), (1, 1)), "edge")
    taps = np.concatenate([padded[:, y : y + height, x : x + width] for y, x in np.ndindex(3, 3)])
    kernel = generator.normal(0, 1.2 / math.sqrt(len(taps)), (count, len(taps))).astype(np.float32)
    values = np.tensordot(kernel, taps, 1) * 2 ** generator.uniform(0, 2.5)
    filtered = 0.5 + 0.5 * np.sin(values + generator.uniform(-1.5, 1.5))
    blended: Array = image + 0.9 * strength * (filtered - image)
    return blended


def _add_noise(image: FloatArray, strength: float, generator: Generator) -> FloatArray:
    field = _draw_field(image, _draw_channel_count(image, generator), generator)
    return image + 0.22 * strength * field


def _add_sensor_noise(image: FloatArray, strength: float, generator: Generator) -> FloatArray:
    """Gaussian, or with the heavier tails of defective pixels."""
    shape = (_draw_channel_count(image, generator), *image.shape[1:])
    noise = generator.standard_normal(shape, np.float32)
    if generator.random() < 0.3:
        noise = 3 * noise * (np.abs(noise) > 2)
    return image + 0.2 * strength * noise


def _add_waves(image: FloatArray, strength: float, generator: Generator) -> FloatArray:
    """Add or multiply by one or two periodic patterns, which are smooth or have sharp edges."""
    _, height, width = image.shape
    y, x = np.indices((height, width), np.float32, sparse=True)
    angle = generator.choice([0, math.pi / 2, math.pi * generator.random()])
    frequency = math.pi * 0.06 ** generator.random()
    shape = (_draw_channel_count(image, generator), 1, 1)
    phases = generator.uniform(0, 2 * math.pi, shape).astype(np.float32)
    sharpness, duty = 8 ** generator.random(), generator.uniform(-0.7, 0.7)
    is_added = generator.random() < 0.5
    for index in range(generator.integers(1, 3)):
        direction = angle + index * math.pi / 2
        wave = np.sin(frequency * (math.cos(direction) * x + math.sin(direction) * y) + phases)
        wave = strength * (sharpness * (wave + duty)).clip(-1, 1)
        image = image + 0.18 * wave if is_added else image * (1 + 0.5 * (wave - strength / 2))
    return image


def _add_speckles(image: FloatArray, strength: float, generator: Generator) -> FloatArray:
    """Blend the peaks of a field with one colour: dots, blotches or streaks in any direction."""
    _, height, width = image.shape
    field = _draw_field(image, 1, generator, 0.05)[0]
    rows, columns = np.indices((height, width), sparse=True)
    field = field[rows, (columns + (generator.normal(0, 0.6) * rows).astype(int)) % width]
    opacity = 3 * (field - generator.uniform(0.4, 1.3))
    return _blend_colour(image, opacity.clip(0, 0.3 + 0.7 * strength), generator)


def _shade_image(image: FloatArray, strength: float, generator: Generator) -> FloatArray:
    """Uneven light, with soft or hard edges."""
    field = _draw_field(image, _draw_channel_count(image, generator), generator)
    field = (field * 6 ** generator.uniform(-0.4, 1)).clip(-1.3, 0.7)
    shaded: FloatArray = image * np.exp(strength * field)
    return shaded


def _blend_colour(image: FloatArray, opacity: Array, generator: Generator) -> FloatArray:
    colour = generator.beta(0.6, 0.6) + generator.normal(0, 0.12, (len(image), 1, 1))
    blended: FloatArray = image + opacity * (colour.astype(np.float32) - image)
    return blended


def _quantize_image(image: FloatArray) -> Array:
    return np.rint(255 * image).astype(np.uint8)


def _draw_channel_count(image: FloatArray, generator: Generator) -> int:
    """Return 1 for a change that all channels share, or else their count."""
    return len(image) if generator.random() < 0.4 else 1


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
    *(_mix_channels, _tint_image, _change_exposure, _map_tones),
    *(_add_veil, _add_reflection, _shade_image, _add_speckles),
    *(_convolve_image, _reduce_resolution, _compress_image, _filter_image),
    *(_add_noise, _add_sensor_noise, _add_waves),
    # Alignment cannot undo these, so they are drawn twice as often.
    *(_project_image, _warp_image, _add_shapes) * 2,
)
