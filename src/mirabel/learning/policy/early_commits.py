"""When to shorten rounds, so that the first models after a drift arrive sooner."""

import math
from collections import deque
from typing import Annotated

import msgspec

from mirabel.common.structs import Settings

# Fewer boxes cannot make a model that others may download, unless they are the whole fleet.
ONSET_BOX_COUNT = 3
_ONSET_WINDOW_PERIODS = 0.5
_ROUND_MIN_S = 1.5
# A later round lasts this multiple of the time since the onset.
_ROUND_GROWTH = 2.0


class EarlyCommitSettings(Settings, frozen=True):
    # By default they are on for a model that trains scales, whose extra rounds cost kilobytes. For
    # another, turn them on where bytes are cheap. See journal/early-commits.md.
    enabled: bool | None = None
    # From the onset to the first commit, in periods. Raise it if an upload takes seconds.
    round_fraction: Annotated[float, msgspec.Meta(ge=0.05, le=1)] = 0.05
    # The least time between two onsets, in periods. It bounds the rate of extra rounds.
    onset_interval_periods: Annotated[float, msgspec.Meta(ge=1, le=10_000)] = 2.0

    def is_enabled(self, trains_scales: bool) -> bool:
        return trains_scales if self.enabled is None else self.enabled


class EarlyCommitRule:
    """After an onset, the open round ends soon, and the next ones grow back to the period.

    An onset is a new drift alarm on several boxes. The state is soft, and there is no clock.
    """

    def __init__(self, settings: EarlyCommitSettings, period_s: float) -> None:
        self._settings = settings
        self._period_s = period_s
        self._box_ids: set[str] = set()
        self.alarmed_box_ids: set[str] = set()
        self._new_alarms: deque[tuple[float, str]] = deque(maxlen=ONSET_BOX_COUNT)
        self._onset_s = -math.inf

    def observe_alarm(self, box_id: str, has_alarm: bool, now_s: float) -> None:
        """Call this for every report."""
        self._box_ids.add(box_id)
        if not has_alarm:
            self.alarmed_box_ids.discard(box_id)
        elif box_id not in self.alarmed_box_ids:
            self.alarmed_box_ids.add(box_id)
            self._count_alarm(box_id, now_s)

    def limit_round_end(self, end_s: float, now_s: float) -> float:
        """Return when the open round, now due at `end_s`, should end.

        The result is never later than `end_s`, and a change gives boxes a whole short round of
        notice. Pass each result back in as the next `end_s`.
        """
        shortest_s = max(self._settings.round_fraction * self._period_s, _ROUND_MIN_S)
        return min(end_s, now_s + max(shortest_s, _ROUND_GROWTH * (now_s - self._onset_s)))

    def _count_alarm(self, box_id: str, now_s: float) -> None:
        self._new_alarms.append((now_s, box_id))
        start_s = now_s - _ONSET_WINDOW_PERIODS * self._period_s
        box_ids = {key for time_s, key in self._new_alarms if time_s >= start_s}
        is_allowed = now_s - self._onset_s >= self._settings.onset_interval_periods * self._period_s
        if is_allowed and len(box_ids) >= min(ONSET_BOX_COUNT, len(self._box_ids)):
            self._onset_s = now_s
