"""The intervals in which this replica was paused or took no uploads. They suspend timers."""

import math
from collections import deque

from mirabel.coordinator.replication.health import PAUSE_DURATION_MAX_S
from mirabel.coordinator.rounds.closing_rule import get_retry_duration_s

# After a longer outage, boxes have backed off, and get the whole time to retry again.
SHORT_OUTAGE_DURATION_MAX_S = 5.0
# The timeouts that a pause causes have fired, and the peers have answered again, within this time.
RESUME_DURATION_S = 2.0
_OUTAGE_COUNT_MAX = 256


class OutageLog:
    """Times are on the event loop's clock. The first outage has no start."""

    def __init__(self) -> None:
        self._outages: deque[tuple[float, float]] = deque(maxlen=_OUTAGE_COUNT_MAX)
        self._observed_at = self._paused_at = self._returned_at = -math.inf
        self._was_available = False
        self.duration_s = math.inf  # of the longest outage that boxes may be retrying after

    def observe_state(self, is_available: bool, now_s: float) -> None:
        """Call this several times a second, since a longer gap counts as a pause."""
        was_paused = now_s - self._observed_at > PAUSE_DURATION_MAX_S
        if was_paused:
            self._paused_at = now_s
        if was_paused or not (is_available and self._was_available):
            self._add_outage(self._observed_at, now_s)
        self._observed_at, self._was_available = now_s, is_available

    def has_just_resumed(self, now_s: float) -> bool:
        """Return whether a timeout may be the result of this replica's own pause."""
        was_paused = now_s - self._observed_at > PAUSE_DURATION_MAX_S
        return was_paused or now_s - self._paused_at < RESUME_DURATION_S

    def get_available_s(self, start_s: float, now_s: float) -> float:
        """Return the time since `start_s` without the outages."""
        available_s, end_s = 0.0, now_s
        for outage_start_s, outage_end_s in reversed(self._outages):
            if outage_end_s <= start_s:
                break
            available_s += end_s - outage_end_s
            end_s = outage_start_s
        return available_s + (end_s - start_s if end_s > start_s else 0.0)

    def get_return_age_s(self, now_s: float) -> float:
        """Return the time that boxes have had to retry. A short outage only suspends it."""
        return self.get_available_s(self._returned_at, now_s)

    def _add_outage(self, start_s: float, end_s: float) -> None:
        is_retry_over = self.get_return_age_s(start_s) >= get_retry_duration_s(self.duration_s)
        if self._outages and self._outages[-1][1] == start_s:
            start_s, _ = self._outages.pop()
        self._outages.append((start_s, end_s))
        if is_retry_over or end_s - start_s > SHORT_OUTAGE_DURATION_MAX_S:
            self._returned_at, self.duration_s = end_s, end_s - start_s
        else:
            self.duration_s = max(self.duration_s, end_s - start_s)
