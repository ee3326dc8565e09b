"""Decide when each frame was captured, and which frames a rate limit keeps. No clock is read."""

import math
from collections import deque
from statistics import fmean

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


class TimestampClock:
    """Gives the capture times of a stream that has timestamps.

    A camera's clock has its own origin, so the frame with the least delay counts as having none.
    """

    def __init__(self) -> None:
        self._origin_s = math.inf
        self._position_s = 0.0

    def add_frame(self, position_s: float, arrived_at_s: float) -> float:
        drift_s = _CLOCK_DRIFT_MAX * (position_s - self._position_s)
        self._origin_s = min(self._origin_s + drift_s, arrived_at_s - position_s)
        self._position_s = position_s
        return self._origin_s + position_s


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


class AgeLimit:
    """Gives the age at which a stream's frame is stale, allowing for delays that are no backlog.

    A frame is readable only once its fragment is complete, or once the next frames have begun.
    """

    def __init__(self, has_fragments: bool) -> None:
        self._has_fragments = has_fragments
        self._arrived_at_s = self._fragment_at_s = self._position_s = math.inf
        self._gaps_s: deque[float] = deque(maxlen=_FRAGMENT_SAMPLE_COUNT)  # between fragments
        self._step_s, self._interval_min_s = 0.0, math.inf
        self._held_s = 0.0

    def add_packet(self, arrived_at_s: float) -> None:
        gap_s, self._arrived_at_s = arrived_at_s - self._arrived_at_s, arrived_at_s
        if self._has_fragments and gap_s > _FRAGMENT_GAP_MIN_S:
            self._gaps_s.append(gap_s)
            self._fragment_at_s = arrived_at_s
        elif self._gaps_s and arrived_at_s - self._fragment_at_s > min(self._gaps_s):
            self._gaps_s.clear()  # packets arrive steadily, so the gaps were stalls

    def add_frame(self, position_s: float) -> None:
        step_s, self._position_s = position_s - self._position_s, position_s
        # A single short or long step may be jitter or a loss.
        short_s, long_s = sorted((step_s, self._step_s))
        self._step_s = step_s
        if short_s > 0.0:
            self._interval_min_s = min(self._interval_min_s, long_s)
            self._held_s = _HELD_FRAME_COUNT * (short_s - self._interval_min_s)

    def get_age_max_s(self) -> float:
        # The longest gap may be a stall.
        fragment_s = sorted(self._gaps_s)[-2] if len(self._gaps_s) > 1 else 0.0
        return max(STALE_AGE_S + fragment_s, self._held_s)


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
