"""When to shorten rounds, so that the first models after a drift arrive sooner."""

import math
from collections import OrderedDict
from collections.abc import Iterable, Set
from typing import Annotated

import msgspec

from mirabel.common.structs import Settings

# Fewer boxes cannot make a model that others may download, unless they are the whole fleet.
ONSET_BOX_COUNT = 3
# In a large fleet, false alarms alone reach that count, so an onset needs this share of it.
_ONSET_BOX_FRACTION = 0.02
# But this many alarms are an onset in any fleet, such as the buses that leave one stadium.
_ONSET_BOX_COUNT_MAX = 300
_ONSET_WINDOW_PERIODS = 0.5
# After every box was silent, those that run have reported again within this time.
_RETURN_PERIODS = 0.25
_ROUND_MIN_S = 1.5
# A whole model takes longer to train and to upload, so its first round is longer.
_WHOLE_MODEL_ROUND_FACTOR = 4 / 3
_WHOLE_MODEL_PERIOD_MIN_S = 60.0
# A later round of scales lasts this multiple of the time since the onset.
_SCALES_ROUND_GROWTH = 2.0
# A whole model keeps improving for minutes. Its rounds exceed the first by this part of that time.
_WHOLE_MODEL_ROUND_GROWTH = 0.6


class EarlyCommitSettings(Settings, frozen=True):
    enabled: bool | None = None  # by default, as `EarlyCommitRule.follow_model` decides
    # From the onset to the first commit, in periods, and a third more for a whole model. Raise it
    # if an upload takes seconds.
    round_fraction: Annotated[float, msgspec.Meta(ge=0.05, le=1)] = 0.05
    # The least time between two onsets, in periods. It bounds the rate of extra rounds.
    onset_interval_periods: Annotated[float, msgspec.Meta(ge=1, le=10_000)] = 2.0


class EarlyCommitRule:
    """After an onset, the open round ends soon, and the next ones grow back to the period.

    An onset is a new drift alarm on several boxes. The state is soft, and there is no clock.
    """

    def __init__(self, settings: EarlyCommitSettings, period_s: float) -> None:
        self._settings = settings
        self._period_s = period_s
        self._trains_scales = True
        self._known_box_ids: set[str] = set()
        self._box_ids: set[str] = set()  # those that are not excluded
        self._expected_box_ids: set[str] = set()  # with no report yet, until `_return_end_s`
        self._return_end_s: float | None = None  # set while the boxes are expected to return
        self.alarmed_box_ids: set[str] = set()
        self._alarm_times_s: OrderedDict[str, float] = OrderedDict()  # by box, oldest first
        self._onset_s = -math.inf

    def follow_model(self, trains_scales: bool) -> bool:
        """Fit the rounds to the kind of model. Return whether it has early commits."""
        self._trains_scales = trains_scales
        if self._settings.enabled is not None:
            return self._settings.enabled
        return trains_scales or self._period_s >= _WHOLE_MODEL_PERIOD_MIN_S

    def add_known_boxes(self, box_ids: Iterable[str]) -> None:
        """Expect `box_ids` to return after a start, although none may have reported since."""
        new_ids = set(box_ids) - self._known_box_ids
        self._known_box_ids |= new_ids
        if self._return_end_s is not None or not self._box_ids:
            self._expected_box_ids |= new_ids

    def observe_alarm(self, box_id: str, has_alarm: bool, now_s: float) -> None:
        """Call this for every report."""
        self._known_box_ids.add(box_id)
        self._box_ids.add(box_id)
        self._expected_box_ids.discard(box_id)
        if not has_alarm:
            self.alarmed_box_ids.discard(box_id)
        elif box_id not in self.alarmed_box_ids:
            self.alarmed_box_ids.add(box_id)
            self._alarm_times_s[box_id] = now_s
            self._alarm_times_s.move_to_end(box_id)
            self._detect_onset(now_s)

    def exclude_boxes(self, box_ids: Set[str], now_s: float) -> None:
        """Count none of `box_ids` as a part of the fleet until its next report."""
        excluded_ids = self._box_ids & box_ids
        self._box_ids -= excluded_ids
        self._expected_box_ids.difference_update(box_ids)
        for box_id in excluded_ids:
            self._alarm_times_s.pop(box_id, None)
        if not self._box_ids:
            self._return_end_s = now_s + _RETURN_PERIODS * self._period_s
        elif self._return_end_s is not None and now_s >= self._return_end_s:
            self._return_end_s = None
            self._expected_box_ids.clear()
            self._detect_onset(now_s)
        elif excluded_ids:
            self._detect_onset(now_s)

    def limit_round_end(self, end_s: float, now_s: float) -> float:
        """Return when the open round, now due at `end_s`, should end.

        The result is never later than `end_s`, and a change gives boxes a whole short round of
        notice. Pass each result back in as the next `end_s`.
        """
        first_s, elapsed_s = self._settings.round_fraction * self._period_s, now_s - self._onset_s
        if self._trains_scales:
            duration_s = max(first_s, _ROUND_MIN_S, _SCALES_ROUND_GROWTH * elapsed_s)
        else:
            first_s = max(_WHOLE_MODEL_ROUND_FACTOR * first_s, _ROUND_MIN_S)
            duration_s = first_s + _WHOLE_MODEL_ROUND_GROWTH * elapsed_s
        return min(end_s, now_s + duration_s)

    def _detect_onset(self, now_s: float) -> None:
        times_s, known_count = self._alarm_times_s, len(self._known_box_ids)
        window_start_s = now_s - _ONSET_WINDOW_PERIODS * self._period_s
        while times_s and next(iter(times_s.values())) < window_start_s:
            times_s.popitem(last=False)
        count_min = _compute_alarm_count_min(len(self._box_ids) + len(self._expected_box_ids))
        if self._return_end_s is not None and 2 * len(self._box_ids) <= known_count:
            count_min = _compute_alarm_count_min(known_count)
        is_allowed = now_s - self._onset_s >= self._settings.onset_interval_periods * self._period_s
        if is_allowed and times_s and len(times_s) >= count_min:
            self._onset_s = now_s


def _compute_alarm_count_min(box_count: int) -> float:
    share_count = min(_ONSET_BOX_FRACTION * box_count, _ONSET_BOX_COUNT_MAX)
    return max(min(ONSET_BOX_COUNT, box_count), share_count)
