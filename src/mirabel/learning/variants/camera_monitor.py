"""One camera's health, and the window of its latest distinct scenes. It has no clock."""

import math
import zlib
from typing import Literal, NamedTuple

import numpy as np

from mirabel.learning.model.backbone import Array
from mirabel.learning.variants.levels import LEVEL_FRAME_COUNT, measure_levels
from mirabel.learning.variants.signatures import (
    SCENE_DISTANCE,
    THUMBNAIL_SIZE,
    WINDOW_SCENE_COUNT,
    SignatureSpace,
    compute_mean,
    compute_noise,
    describe_frames,
    estimate_variance,
    measure_distance,
    remove_gradients,
)

Fault = Literal["absent", "corrupt", "blank", "frozen"]

FAULT_TIMEOUT_S = 15.0
TICK_FRAME_COUNT_MAX = 24  # of one camera, which bounds the agent's work
MIX_SCENE_COUNT = 48  # of `recent_scenes`; a window is too short to measure the shares of a mix

_ABSENT_GAP_COUNT = 6  # a camera that sends rarely is absent after this many of its usual gaps
_FAILURE_GAP_MAX_S = 4.0  # valid frames for this long end a series of invalid ones
_CONTRAST_MIN = 1.5 / 255  # of a thumbnail of integers; sensor noise alone has less
# Thumbnails differ by these fractions of their contrast in two scenes, and if anything moves.
_SCENE_DIFFERENCE_MIN, _MOTION_DIFFERENCE_MIN = 0.25, 0.05
# A fixed view's thumbnails, scaled to a length of one, have at most the first variance. With
# vibration they have the second, and most of it lies in a few directions.
_FIXED_VARIANCE_MAX, _VIBRATION_VARIANCE_MAX = 0.1, 0.4
_VIBRATION_SHARE_MIN, _VIBRATION_RANK = 0.75, 3
_STILL_INTERVAL_S = 1.0  # a view that does not change still adds one scene in this time
_SCENE_COUNT_MIN = 6
# A squared distance of levels: the first term, plus the second over the count of frames.
_GATE_LEVEL_TOLERANCE, _OWN_LEVEL_TOLERANCE = (5.5, 16.0), (1.5, 30.0)
_CHANGE_DISTANCE_MIN = 14.0  # between two parts of the window, in standard errors
# A camera alternates between conditions once this many more windows had two of them than one.
_MIXED_WINDOW_COUNT_MIN, _MIXED_WINDOW_COUNT_MAX = 1.5, 4.0
_NORMAL_PROJECTION_MAX = 2.5  # of a normal scene's position, on the direction of a drift


class View(NamedTuple):
    """The scenes since the last abrupt change."""

    statistics: Array  # their mean
    position: Array  # the same in the `SignatureSpace`
    noise: float  # as in `compute_noise`
    start_s: float
    has_motion: bool
    layout: Array  # the mean thumbnail, with a length of one
    is_fixed: bool  # the scenes differ only by vibration or a few moving objects


class CameraMonitor:
    def __init__(self, name: str = "") -> None:
        self.name = name
        self.task_mask = 0  # as in `CameraActivity`
        self._statistics: list[Array] = []
        # The statistics of the last view's scenes and of all later ones, oldest first.
        self.recent_scenes: list[Array] = []
        self._thumbnails: list[Array] = []
        self._times_s: list[float] = []
        self._new_scene_count, self._mixed_window_count = 0, 0.0
        self._requested_at_s, self._gap_s = -math.inf, 0.0
        self._sampled_at_s = self._failed_at_s = -math.inf
        self._checksum: int | None = None  # these two are of the last frame
        self._has_contrast = False
        self._levels: Array | None = None  # of the frames that were added last
        self._analysed_at_s = math.inf  # or else the time of the first frames
        # When each of these began, or infinity.
        self._failing_since_s = self._blank_since_s = self._frozen_since_s = math.inf

    @property
    def is_mixed(self) -> bool:
        """Whether its scenes alternate between conditions, as under street lamps."""
        return self._mixed_window_count > _MIXED_WINDOW_COUNT_MIN

    def record_requests(self, requested_at_s: float, failed_at_s: float) -> None:
        """The arguments are the times of the last request, and of the last invalid one or 0."""
        if 0 < (gap_s := requested_at_s - self._requested_at_s) < math.inf:
            self._gap_s += 0.3 * (min(gap_s, self._get_timeout_s()) - self._gap_s)
        self._requested_at_s = requested_at_s
        if self._sampled_at_s > self._failed_at_s + _FAILURE_GAP_MAX_S:
            self._failing_since_s = math.inf
        if failed_at_s > max(self._failed_at_s, 0):
            self._failed_at_s = failed_at_s
            self._failing_since_s = min(self._failing_since_s, failed_at_s)

    def skip_steady_frames(
        self, time_s: float, frames: Array, space: SignatureSpace | None, interval_s: float
    ) -> bool:
        """Return whether `frames` need no analysis, which is due every `interval_s` anyway.

        They need none if they have the levels of the last analysed frames, or at first of the gate.
        With no `space`, they need none unless they are frozen.
        """
        self._analysed_at_s = min(self._analysed_at_s, time_s)
        if (
            time_s >= self._analysed_at_s + interval_s
            or 0 < len(self._times_s) < WINDOW_SCENE_COUNT
        ):
            return False
        if self._mixed_window_count or self._blank_since_s < math.inf:
            return False
        # A frozen camera repeats its last frame.
        checksum = zlib.crc32(frames[-1].tobytes())
        is_frozen = checksum == self._checksum and time_s > self._sampled_at_s
        if is_frozen or (space and not has_levels(frames, space, self._levels)):
            return False
        self._checksum, self._sampled_at_s, self._frozen_since_s = checksum, time_s, time_s
        return True

    def add_frames(self, times_s: Array, frames: Array) -> Array:
        """Return the statistics of those that are new scenes."""
        statistics, thumbnails = describe_frames(frames)
        contrast_min = 0.0 if frames.dtype.kind == "f" else _CONTRAST_MIN
        with np.errstate(all="ignore"):
            details = _measure_deviations(remove_gradients(thumbnails))
            contrasts = _measure_deviations(thumbnails)
        is_usable = (details > contrast_min) & np.isfinite(statistics).all(axis=1)
        is_usable |= thumbnails.shape[1] == 1
        self._has_contrast = bool(is_usable[-1] or contrasts[-1] > contrast_min)
        limits = thumbnails.shape[1] * np.square(_SCENE_DIFFERENCE_MIN * contrasts)
        rows, usable_rows = [], is_usable.tolist()
        for row, time_s in enumerate(times_s.tolist()):
            self._blank_since_s = math.inf if usable_rows[row] else min(self._blank_since_s, time_s)
            if usable_rows[row] and self._is_new_scene(thumbnails[row], limits[row], time_s):
                self._statistics.append(statistics[row])
                self._thumbnails.append(thumbnails[row])
                self._times_s.append(time_s)
                rows.append(row)
        self._drop_scenes(len(self._times_s) - WINDOW_SCENE_COUNT)
        self._new_scene_count += len(rows)
        scenes = statistics.take(rows, 0)
        self.recent_scenes = [*self.recent_scenes, *scenes][-MIX_SCENE_COUNT:]
        self._levels = np.array(measure_levels(frames))
        self._sampled_at_s = self._analysed_at_s = float(times_s[-1])
        previous, self._checksum = self._checksum, zlib.crc32(frames[-1].tobytes())
        if previous != self._checksum or (statistics != statistics[-1]).any():
            self._frozen_since_s = self._sampled_at_s
        return scenes

    def find_fault(self, now_s: float) -> Fault | None:
        if now_s - max(self._requested_at_s, self._sampled_at_s) > self._get_timeout_s():
            return "absent"
        # Each start may be up to one tick late.
        duration_min_s = 0.8 * FAULT_TIMEOUT_S
        if self._failed_at_s - self._failing_since_s >= duration_min_s:
            return "corrupt"
        is_frozen = self._sampled_at_s - self._frozen_since_s >= duration_min_s
        if is_frozen and self._has_contrast:
            return "frozen"
        return "blank" if self._sampled_at_s - self._blank_since_s >= duration_min_s else None

    def compute_view(self, space: SignatureSpace) -> View | None:
        """Return `None` if too few scenes have followed the last change, or if they are mixed."""
        if len(self._times_s) < _SCENE_COUNT_MIN:
            return None
        statistics = np.array(self._statistics)
        positions = space.locate_statistics(statistics)
        step = min(self._new_scene_count / WINDOW_SCENE_COUNT, 1)
        outlier_count = _count_outliers(positions)
        count = self._mixed_window_count + (step if outlier_count else -step)
        self._new_scene_count, self._mixed_window_count = (
            0,
            min(max(count, 0), _MIXED_WINDOW_COUNT_MAX),
        )
        if self.is_mixed:
            return None
        start = _find_change(positions)
        self._drop_scenes(start)
        if len(self._times_s) < _SCENE_COUNT_MIN:
            return None
        if (_count_outliers(positions[start:]) if start else outlier_count) >= 2:
            return None
        thumbnails, self.recent_scenes = np.array(self._thumbnails), self._statistics[:]
        motion = _measure_rms(thumbnails[1:] - thumbnails[:-1])
        layout, is_fixed = _describe_layout(thumbnails)
        return View(
            compute_mean(statistics[start:]),
            compute_mean(positions[start:]),
            compute_noise(positions[start:], is_fixed),
            self._times_s[0],
            motion > _MOTION_DIFFERENCE_MIN * _measure_rms(thumbnails),
            layout,
            is_fixed,
        )

    def _get_timeout_s(self) -> float:
        return max(FAULT_TIMEOUT_S, _ABSENT_GAP_COUNT * self._gap_s)

    def _is_new_scene(self, thumbnail: Array, squared_difference_min: float, time_s: float) -> bool:
        if not self._times_s or time_s >= self._times_s[-1] + _STILL_INTERVAL_S:
            return True
        difference = thumbnail - self._thumbnails[-1]
        return bool(difference @ difference > squared_difference_min)

    def _drop_scenes(self, count: int) -> None:
        for column in (self._statistics, self._thumbnails, self._times_s):
            del column[: max(count, 0)]


def has_levels(frames: Array, space: SignatureSpace, expected: Array | None = None) -> bool:
    """Return whether the last of `frames` have the levels `expected`, or else the gate's."""
    if (levels := space.levels) is None:
        return False
    square, sampling = _GATE_LEVEL_TOLERANCE if expected is None else _OWN_LEVEL_TOLERANCE
    offset = np.subtract(measure_levels(frames), levels.mean if expected is None else expected)
    position = offset.dot(levels.whitening)
    return bool(position.dot(position) < square + sampling / min(len(frames), LEVEL_FRAME_COUNT))


def _measure_deviations(rows: Array) -> Array:
    """Subtract each row's mean in place, and return its standard deviation."""
    rows -= compute_mean(rows, 1)[:, None]
    deviations: Array = np.sqrt(np.vecdot(rows, rows) / rows.shape[1])
    return deviations


def _measure_rms(values: Array) -> float:
    return math.sqrt(values.ravel().dot(values.ravel()) / values.size)


def _describe_layout(thumbnails: Array) -> tuple[Array, bool]:
    """Return `View.layout` and `View.is_fixed`."""
    layouts = thumbnails / (np.sqrt(np.vecdot(thumbnails, thumbnails))[:, None] + 1e-30)
    mean = compute_mean(layouts)
    variance, layout = 1 - mean @ mean, mean / (measure_distance(mean) + 1e-30)
    if variance > _VIBRATION_VARIANCE_MAX or len(mean) < THUMBNAIL_SIZE:
        return layout, False
    if variance < _FIXED_VARIANCE_MAX:
        return layout, True
    # Varied scenes behind a constant overlay also differ little, but in many directions.
    variances = np.linalg.svdvals(layouts - mean) ** 2 / len(layouts)
    return layout, bool(variances[:_VIBRATION_RANK].sum() > _VIBRATION_SHARE_MIN * variance)


def _count_outliers(positions: Array) -> int:
    """A drift also spreads its scenes more widely, so none counts if nearly all have drifted."""
    mean = compute_mean(positions)
    projection = sorted(positions.dot(mean).tolist())[len(positions) // 8]
    if projection > _NORMAL_PROJECTION_MAX * measure_distance(mean):
        return 0
    # The median along the direction of the farthest scene, which lies in one of two clusters.
    offsets = positions - mean
    axis = offsets[np.vecdot(offsets, offsets).argmax()]
    offset = sorted(offsets.dot(axis).tolist())[len(positions) // 2]
    center = mean + axis * offset / (axis @ axis or 1)
    limit = max(SCENE_DISTANCE**2, 0.6 * float(center @ center))
    offsets = positions - center
    return sum([square > limit for square in np.vecdot(offsets, offsets).tolist()])


def _find_change(positions: Array) -> int:
    """Return the first row after an abrupt change, or 0. A mix of two conditions is neither."""
    count, sums = len(positions), positions.cumsum(axis=0)
    sizes = np.arange(1, count)
    deviations = sums[:-1] - sizes[:, None] * (sums[-1] / count)
    scores = np.vecdot(deviations, deviations) * count / (sizes * (count - sizes))
    score_min = _CHANGE_DISTANCE_MIN**2 * max(estimate_variance(positions), 0.5)
    index = int(scores.argmax())
    return index + 1 if scores[index] > score_min else 0
