"""Decide when each frame was captured, and which frames a rate limit keeps. No clock is read."""

import math
from collections import deque
from statistics import fmean

import numpy as np
from numpy.typing import NDArray

Vector = NDArray[np.float64]

STALE_AGE_S = 0.5
GAP_MAX_S = 60.0  # a larger step of the timestamps is a discontinuity
_BACKWARD_STEP_MAX_S = 1.0  # a smaller step back may be jitter, which says nothing about the delay
_ROUNDING_S = 0.001  # of a container's timestamps
_INTERVAL_SAMPLE_COUNT = 50
_CLOCK_DRIFT_MAX = 0.002  # the fraction by which a camera's clock may run slow
_CATCH_UP_WINDOW_S = 1.0
_CATCH_UP_RATE_MIN = 0.05  # seconds of backlog a second
_HELD_FRAME_COUNT = 3  # FFmpeg's demuxer and parser hold a frame each; the third is a margin
_FRAGMENT_GAP_MIN_S = STALE_AGE_S / 2
_FRAGMENT_SAMPLE_COUNT = 4
# A longer header begins a fragment. WebM's shortest cluster header is as long as a block group's,
# so the second limit applies only to a stream that has exceeded it.
_SIMPLE_BLOCK_HEADER_BYTES_MAX, _BLOCK_GROUP_HEADER_BYTES_MAX = 12, 20
_DELAY_COUNT_MAX = 16  # of the frames that a codec reorders
_STEADY_DURATION_S, _STEADY_JITTER_S = 0.8, 0.1
_RATE_WINDOWS_S = (2.5, 10.0)
_RATE_SAMPLE_COUNT_MIN, _RATE_SAMPLE_COUNT_MAX = 10, 1000
_RATE_JITTER_MIN_S = 0.002
_RATE_RESIDUAL_RATIO_MIN = 4.0


class Timeline:
    """Maps timestamps, which may be missing or restart, to seconds from the first frame."""

    def __init__(self, has_timestamps: bool, keeps_gaps: bool) -> None:
        """With `keeps_gaps`, a step of over `GAP_MAX_S` counts in `position_s`."""
        self.position_s = 0.0  # of the last frame
        self._has_timestamps = has_timestamps
        self._keeps_gaps = keeps_gaps
        self._has_frame = False
        # The last timestamp, its position, and the count of frames that have followed it.
        self._timestamp_s: float | None = None
        self._timestamp_position_s = 0.0
        self._untimed_count = 0
        self._steps_s: deque[float] = deque(maxlen=_INTERVAL_SAMPLE_COUNT)  # between neighbours
        self._interval_s = math.inf

    def add_frame(self, timestamp_s: float | None, nominal_interval_s: float) -> bool:
        """Advance `position_s`, and return whether the timestamps have restarted."""
        self._interval_s = fmean(self._steps_s) if self._steps_s else nominal_interval_s
        self.position_s += self._interval_s if self._has_frame else 0.0
        self._has_frame = True
        if timestamp_s is None or timestamp_s == self._timestamp_s:
            self._untimed_count += 1
            return False
        step_s = 0.0 if self._timestamp_s is None else timestamp_s - self._timestamp_s
        if 0.0 < step_s <= (math.inf if self._keeps_gaps else GAP_MAX_S):
            self.position_s = self._timestamp_position_s + step_s
            if not self._untimed_count and step_s <= GAP_MAX_S:
                self._steps_s.append(step_s)
        self._timestamp_s, self._timestamp_position_s = timestamp_s, self.position_s
        self._untimed_count = 0
        return not -_BACKWARD_STEP_MAX_S <= step_s <= GAP_MAX_S

    def count_missing_frames(self, timestamp_s: float | None, default_count: int) -> int:
        """Return how many frames fit, at the recent rate, between the last and `timestamp_s`."""
        if not self._has_timestamps or timestamp_s is None or self._timestamp_s is None:
            return default_count
        if not 0.0 < (step_s := timestamp_s - self._timestamp_s) <= GAP_MAX_S:
            return default_count
        return max(0, round(step_s / self._interval_s) - 1 - self._untimed_count)


class DriftEstimator:
    """Measures by how much a camera's timestamps run slow, where that differs from a slow link.

    On a saturated link, the arrival times follow the bytes, so a large frame delays the next ones.
    On an idle link they follow the timestamps. Frames of one size do not tell the two apart.
    """

    def __init__(self) -> None:
        self.drift = _CLOCK_DRIFT_MAX  # seconds of lag that a second of timestamps may add
        self._samples: deque[tuple[float, float, int]] = deque(maxlen=_RATE_SAMPLE_COUNT_MAX)
        self._fitted_at_s = -math.inf
        self._drift_max = math.inf  # lag that begins to grow faster later is the link's
        self._is_slow = False

    def add_packet(self, arrived_at_s: float, timestamp_s: float, byte_offset: int) -> None:
        self._samples.append((arrived_at_s, timestamp_s, byte_offset))
        if arrived_at_s - self._fitted_at_s < STALE_AGE_S:
            return
        self._fitted_at_s, samples = arrived_at_s, np.array(self._samples)
        for window_s in _RATE_WINDOWS_S:
            window = samples[samples[:, 0] > arrived_at_s - window_s]
            if len(window) >= _RATE_SAMPLE_COUNT_MIN:
                self._fit_window(*(window - window.mean(axis=0)).T)
        if self._is_slow:
            self.drift = max(self._drift_max, _CLOCK_DRIFT_MAX)

    def _fit_window(self, arrivals_s: Vector, timestamps_s: Vector, offsets: Vector) -> None:
        """Each column has a mean of 0."""
        if np.ptp(arrivals_s) < _RATE_WINDOWS_S[0] - STALE_AGE_S or not timestamps_s.any():
            return
        slope, residuals_s = _fit_line(timestamps_s, arrivals_s)
        if np.ptp(residuals_s) > STALE_AGE_S / 2:
            return
        error = 2 * np.ptp(residuals_s) / np.ptp(timestamps_s)
        self._drift_max = min(self._drift_max, float(slope - 1 + error + _CLOCK_DRIFT_MAX))
        if slope - 1 - error > _CLOCK_DRIFT_MAX and offsets.any():
            jitter_s = max(residuals_s.std(), _RATE_JITTER_MIN_S)
            _, byte_residuals_s = _fit_line(offsets, arrivals_s)
            self._is_slow |= bool(byte_residuals_s.std() > _RATE_RESIDUAL_RATIO_MIN * jitter_s)


def _fit_line(inputs: Vector, outputs: Vector) -> tuple[float, Vector]:
    """Return the slope and the residuals of a line through the origin."""
    slope = float(inputs @ outputs / (inputs @ inputs))
    return slope, outputs - slope * inputs


class TimestampClock:
    """Gives the capture times of a stream that has timestamps.

    A camera's clock has its own origin, so the frame with the least delay counts as having none.
    """

    def __init__(self) -> None:
        self._arrived_at_s, self._position_s = math.inf, 0.0  # of the last frame with no delay

    def add_frame(
        self, position_s: float, arrived_at_s: float, drift: float = _CLOCK_DRIFT_MAX
    ) -> float:
        captured_at_s = self._arrived_at_s + (1 + drift) * (position_s - self._position_s)
        if arrived_at_s <= captured_at_s:
            self._arrived_at_s, self._position_s = arrived_at_s, position_s
        return min(captured_at_s, arrived_at_s)


class ArrivalClock:
    """Gives the capture times of a stream that has no timestamps, such as MJPEG over HTTP.

    A frame is captured when it arrives. After a stall, frames are a backlog at the earlier frame
    rate, for as long as they arrive faster than that rate.
    """

    def __init__(self) -> None:
        self._arrivals_s: deque[float] = deque(maxlen=_INTERVAL_SAMPLE_COUNT)  # with no backlog
        self._interval_s = math.inf
        self._arrived_at_s = self._captured_at_s = math.inf
        self._checkpoint: tuple[float, float] | None = None  # an arrival in a backlog, and its lag

    def add_frame(self, arrived_at_s: float) -> float:
        lag_s = arrived_at_s - self._captured_at_s - self._interval_s
        if arrived_at_s - self._arrived_at_s > STALE_AGE_S + 2 * self._interval_s:
            self._checkpoint = arrived_at_s, lag_s
            self._arrivals_s.clear()
        elif lag_s <= 0.0:
            self._checkpoint = None
        elif self._checkpoint:
            elapsed_s, gain_s = arrived_at_s - self._checkpoint[0], self._checkpoint[1] - lag_s
            if elapsed_s >= _CATCH_UP_WINDOW_S:
                is_catching_up = gain_s >= _CATCH_UP_RATE_MIN * elapsed_s
                self._checkpoint = (arrived_at_s, lag_s) if is_catching_up else None
        self._arrived_at_s = arrived_at_s
        self._captured_at_s = arrived_at_s - lag_s if self._checkpoint else arrived_at_s
        if not self._checkpoint:
            self._arrivals_s.append(arrived_at_s)
            if (span_s := arrived_at_s - self._arrivals_s[0]) >= STALE_AGE_S or (
                len(self._arrivals_s) == _INTERVAL_SAMPLE_COUNT
            ):
                self._interval_s = span_s / (len(self._arrivals_s) - 1)
        return self._captured_at_s


class FragmentMeter:
    """Measures for how long a live MP4 or Matroska fragment delays its first frame.

    A stall is a gap between packets too, so no gap counts for more than the recent fragments' span.
    """

    def __init__(self) -> None:
        self._arrived_at_s = self._gap_end_s = math.inf
        self._gaps_s: deque[float] = deque(maxlen=_FRAGMENT_SAMPLE_COUNT)
        self._spans_s = deque([0.0], maxlen=_FRAGMENT_SAMPLE_COUNT + 1)  # the last is incomplete
        self._start_s: float | None = None  # the first timestamp of that fragment
        self._block_header_bytes_max = _SIMPLE_BLOCK_HEADER_BYTES_MAX
        self._lag_min_s = math.inf  # of an arrival after its timestamp
        self._run_timestamp_s = self._run_lag_s = math.inf  # the start of packets with one lag
        self._steady_lag_s = math.inf  # of a long run within one fragment

    def add_packet(self, arrived_at_s: float, timestamp_s: float | None, header_bytes: int) -> None:
        """`header_bytes` is that of `ReceivedPacket`."""
        gap_s, self._arrived_at_s = arrived_at_s - self._arrived_at_s, arrived_at_s
        if gap_s > _FRAGMENT_GAP_MIN_S:
            self._gaps_s.append(gap_s)
            self._gap_end_s = arrived_at_s
        elif self._gaps_s and arrived_at_s - self._gap_end_s > min(self._gaps_s):
            self._gaps_s.clear()  # packets arrive steadily, so the gaps were stalls
        if timestamp_s is None:
            return
        if self._start_s is None:
            self._start_s = timestamp_s
            return
        self._spans_s[-1] = abs(timestamp_s - self._start_s)
        if header_bytes > self._block_header_bytes_max:
            self._spans_s.append(0.0)
            self._start_s, self._run_lag_s = timestamp_s, math.inf
        if header_bytes > _BLOCK_GROUP_HEADER_BYTES_MAX:
            self._block_header_bytes_max = _BLOCK_GROUP_HEADER_BYTES_MAX
        self._add_lag(timestamp_s, arrived_at_s - timestamp_s)

    def get_duration_s(self) -> float:
        if self._steady_lag_s <= self._lag_min_s + 2 * _STEADY_JITTER_S:
            return 0.0  # the muxer sends each frame before its fragment is complete
        # The longest gap may be a stall.
        gap_s = sorted(self._gaps_s)[-2] if len(self._gaps_s) > 1 else 0.0
        return min(gap_s, max(self._spans_s))

    def _add_lag(self, timestamp_s: float, lag_s: float) -> None:
        """A buffered fragment's packets arrive together, so each has less lag than the last."""
        self._lag_min_s = min(self._lag_min_s, lag_s)
        if abs(lag_s - self._run_lag_s) > _STEADY_JITTER_S:
            self._run_timestamp_s, self._run_lag_s = timestamp_s, lag_s
        elif timestamp_s - self._run_timestamp_s >= _STEADY_DURATION_S:
            self._steady_lag_s = min(self._steady_lag_s, lag_s)


class AgeLimit:
    """Gives the age at which a stream's frame is stale, allowing for delays that are no backlog.

    A frame is readable only once its fragment is complete, or once the next frames have begun.
    """

    def __init__(self, has_fragments: bool) -> None:
        self.held_count = _HELD_FRAME_COUNT  # the most frames that follow one before it is decoded
        self._fragments = FragmentMeter() if has_fragments else None
        self._position_s = math.inf
        self._step_s, self._interval_s, self._interval_min_s = 0.0, 0.0, math.inf

    def add_packet(self, arrived_at_s: float, timestamp_s: float | None, header_bytes: int) -> None:
        if self._fragments:
            self._fragments.add_packet(arrived_at_s, timestamp_s, header_bytes)

    def add_frame(self, position_s: float, delay_count: int = 0) -> None:
        """`delay_count` is that of `DecodedFrame`."""
        held_count = _HELD_FRAME_COUNT + min(delay_count, _DELAY_COUNT_MAX)
        self.held_count = max(self.held_count, held_count)
        step_s, self._position_s = position_s - self._position_s, position_s
        # A single short or long step may be jitter or a loss.
        short_s, long_s = sorted((step_s, self._step_s))
        self._step_s = step_s
        if short_s > 0.0:
            self._interval_s, self._interval_min_s = short_s, min(self._interval_min_s, long_s)

    def get_age_max_s(self) -> float:
        fragment_s = self._fragments.get_duration_s() if self._fragments else 0.0
        held_s = self.held_count * (self._interval_s - self._interval_min_s)
        return max(STALE_AGE_S + fragment_s, held_s)


class PlaybackClock:
    """Gives the times at which frames are due, to play a video at its own speed."""

    def __init__(self) -> None:
        self._origin_s = -math.inf

    def add_frame(self, position_s: float, arrived_at_s: float, now_s: float) -> float:
        """The playback pauses for a frame that the source delivers late."""
        if arrived_at_s - self._origin_s - position_s > STALE_AGE_S:
            self._origin_s = now_s - position_s
        return self._origin_s + position_s


class RateLimiter:
    def __init__(self, frames_per_s: float) -> None:
        self._interval_s = 1 / frames_per_s
        self._next_s: float | None = None

    def accept_frame(self, captured_at_s: float) -> bool:
        next_s = captured_at_s if self._next_s is None else self._next_s
        if captured_at_s < next_s - _ROUNDING_S:
            return False
        # Up to half an interval of credit absorbs jitter, and allows no burst after a gap.
        self._next_s = max(next_s, captured_at_s - self._interval_s / 2) + self._interval_s
        return True
