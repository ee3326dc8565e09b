"""One camera's health, and the window of its latest distinct scenes. It has no clock."""

import math
import zlib
from typing import Literal, NamedTuple

import numpy as np

from mirabel.learning.model.backbone import Array
from mirabel.learning.variants.signatures import (
    SCENE_DISTANCE,
    WINDOW_SCENE_COUNT,
    SignatureSpace,
    compute_noise,
    describe_frames,
    estimate_variance,
)

Fault = Literal["absent", "corrupt", "blank", "frozen"]

FAULT_TIMEOUT_S = 15.0
TICK_FRAME_COUNT_MAX = 24  # of one camera, which bounds the agent's work

_ABSENT_GAP_COUNT = 6  # a camera that sends rarely is absent after this many of its usual gaps
_FAILURE_GAP_MAX_S = 4.0  # valid frames for this long end a series of invalid ones
_CONTRAST_MIN = 1.5 / 255  # of a thumbnail of integers; sensor noise alone has less
# Thumbnails differ by these fractions of their contrast in two scenes, and if anything moves.
_SCENE_DIFFERENCE_MIN, _MOTION_DIFFERENCE_MIN = 0.25, 0.05
_STILL_INTERVAL_S = 1.0  # a view that does not change still adds one scene in this time
_SCENE_COUNT_MIN = 6
# Frames are steady if their mean and deviation move by under this fraction of the deviation.
_STEADY_CHANGE_MAX, _STEADY_INTERVAL_S = 0.15, 9.0
_CHANGE_DISTANCE_MIN = 14.0  # between two parts of the window, in standard errors
# A camera alternates between conditions once this many more windows had two of them than one.
_MIXED_WINDOW_COUNT_MIN, _MIXED_WINDOW_COUNT_MAX = 1.5, 4.0


class View(NamedTuple):
    """The scenes since the last abrupt change."""

    statistics: Array  # their mean
    position: Array  # the same in the `SignatureSpace`
    noise: float  # as in `compute_noise`
    start_s: float
    has_motion: bool


class CameraMonitor:
    def __init__(self, name: str = "") -> None:
        self.name = name
        self.task_mask = 0  # as in `CameraActivity`
        self._statistics: list[Array] = []
        self._thumbnails: list[Array] = []
        self._times_s: list[float] = []
        self._new_scene_count, self._mixed_window_count = 0, 0.0
        self._requested_at_s, self._gap_s = -math.inf, 0.0
        self._sampled_at_s = self._failed_at_s = -math.inf
        self._checksum: int | None = None
        self._levels = (0.0, 0.0)  # of the frames that were added last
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

    def is_steady(self, times_s: Array, frames: Array) -> bool:
        """Return whether `frames` look like the last that were added, which was a short time ago.

        This takes a tenth of the time of adding them.
        """
        is_due = times_s[-1] >= self._sampled_at_s + _STEADY_INTERVAL_S or len(frames) < 2
        is_full = len(self._times_s) == WINDOW_SCENE_COUNT and self._blank_since_s == math.inf
        if is_due or not is_full or self._mixed_window_count or self._failing_since_s < math.inf:
            return False
        (mean, deviation), (old_mean, old_deviation) = _measure_levels(frames), self._levels
        change = max(abs(mean - old_mean), abs(deviation - old_deviation))
        return change < _STEADY_CHANGE_MAX * old_deviation and bool((frames[0] != frames[-1]).any())

    def add_frames(self, times_s: Array, frames: Array) -> Array:
        """Return the statistics of those that are new scenes."""
        statistics, thumbnails = describe_frames(frames)
        contrast_min = 0.0 if frames.dtype.kind == "f" else _CONTRAST_MIN
        with np.errstate(all="ignore"):
            contrasts = thumbnails.std(axis=1)
        is_usable = (contrasts > contrast_min) & np.isfinite(statistics).all(axis=1)
        is_usable |= thumbnails.shape[1] == 1
        thumbnails -= thumbnails.mean(axis=1, keepdims=True)
        limits = thumbnails.shape[1] * np.square(_SCENE_DIFFERENCE_MIN * contrasts)
        rows = []
        for row, time_s in enumerate(times_s.tolist()):
            self._blank_since_s = math.inf if is_usable[row] else min(self._blank_since_s, time_s)
            if is_usable[row] and self._is_new_scene(thumbnails[row], limits[row], time_s):
                self._statistics.append(statistics[row])
                self._thumbnails.append(thumbnails[row])
                self._times_s.append(time_s)
                rows.append(row)
        self._drop_scenes(len(self._times_s) - WINDOW_SCENE_COUNT)
        self._new_scene_count += len(rows)
        self._levels = _measure_levels(frames)
        self._sampled_at_s = float(times_s[-1])
        previous, self._checksum = self._checksum, zlib.crc32(frames[-1].tobytes())
        if previous != self._checksum or (statistics != statistics[-1]).any():
            self._frozen_since_s = self._sampled_at_s
        return statistics[rows]

    def find_fault(self, now_s: float) -> Fault | None:
        if now_s - max(self._requested_at_s, self._sampled_at_s) > self._get_timeout_s():
            return "absent"
        # Each start may be up to one tick late.
        duration_min_s = 0.8 * FAULT_TIMEOUT_S
        if self._failed_at_s - self._failing_since_s >= duration_min_s:
            return "corrupt"
        if self._sampled_at_s - self._blank_since_s >= duration_min_s:
            return "blank"
        return "frozen" if self._sampled_at_s - self._frozen_since_s >= duration_min_s else None

    def compute_view(self, space: SignatureSpace) -> View | None:
        """Return `None` if too few scenes have followed the last change, or if they are mixed."""
        if len(self._times_s) < _SCENE_COUNT_MIN:
            return None
        statistics = np.array(self._statistics)
        positions = space.locate_statistics(statistics)
        step = min(self._new_scene_count / WINDOW_SCENE_COUNT, 1)
        count = self._mixed_window_count + (step if _has_outlier(positions) else -step)
        self._new_scene_count, self._mixed_window_count = (
            0,
            min(max(count, 0), _MIXED_WINDOW_COUNT_MAX),
        )
        if self.is_mixed:
            return None
        start = _find_change(positions)
        self._drop_scenes(start)
        if len(self._times_s) < _SCENE_COUNT_MIN or _has_outlier(positions[start:], 2):
            return None
        thumbnails = np.array(self._thumbnails)
        motion = math.sqrt(np.square(thumbnails[1:] - thumbnails[:-1]).mean())
        return View(
            statistics[start:].mean(axis=0),
            positions[start:].mean(axis=0),
            compute_noise(positions[start:]),
            self._times_s[0],
            motion > _MOTION_DIFFERENCE_MIN * thumbnails.std(),
        )

    def is_mostly_normal(self, space: SignatureSpace, position: Array) -> bool:
        """Return whether most scenes are nearer to the gate's frames than to `position`."""
        if not self._statistics:
            return False
        projections = space.locate_statistics(np.array(self._statistics)) @ position
        return bool(2 * np.median(projections) < position @ position)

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


def _measure_levels(frames: Array) -> tuple[float, float]:
    values = frames.ravel()[:: frames.size // 2048 | 1].astype(np.float64)
    with np.errstate(all="ignore"):
        mean = float(values.sum()) / len(values)
        return mean, math.sqrt(abs(float(values @ values) / len(values) - mean * mean))


def _has_outlier(positions: Array, count_min: int = 1) -> bool:
    """A strong drift also spreads its scenes more widely."""
    # The median along the direction of the farthest scene, which lies in one of two clusters.
    mean = positions.mean(axis=0)
    axis = positions[np.square(positions - mean).sum(axis=1).argmax()] - mean
    offset = np.sort((positions - mean) @ axis)[len(positions) // 2]
    center = mean + axis * offset / (axis @ axis or 1)
    limit = max(SCENE_DISTANCE**2, 0.6 * center @ center)
    return bool((np.square(positions - center).sum(axis=1) > limit).sum() >= count_min)


def _find_change(positions: Array) -> int:
    """Return the first row after an abrupt change, or 0. A mix of two conditions is neither."""
    count, sums = len(positions), positions.cumsum(axis=0)
    sizes = np.arange(1, count)
    deviations = sums[:-1] - sizes[:, None] * (sums[-1] / count)
    scores = np.square(deviations).sum(axis=1) * count / (sizes * (count - sizes))
    score_min = _CHANGE_DISTANCE_MIN**2 * max(estimate_variance(positions), 0.5)
    return int(scores.argmax()) + 1 if scores.max() > score_min else 0
