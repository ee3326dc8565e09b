"""After the coordinators' faults end, rounds must be decided again."""

import math
from collections.abc import Iterator

from mirabel.harness.checks.findings import Case
from mirabel.harness.history.events import EventLog, Injection, ReplicaObservation
from mirabel.harness.history.run import RunInfo

RESUME_TIMEOUT_S = 15.0
BLOCKING_KINDS = ("crash", "pause", "partition", "disk_hang")


def measure_resume_delays(events: EventLog) -> Iterator[tuple[float, float]]:
    """Yield the start of each period without a fault, and how long no round was then decided.

    A delay ends early at the next fault, at a freeze or with the last poll.
    """
    faults = [
        event
        for event in events.get_events(Injection)
        if event.target == "coordinator" and event.kind in BLOCKING_KINDS
    ]
    polls = events.get_events(ReplicaObservation)
    states = [(poll, poll.status.fleet) for poll in polls if poll.status and poll.status.fleet]
    for start_s in sorted({fault.end_s for fault in faults}):
        end_s = min((fault.time_s for fault in faults if fault.end_s > start_s), default=math.inf)
        if not polls or end_s <= start_s:
            continue
        open_round = max(
            (state.round for poll, state in states if poll.sent_s < start_s), default=1
        )
        decision_times_s = (
            poll.time_s
            for poll, state in states
            if poll.sent_s >= start_s
            and (state.round > open_round or (state.frozen and state.round == open_round))
        )
        yield start_s, min(next(decision_times_s, polls[-1].time_s), end_s) - start_s


def check_progress(run: RunInfo, events: EventLog) -> Iterator[Case]:
    """After a restart of every replica, the open round can take up to a full period again."""
    limit_s = RESUME_TIMEOUT_S + run.round_period_s
    for start_s, delay_s in measure_resume_delays(events):
        if delay_s > limit_s:
            yield (
                "rounds_stalled",
                f"no round was decided for {delay_s:.1f} s after the faults ended at "
                f"{start_s:.1f} s, expected at most {limit_s:g} s",
            )
