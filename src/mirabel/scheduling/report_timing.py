"""When a box sends its demand counters, and when it asks for the next round.

A report and its reply cost about 1 kB on the wire. A box therefore reports twelve times a round
while its traffic is steady, and within one tick when its rates change.
"""

import math

from mirabel.scheduling.demand import DemandReport
from mirabel.scheduling.upload_timing import scale_to_period

# A count has changed if it differs from its expectation by this many Poisson standard deviations,
# and also by this fraction of the expectation.
CHANGE_DEVIATION_COUNT = 4.0
CHANGE_FRACTION = 0.25
# Traffic that is burstier than Poisson always looks changed, so a token bucket limits these
# reports to a burst of this size, and then to one per two steady intervals.
CHANGE_REPORT_COUNT_MAX = 4


def get_tick_interval_s(round_period_s: float) -> float:
    """Return how often a box samples its counters."""
    return scale_to_period(round_period_s, 1 / 24, 0.2, 2.5)


def get_report_interval_s(round_period_s: float) -> float:
    return scale_to_period(round_period_s, 1 / 12, 0.4, 10.0)


def get_poll_delay_s(round_period_s: float, jitter: float) -> float:
    """Return how long after the round's end a box asks for the next round.

    `jitter` is uniform from 0 to 1. It spreads the fleet's downloads, hashing and fsyncs.
    """
    commit_s = scale_to_period(round_period_s, 0.02, 0.02, 1.0)
    return commit_s + jitter * scale_to_period(round_period_s, 0.03, 0.02, 4.0)


class ReportPlanner:
    def __init__(self, round_period_s: float) -> None:
        self._interval_s = get_report_interval_s(round_period_s)
        self._tick_interval_s = get_tick_interval_s(round_period_s)
        self._last: DemandReport | None = None
        self._rates: list[float] | None = None  # what the controller holds for this box
        self._token_count = float(CHANGE_REPORT_COUNT_MAX)

    def is_report_due(self, demand: DemandReport) -> bool:
        """Call once per tick with the current counters."""
        if self._last is None or self._rates is None:
            return True
        elapsed_s = demand.uptime_s - self._last.uptime_s
        if elapsed_s >= self._interval_s - self._tick_interval_s / 2:
            return True
        counts = _count_events(self._last, demand)
        return self._token_count >= 1 and any(
            _has_changed(count, rate * elapsed_s)
            for count, rate in zip(counts, self._rates, strict=True)
        )

    def record_report(self, demand: DemandReport) -> None:
        if self._last is not None:
            elapsed_s = max(demand.uptime_s - self._last.uptime_s, 1e-9)
            self._rates = [count / elapsed_s for count in _count_events(self._last, demand)]
            # A report after a full interval costs one token and earns one and a half.
            earned_count = 1.5 * elapsed_s / self._interval_s
            self._token_count = min(
                max(self._token_count + earned_count - 1, 0), CHANGE_REPORT_COUNT_MAX
            )
        self._last = demand


def _count_events(earlier: DemandReport, later: DemandReport) -> list[int]:
    pairs = zip(earlier.offered + earlier.wrong, later.offered + later.wrong, strict=True)
    return [after - before for before, after in pairs]


def _has_changed(count: int, expected_count: float) -> bool:
    noise = CHANGE_DEVIATION_COUNT * math.sqrt(max(count, expected_count))
    return abs(count - expected_count) > max(noise, CHANGE_FRACTION * expected_count)
