"""Decide when each frame was captured, and which frames a rate limit keeps. No clock is read."""

import math

STALE_AGE_S = 0.5
_GAP_MAX_S = 60.0  # a larger step of the timestamps, or a negative one, is a discontinuity
_ROUNDING_S = 0.001  # of a container's timestamps


class CaptureClock:
    """Maps a source's timestamps to monotonic time.

    A camera's clock has its own origin and rate, and MJPEG has none. So a frame is as old as it is
    late against the last frame that was known to be fresh.
    """

    def __init__(self, is_recording: bool, opened_at_s: float) -> None:
        """A stream's first frame can be as old as `opened_at_s`, since the opening reads ahead."""
        self.position_s = 0.0  # of the last frame, from the first
        self._is_recording = is_recording
        self._origin_s = opened_at_s
        self._has_frame = False
        self._timestamp_s: float | None = None
        self._has_waited_in_backlog = False
        # The lag that each frame adds, if the timestamps run too slowly.
        self._usual_lag_s = 0.0 if is_recording else math.inf

    def add_frame(
        self, timestamp_s: float | None, interval_s: float, has_waited: bool, now_s: float
    ) -> float:
        """Return the capture time, which for a recording may be in the future.

        `interval_s` is the nominal time between frames, for those without a usable timestamp.
        """
        step_s = (timestamp_s or 0.0) - (self._timestamp_s or 0.0)
        if self._has_frame:
            self.position_s += step_s if 0.0 < step_s <= _GAP_MAX_S else interval_s
        elif self._is_recording:
            self._origin_s = now_s
        self._timestamp_s, self._has_frame = timestamp_s, True
        lag_s = now_s - self._origin_s - self.position_s
        is_usual = lag_s <= STALE_AGE_S + 2 * self._usual_lag_s
        is_fresh = lag_s < 0.0 or (has_waited and (is_usual or self._has_waited_in_backlog))
        if is_fresh and not (self._is_recording and lag_s <= STALE_AGE_S):
            self._usual_lag_s = max(lag_s, 0.0) if self.position_s else math.inf
            self.restart(now_s)
        # One long wait may be a stall, which a backlog follows. A second shows that there is none.
        self._has_waited_in_backlog = has_waited and not is_usual
        return self._origin_s + self.position_s

    def restart(self, now_s: float) -> None:
        """Take the last frame as captured at `now_s`."""
        self._origin_s = now_s - self.position_s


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
