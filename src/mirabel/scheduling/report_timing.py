"""When a box sends its demand counters, and when it asks for the next round.

A report and its reply cost up to 1 kB on the wire. A box therefore reports twelve times a round
while its traffic is steady, and within one tick when its rates change or an alarm begins.
"""

import itertools
import math
from collections.abc import Callable, Iterator

from mirabel.common.backoff import generate_backoffs
from mirabel.scheduling.demand import DemandReport
from mirabel.scheduling.upload_timing import URGENT_PERIOD_FRACTION, scale_to_period

# A count has changed if it differs from its expectation by this many Poisson standard deviations,
# and also by this fraction of the expectation.
CHANGE_DEVIATION_COUNT = 4.0
CHANGE_FRACTION = 0.25
# Traffic that is burstier than Poisson always looks changed, so a token bucket limits these
# reports to a burst of this size, and then to one per two steady intervals.
CHANGE_REPORT_COUNT_MAX = 4
FLUSH_LABEL_COUNT = 16
URGENT_TICK_FRACTION = (
    0.2  # between the flushes of a box whose alignment is due in a shortened round
)
IDLE_INTERVAL_COUNT = 3  # between flushes; the server wakes the agent for labels that may alarm
STANDBY_DELAY_FACTOR = 2


def get_tick_interval_s(round_period_s: float) -> float:
    """Return how often a box samples its counters."""
    return scale_to_period(round_period_s, 1 / 24, 0.2, 2.5)


def get_report_interval_s(round_period_s: float) -> float:
    return scale_to_period(round_period_s, 1 / 12, 0.4, 10.0)


def is_flush_due(
    round_period_s: float, label_count: int, elapsed_s: float, is_idle: bool = False
) -> bool:
    """Return whether a tick passes `label_count` waiting labels to the trainer.

    `is_idle` means that the box has no drift, and skips this round.
    """
    interval_s = get_report_interval_s(round_period_s) * (IDLE_INTERVAL_COUNT if is_idle else 1)
    return label_count >= FLUSH_LABEL_COUNT or elapsed_s > interval_s


class PollPlanner:
    """Sets the time of the next report that is not due to demand: a poll or a retry."""

    def __init__(self, round_period_s: float, draw_fraction: Callable[[], float]) -> None:
        self._round_period_s = round_period_s
        self._draw_fraction = draw_fraction
        self._backoffs = self._create_backoffs()
        self.poll_time_s = math.inf
        self._is_routine = False  # whether that poll only asks for the next round

    def record_reply(self, remaining_s: float, now_s: float, is_urgent: bool) -> None:
        """Poll just after the round ends. `remaining_s` is infinite while the fleet is frozen."""
        period_s = self._round_period_s * (URGENT_PERIOD_FRACTION if is_urgent else 1)
        commit_s = scale_to_period(period_s, 0.02, 0.02, 1.0)
        # The jitter spreads the fleet's downloads, hashing and fsyncs.
        jitter_s = self._draw_fraction() * scale_to_period(period_s, 0.03, 0.02, 4.0)
        # While the round is closing, the delay grows with the time since its end.
        self.poll_time_s = now_s + max(remaining_s, -remaining_s / 2) + commit_s + jitter_s
        self._backoffs, self._is_routine = self._create_backoffs(), True

    def take_poll(self, expects_push: bool) -> bool:
        """Call this at `poll_time_s`. Return whether to report."""
        self.poll_time_s = math.inf
        return not (self._is_routine and expects_push)

    def record_notice(self, now_s: float, is_from_standby: bool = False) -> None:
        """A stream has told of a later round, or has ended. The current gateway may yet push it."""
        delay_s = scale_to_period(self._round_period_s, 0.02, 0.02, 1.0)
        delay_s *= self._draw_fraction() + STANDBY_DELAY_FACTOR * is_from_standby
        time_s = now_s + delay_s
        self.poll_time_s = time_s if self._is_routine else min(self.poll_time_s, time_s)
        self._is_routine = False

    def record_failure(self, now_s: float) -> None:
        self.poll_time_s, self._is_routine = now_s + next(self._backoffs), False

    def _create_backoffs(self) -> Iterator[float]:
        interval_s = get_report_interval_s(self._round_period_s)
        return generate_backoffs(interval_s / 10, 2 * interval_s, self._draw_fraction)


class ReportPlanner:
    def __init__(self, round_period_s: float) -> None:
        self._interval_s = get_report_interval_s(round_period_s)
        self._tick_interval_s = get_tick_interval_s(round_period_s)
        self._last: DemandReport | None = None
        self._rates: list[float] | None = None  # what the controller holds for this box
        self._alarm_uptime_s = math.inf  # when the present alarm began
        self._token_count = float(CHANGE_REPORT_COUNT_MAX)

    def is_report_due(self, demand: DemandReport, has_new_result: bool = False) -> bool:
        """Call once per tick with the current counters. A new result counts as a change."""
        if self._last is None or self._rates is None:
            return True
        elapsed_s = demand.uptime_s - self._last.uptime_s
        if elapsed_s >= self._interval_s - self._tick_interval_s / 2:
            return True
        # An alarm may shorten the round, which the box hears only in a reply.
        if not demand.alarm_task_indices:
            self._alarm_uptime_s = math.inf
        elif (
            alarm_s := min(self._alarm_uptime_s, demand.uptime_s)
        ) + self._interval_s > demand.uptime_s:
            self._alarm_uptime_s = alarm_s
            return True
        if has_new_result:
            return self._token_count >= 1
        counts = _count_events(self._last, demand)
        return self._token_count >= 1 and any(
            _has_changed(count, rate * elapsed_s)
            for count, rate in itertools.zip_longest(counts, self._rates, fillvalue=0)
        )

    def record_report(self, demand: DemandReport) -> None:
        if self._last is not None:
            elapsed_s = max(demand.uptime_s - self._last.uptime_s, 1e-9)
            self._rates = [count / elapsed_s for count in _count_events(self._last, demand)]
            # A report after a full interval costs one token and earns one and a half.
            refill_count = 1.5 * elapsed_s / self._interval_s
            self._token_count = min(
                max(self._token_count + refill_count - 1, 0), CHANGE_REPORT_COUNT_MAX
            )
        self._last = demand


def _count_events(earlier: DemandReport, later: DemandReport) -> list[int]:
    """The two counts of a task are adjacent, so a published model's new task comes last."""
    columns = (earlier.offered, later.offered, earlier.wrong, later.wrong)
    counts: list[int] = []
    for offered_before, offered, wrong_before, wrong in itertools.zip_longest(
        *columns, fillvalue=0
    ):
        counts += (offered - offered_before, wrong - wrong_before)
    return counts


def _has_changed(count: float, expected_count: float) -> bool:
    noise = CHANGE_DEVIATION_COUNT * math.sqrt(max(count, expected_count))
    return abs(count - expected_count) > max(noise, CHANGE_FRACTION * expected_count)
