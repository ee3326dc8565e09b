"""Whenever no coordinator has a fault, rounds must be decided."""

import itertools
import math
from collections.abc import Iterator

from mirabel.harness.checks.findings import Case
from mirabel.harness.history.events import EventLog, Injection, ReplicaObservation
from mirabel.harness.history.run import RunInfo

RESUME_TIMEOUT_S = 15.0
BLOCKING_KINDS = ("crash", "pause", "partition", "disk_hang")


def _list_progress_times(events: EventLog) -> dict[float, list[float]]:
    """Return the times of each period without a fault, by its start.

    They are that start, each poll that first showed a later round or a frozen fleet, and the
    period's end: the next fault or the last poll. The first period starts at minus infinity, and
    its times with the first poll.
    """
    faults = [
        event
        for event in events.get_events(Injection)
        if event.target == "coordinator" and event.kind in BLOCKING_KINDS
    ]
    if not (polls := events.get_events(ReplicaObservation)):
        return {}
    states = [(poll, poll.status.fleet) for poll in polls if poll.status and poll.status.fleet]
    periods = {}
    for start_s in sorted({-math.inf, *(fault.end_s for fault in faults)}):
        end_s = min((fault.time_s for fault in faults if fault.end_s > start_s), default=math.inf)
        end_s = min(end_s, polls[-1].time_s)
        times_s = [start_s if math.isfinite(start_s) else polls[0].sent_s]
        if end_s <= times_s[0]:
            continue
        open_round = max(
            (state.round for poll, state in states if poll.sent_s < start_s), default=1
        )
        for poll, state in states:
            is_within = start_s <= poll.sent_s and poll.time_s < end_s
            if is_within and state.round + state.frozen > open_round:
                open_round = state.round
                times_s.append(poll.time_s)
        periods[start_s] = [*times_s, end_s]
    return periods


def measure_resume_delays(events: EventLog) -> Iterator[tuple[float, float]]:
    """Yield the end of each fault, and how long no round was then decided.

    A delay ends early at the next fault, at a freeze or with the last poll.
    """
    for start_s, times_s in _list_progress_times(events).items():
        if math.isfinite(start_s):
            yield start_s, times_s[1] - start_s


def check_progress(run: RunInfo, events: EventLog) -> Iterator[Case]:
    """A round's wait for uploads counts as a stall, like any other delay of its decision."""
    limit_s = RESUME_TIMEOUT_S + run.round_period_s
    for times_s in _list_progress_times(events).values():
        for start_s, end_s in itertools.pairwise(times_s):
            if end_s - start_s > limit_s:
                yield (
                    "rounds_stalled",
                    f"no round was decided for {end_s - start_s:.1f} s from {start_s:.1f} s, with "
                    f"no fault of a coordinator, expected at most {limit_s:g} s",
                )
