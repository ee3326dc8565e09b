"""Signatures: a few pixel statistics that tell viewing conditions apart, with no label or model.

A frame's statistics are its colour, its energy at four scales, its coarse layout and, unless it is
small, its texture. A signature is their mean over several scenes. Distances are in standard
deviations of the gate's frames.
"""

import functools
import math
from statistics import median
from typing import NamedTuple

import numpy as np

from mirabel.learning.model.backbone import Array
from mirabel.learning.variants.levels import measure_levels

WINDOW_SCENE_COUNT = 16
# The mean of varied scenes has drifted at this distance. Class mixes alone move it by up to 3.
DRIFT_DISTANCE = 4.4
# Nearer to the normal frames than this, a signature cannot show whether its drift is present.
_SEPARABLE_DISTANCE = 3.2
REFERENCE_FRAME_COUNT = 512

SCENE_DISTANCE = 11.0  # as `DRIFT_DISTANCE`, for one scene or a view that hardly changes
_VARIED_VARIANCE = 0.42  # of varied scenes, as a fraction of the variance of the gate's frames
# Two signatures are of one drift within the first distance, or this fraction of its magnitude.
_RADIUS_MIN, _RADIUS_FRACTION = 4.4, 0.17
# A frame is of a drift within `SCENE_DISTANCE`, or this share of its distance from normal frames.
_FRAME_RADIUS_FRACTION = 0.5
_COLOUR_STATISTIC_COUNTS = (35, 55)  # without and with texture
_ENERGY_COUNT = 8  # of each channel
_DISTANCE_RATIO_MAX = 0.7  # to the other signature, over that to the normal frames
ENERGY_CHANGE_MIN = math.log(2)  # frames whose energies double or halve are of another condition
_BRIGHTNESS_CHANGE_MIN = 2.0  # as large a change, in multiples of the frames' own contrast
STAYING_RADIUS_FACTOR = 1.3  # a camera keeps a condition this much farther out than it joins one
_MEAN_SCALE = 4  # of the statistics that are no logarithms
_RIDGE, _VARIANCE_MIN = 0.01, 1e-5
_LINE_COUNT, _THUMBNAIL_SIDE, _LAYOUT_SIDE = 24, 8, 3
THUMBNAIL_SIZE = _THUMBNAIL_SIDE**2  # or less, if a frame has fewer rows or columns
_OPPONENT_CHANNELS = np.array([[1, 1, 1], [1.5, -1.5, 0], [0.75, 0.75, -1.5]], np.float32) / 3
_CHANNEL_COUNT_MAX = 4
_LENGTH_MIN = 3  # of a line that has a curvature
_TEXTURE_SIDE_MIN = 64  # a smaller frame has too few values for higher moments
_BATCH_BYTES_MAX = 1 << 20  # the temporary arrays of more frames would leave the CPU's caches
_TEMPORARY_BYTES_MAX = 1 << 17  # a larger array would take new pages from the kernel


class FrameFeatures(NamedTuple):
    """Each has one row for each frame. A frame that is not finite has values that are not."""

    statistics: Array
    thumbnails: Array  # of the brightness, from 0 to 1 for integer inputs


def describe_frames(frames: Array) -> FrameFeatures:
    """`frames` may have any shape. An input that is no image counts as one of a single line."""
    step = max(_BATCH_BYTES_MAX // frames[0].nbytes, 1)
    with np.errstate(all="ignore"):
        parts = [_describe_batch(frames[i : i + step]) for i in range(0, len(frames), step)]
    if len(parts) == 1:
        return parts[0]
    return FrameFeatures(*map(np.concatenate, zip(*parts, strict=True)))


def _describe_batch(frames: Array) -> FrameFeatures:
    count, shape = len(frames), frames.shape[1:]
    if len(shape) == 3 and shape[0] <= _CHANNEL_COUNT_MAX < shape[2]:
        frames = frames.transpose(0, 2, 3, 1)
    elif len(shape) != 3:
        frames = frames.reshape(count, -1, shape[-1], 1)
    height, width, channel_count = frames.shape[1:]
    mixing = _create_mixing(channel_count, frames.dtype.kind == "f")
    # Both have the axes frame, channel, position and line, so each difference is contiguous.
    rows = _mix_channels(mixing, frames[:, :: max(height // _LINE_COUNT, 1)].transpose(0, 3, 2, 1))
    columns = frames[:, :, :: max(width // _LINE_COUNT, 1)].transpose(0, 3, 1, 2)
    columns = _mix_channels(mixing, columns)
    brightness, means = rows[:, 0], compute_mean(rows.reshape(count, len(mixing), -1), 2)
    floor: Array | float = 0.002
    if frames.dtype.kind == "f":  # their range is unknown
        floor = 0.01 * brightness.std(axis=(1, 2))[:, None] + 1e-12
    layout = _pool_cells(brightness, _LAYOUT_SIDE)[:, 1:] - means[:, :1]
    parts = [_MEAN_SCALE * means, _MEAN_SCALE * layout]
    has_texture, shapes = min(height, width) >= _TEXTURE_SIDE_MIN, []
    for lines in (rows, columns):
        if _LENGTH_MIN <= lines.shape[2] < _TEXTURE_SIDE_MIN:
            parts.append(np.log(_measure_short_lines(lines) + floor))
            continue
        for lag in _list_lags(lines.shape[2]):
            curvature = _compute_curvature(lines, lag)
            if has_texture:
                shapes.append(_describe_distribution(curvature[:, 0], floor))
            parts.append(np.log(np.abs(curvature, out=curvature).mean(axis=(2, 3)) + floor))
    if has_texture:
        parts += [*np.mean(np.split(np.array(shapes), 2), axis=0)]  # over both directions
        parts.append(_describe_distribution(brightness - means[:, :1, None], floor))
        parts += _describe_directions(frames, mixing[0], (brightness, columns[:, 0]), floor)
    statistics = np.concatenate(parts, axis=1, dtype=np.float64)
    return FrameFeatures(statistics, _pool_cells(brightness, _THUMBNAIL_SIDE))


@functools.cache
def _create_mixing(channel_count: int, is_float: bool) -> Array:
    mixing: Array = np.full((1, channel_count), 1 / channel_count, np.float32)
    if 3 <= channel_count <= _CHANNEL_COUNT_MAX:
        mixing = np.pad(_OPPONENT_CHANNELS, ((0, 0), (0, channel_count - 3)))
    return mixing if is_float else mixing / 255


def _mix_channels(mixing: Array, lines: Array) -> Array:
    values = lines.astype(np.float32, order="C")
    if mixing.size == 1:
        values *= mixing[0, 0]
        return values
    mixed: Array = mixing @ values.reshape(*lines.shape[:2], -1)
    return mixed.reshape(len(lines), len(mixing), *lines.shape[2:])


def _list_lags(length: int) -> list[int]:
    return [lag for lag in (1, 2, 4, max(length // 8, 7)) if 2 * lag < length]


def _compute_curvature(lines: Array, lag: int) -> Array:
    curvature: Array = lines[:, :, 2 * lag :] + lines[:, :, : -2 * lag]
    curvature -= 2 * lines[:, :, lag:-lag]
    return curvature


def _measure_short_lines(lines: Array) -> Array:
    """Return the mean absolute curvature by frame, and then by lag and channel."""
    differences, averaging = _create_curvature_operators(*lines.shape[2:])
    sums = np.empty((*lines.shape[:2], len(differences)), np.float32)
    step = max(_TEMPORARY_BYTES_MAX // (sums[0].nbytes * lines.shape[3]), 1)
    for start in range(0, len(lines), step):
        curvature = differences @ lines[start : start + step]
        np.abs(curvature, out=curvature)
        np.matmul(curvature, _create_ones(lines.shape[3]), out=sums[start : start + step])
    means: Array = averaging @ sums.swapaxes(1, 2)
    return means.reshape(len(lines), -1)


@functools.cache
def _create_curvature_operators(length: int, line_count: int) -> tuple[Array, Array]:
    """Two products replace twenty passes over a small frame."""
    identity = np.eye(length, dtype=np.float32)[None, None]
    parts = [_compute_curvature(identity, lag)[0, 0] for lag in _list_lags(length)]
    sizes = np.array([len(part) for part in parts])
    averaging = np.diag(1 / (sizes * line_count)).repeat(sizes, axis=1)
    return np.concatenate(parts), averaging.astype(np.float32)


@functools.cache
def _create_ones(count: int) -> Array:
    return np.ones(count, np.float32)


def compute_mean(values: Array, axis: int = 0) -> Array:
    """As `values.mean(axis)`, whose Python code takes longer than a small array's sum."""
    mean: Array = np.add.reduce(values, axis) / values.shape[axis]
    return mean


def _describe_distribution(values: Array, floor: Array | float) -> Array:
    """Return `[frames, 3]`: the weight of its tails, that of its peak at zero, and its skew."""
    values = values.reshape(len(values), -1)
    magnitudes, size = np.abs(values), values.shape[1]
    mean = magnitudes.mean(axis=1, keepdims=True) + floor
    deviation = np.sqrt(np.vecdot(values, values)[:, None] / size) + floor
    root = np.square(np.sqrt(magnitudes).mean(axis=1, keepdims=True)) + floor
    skew = np.vecdot(values, magnitudes)[:, None] / size / np.square(deviation)
    return np.concatenate([np.log(deviation / mean), np.log(root / mean), skew], axis=1)


def _describe_directions(
    frames: Array, weights: Array, all_lines: tuple[Array, Array], floor: Array | float
) -> list[Array]:
    """Return the energy of straight edges along each axis, and of oblique ones at three scales."""
    energies = [np.abs(np.diff(lines.mean(axis=2))).mean(axis=1) for lines in all_lines]
    height = frames.shape[1]
    tops = np.arange(0, height - 4, height // _LINE_COUNT)
    upper = frames[:, tops].astype(np.float32) @ weights
    for lag in (1, 2, 4):
        slopes = frames[:, tops + lag].astype(np.float32) @ weights - upper
        energies.append(np.abs(slopes[..., lag:] - slopes[..., :-lag]).mean(axis=(1, 2)))
    return [np.log(energy[:, None] + floor) for energy in energies]


def _pool_cells(images: Array, side: int) -> Array:
    left, right = (_create_pooling(size, side) for size in images.shape[1:])
    cells: Array = (left @ images @ right.T).reshape(len(images), -1)
    return cells


@functools.cache
def _create_pooling(size: int, side: int) -> Array:
    side = min(side, size)
    is_member = np.arange(size) * side // size == np.arange(side)[:, None]
    pooling: Array = (is_member / is_member.sum(axis=1, keepdims=True)).astype(np.float32)
    return pooling


def remove_gradients(thumbnails: Array) -> Array:
    """Subtract each image's best quadratic surface, which is all that a covered lens shows."""
    return (
        thumbnails @ _create_detrending() if thumbnails.shape[1] == THUMBNAIL_SIZE else thumbnails
    )


@functools.cache
def _create_detrending() -> Array:
    y, x = np.indices((_THUMBNAIL_SIDE, _THUMBNAIL_SIDE)).reshape(2, -1)
    surfaces = np.stack([x**0, x, y, x * y, x**2, y**2], axis=1)
    projection: Array = np.eye(THUMBNAIL_SIZE) - surfaces @ np.linalg.pinv(surfaces)
    return projection.astype(np.float32)


def encode_signature(statistics: Array) -> bytes:
    return np.asarray(statistics, "<f4").tobytes()


def decode_signature(content: bytes) -> Array:
    return np.frombuffer(content, "<f4", len(content) // 4).astype(np.float64)


def create_reference(statistics: Array) -> bytes:
    """Encode the mean and the whitening of normal frames. It is empty if they are too few."""
    statistics = statistics[np.isfinite(statistics).all(axis=1)]
    if len(statistics) < 2 * statistics.shape[1]:
        return b""
    covariance = np.atleast_2d(np.cov(statistics.T))
    covariance += np.diag(_RIDGE * covariance.diagonal() + _VARIANCE_MIN)
    # New frames lie farther out than those that the covariance was estimated from.
    covariance /= 1 - statistics.shape[1] / len(statistics)
    whitening = np.linalg.inv(np.linalg.cholesky(covariance)).T
    return encode_signature(np.vstack([statistics.mean(axis=0), whitening]))


def create_input_reference(frames: Array) -> bytes:
    """Encode the reference of their statistics, that of their levels, and the latter's length."""
    reference = create_reference(describe_frames(frames).statistics)
    levels = create_reference(np.array([measure_levels(frame[None]) for frame in frames]))
    return reference and reference + levels + encode_signature(np.array([len(levels)]))


class SignatureSpace:
    """Coordinates in which the normal frames have a mean of zero and a variance of one."""

    def __init__(self, reference: bytes) -> None:
        self.reference = reference
        self.levels: SignatureSpace | None = None  # for `measure_levels`
        values = decode_signature(reference)
        if len(values) % 2:  # `create_reference` alone gives an even count
            start = len(reference) - 4 - int(values[-1])
            values, levels = values[: start // 4], reference[start:-4]
            self.levels = SignatureSpace(levels) if levels else None
        rows = values.reshape(-1, math.isqrt(len(values)))
        self.mean, self.whitening = rows[0], rows[1:]

    def locate_statistics(self, statistics: Array) -> Array:
        positions: Array = (statistics - self.mean) @ self.whitening
        return positions

    def has_one_drift(
        self, position: Array, known: Array, noise: float = 0.0, scene_count: float = math.inf
    ) -> bool:
        """As `is_same_drift`, and the two must also have one exposure."""
        if not is_same_drift(position, known, noise):
            return False
        own, other = self.restore_statistics(np.array([position, known]))
        return bool(has_same_exposure(own, other, scene_count))

    def restore_statistics(self, positions: Array) -> Array:
        """The inverse of `locate_statistics`."""
        statistics: Array = positions @ self._inverse_whitening + self.mean
        return statistics

    @functools.cached_property
    def _inverse_whitening(self) -> Array:
        return np.linalg.pinv(self.whitening)

    def locate_signature(self, content: bytes) -> Array | None:
        """Return `None` for an empty or malformed signature."""
        values = decode_signature(content)
        is_valid = len(values) == len(self.mean) and np.isfinite(values).all()
        return self.locate_statistics(values) if is_valid else None


def _select_energies(statistics: Array) -> Array:
    """Return the logarithms of the brightness's energies. An input that is no image has none."""
    channel_count = 3 if statistics.shape[-1] in _COLOUR_STATISTIC_COUNTS else 1
    start = channel_count + _LAYOUT_SIDE**2 - 1
    return statistics[..., start : start + _ENERGY_COUNT * channel_count : channel_count]


def measure_energy_change(first: Array, second: Array) -> float:
    """Return the RMS log ratio of the brightness's energies in two statistics of images."""
    changes = _select_energies(first - second)
    return math.sqrt(changes @ changes / max(len(changes), 1))


def has_same_exposure(
    statistics: Array, known: Array, scene_count: Array | float = math.inf, is_joining: bool = True
) -> Array:
    """Mark the rows of `statistics` whose contrast and brightness are those of `known`.

    A distance hides both where the gate's frames vary in them. A variant amplifies a low contrast,
    and any offset with it, so the unit of brightness is the frames' own contrast. The mean of
    a small `scene_count` also varies with their content.
    """
    energies, known_energies = _select_energies(statistics), _select_energies(known)
    if len(known_energies) == 0:
        return np.ones(statistics.shape[:-1], np.bool)
    changes = (energies - known_energies) / ENERGY_CHANGE_MIN
    with np.errstate(all="ignore"):
        contrast = _MEAN_SCALE * np.exp(np.minimum(energies.max(axis=-1), known_energies.max()))
        offset = (statistics[..., 0] - known[0]) / contrast / _BRIGHTNESS_CHANGE_MIN
        square = np.vecdot(changes, changes) / len(known_energies) + offset * offset
    limit = (1 + 1 / scene_count) / STAYING_RADIUS_FACTOR**is_joining
    is_same: Array = square < limit * limit
    return is_same


def measure_distance(first: Array, second: Array | float = 0.0) -> float:
    offset = first - second
    return math.sqrt(offset @ offset)


def is_separable(position: Array) -> bool:
    return measure_distance(position) > _SEPARABLE_DISTANCE


def compute_radius(position: Array, noise: float = 0.0) -> float:
    """Return the distance from `position` within which a signature is of the same drift."""
    return math.sqrt(max(_RADIUS_MIN, _RADIUS_FRACTION * measure_distance(position)) ** 2 + noise)


def is_same_drift(position: Array, known: Array, noise: float = 0.0) -> bool:
    """`noise` is the `compute_noise` of `position`."""
    distance_max = min(
        compute_radius(known, noise), _DISTANCE_RATIO_MAX * measure_distance(position)
    )
    return is_separable(known) and measure_distance(position, known) <= distance_max


def find_near_rows(positions: Array, center: Array) -> Array:
    """Mark the `positions` of single frames that are of the conditions at `center`.

    With a `center` of shape `[count, 1, size]`, the result has one row for each.
    """
    squares, offsets = np.vecdot(positions, positions), positions - center
    limits = np.maximum(SCENE_DISTANCE**2, _FRAME_RADIUS_FRACTION**2 * squares)
    is_near: Array = np.vecdot(offsets, offsets) < limits
    return is_near


def estimate_variance(positions: Array) -> float:
    """Use consecutive differences: they are small for video, and one change hardly counts."""
    if len(positions) < 2:
        return 0.0
    steps = positions[1:] - positions[:-1]
    squares = np.vecdot(steps, steps).tolist()
    return (
        float(median(squares)) / positions.shape[1] / 2 if math.isfinite(sum(squares)) else math.nan
    )


def compute_noise(positions: Array, is_fixed: bool = False) -> float:
    """Return how much farther than that of a window of varied scenes their mean may stray.

    It is a squared distance. Scenes that resemble each other say little more than one does.
    """
    variance = estimate_variance(positions)
    similarity = 1.0 if is_fixed else max(1 - variance / _VARIED_VARIANCE, 0.0)
    shortage = max(1 / len(positions) - 1 / WINDOW_SCENE_COUNT, 0.0)
    excess = max(variance - 1, 0.0) / WINDOW_SCENE_COUNT  # of a drift that varies by frame
    sampling = 3 * positions.shape[1] * (variance * shortage + excess)
    return float((SCENE_DISTANCE**2 - DRIFT_DISTANCE**2) * similarity + sampling)


def group_signatures(
    space: SignatureSpace, positions: Array, noises: Array, is_sparse: Array
) -> list[Array]:
    """Partition the rows by drift, the largest group first. Each group takes linear time.

    One or two rows with `is_sparse` join a group as single frames would on one box.
    """
    groups: list[tuple[Array, Array]] = []  # each has its center and its rows
    remaining, statistics = np.arange(len(positions)), space.restore_statistics(positions)
    scene_counts = np.where(is_sparse, 1, math.inf)
    while len(remaining):
        rows = positions[remaining]
        seed = np.linalg.norm(rows - np.median(rows, axis=0), axis=1).argmin()
        center = rows[seed]
        # With fewer statistics, two drifts can be nearer to each other.
        radius_min = _RADIUS_MIN * math.sqrt(min(len(center) / _COLOUR_STATISTIC_COUNTS[0], 1))
        for _ in range(3):
            squares = np.square(rows - center).sum(axis=1) - noises[remaining]
            is_near = squares <= max(radius_min, _RADIUS_FRACTION * measure_distance(center)) ** 2
            known = space.restore_statistics(center)
            is_near &= has_same_exposure(statistics[remaining], known, scene_counts[remaining])
            is_near[seed] = True
            center = rows[is_near].mean(axis=0)
        groups.append((center, remaining[is_near]))
        remaining = remaining[~is_near]
    merged: list[tuple[Array, Array]] = []
    for center, rows in sorted(groups, key=lambda group: -len(group[1])):
        if len(rows) < 3 and merged:
            distances = [measure_distance(center, other) for other, _ in merged]
            nearest, members = merged[index := int(np.argmin(distances))]
            is_frame = is_sparse[rows].all() and distances[index] < measure_distance(center)
            # A class mix can move a box or two by the radius from the others.
            is_close = distances[index] <= compute_radius(center) or (
                is_frame and find_near_rows(center[None], nearest)[0]
            )
            own, known = space.restore_statistics(np.array([center, nearest]))
            if is_close and has_same_exposure(own, known, scene_counts[rows].max()):
                merged[index] = (nearest, np.concatenate([members, rows]))
                continue
        merged.append((center, rows))
    return [rows for _, rows in merged]
