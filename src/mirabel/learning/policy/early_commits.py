"""When to shorten rounds, so that the first models after a surge or a drift arrive sooner."""

import math
from typing import Annotated

import msgspec

from mirabel.common.structs import PositiveFloat, Settings


class EarlyCommitSettings(Settings, frozen=True):
    # Shorter rounds after an onset lower a surge scenario's bad-answer rate by 1.5 to 2 points. It
    # is off because every extra round costs each box another upload and download. Turn it on where
    # bytes are cheap. See journal/early-commits.md.
    enabled: bool = False
    # An onset is a rise of the fleet's wrong answers per second to this multiple of their average.
    onset_ratio: Annotated[float, msgspec.Meta(gt=1, le=1000)] = 2.0
    # Both are in round periods: the length of a short round, and for how long they start.
    round_fraction: Annotated[float, msgspec.Meta(ge=0.1, le=1)] = 0.25
    duration_periods: PositiveFloat = 0.9


class EarlyCommitRule:
    """Soft state with no clock: a new leader starts afresh and at worst misses one onset."""

    def __init__(self, settings: EarlyCommitSettings, period_s: float) -> None:
        self._settings = settings
        self._period_s = period_s
        self._now_s: float | None = None
        self._observed_s = 0.0
        self._average_per_s = 0.0
        self._is_elevated = False
        self._active_until_s = -math.inf

    def observe_errors(self, wrong_per_s: float, now_s: float) -> None:
        """Call this about once a second with the fleet's demand times its error rate."""
        elapsed_s = 0.0 if self._now_s is None else now_s - self._now_s
        self._now_s = now_s
        if elapsed_s <= 0 or wrong_per_s <= 0:
            return
        # The estimate rises from zero while the first reports arrive, which is not an onset.
        is_elevated = (
            self._observed_s >= self._period_s / 2
            and wrong_per_s > self._settings.onset_ratio * self._average_per_s
        )
        if is_elevated and not self._is_elevated and now_s >= self._active_until_s:
            self._active_until_s = now_s + self._settings.duration_periods * self._period_s
        self._is_elevated = is_elevated
        self._observed_s += elapsed_s
        window_s = min(self._observed_s / 2, self._period_s)
        self._average_per_s += min(elapsed_s / window_s, 1) * (wrong_per_s - self._average_per_s)

    def limit_round_end(self, end_s: float, now_s: float) -> float:
        """Return when the open round, now due at `end_s`, should end.

        The result is never later than `end_s`, and a change gives boxes a whole short round of
        notice. Pass each result back in as the next `end_s`.
        """
        if not self._settings.enabled or now_s >= self._active_until_s:
            return end_s
        return min(end_s, now_s + self._settings.round_fraction * self._period_s)
