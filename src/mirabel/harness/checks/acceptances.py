"""P4: an update that got 202 before its round's end is in that round's manifest."""

import math
from collections import defaultdict
from collections.abc import Iterator

from mirabel.harness.checks.findings import Case
from mirabel.harness.history.events import (
    AcceptanceObservation,
    EventLog,
    Injection,
    ReplicaObservation,
)
from mirabel.harness.history.run import RunInfo

NOTICE_MIN_S = 1.5  # an early commit moves a round's end no closer than this
DEADLINE_SKEW_S = 0.25  # between replicas: one heartbeat
COMMAND_REASONS = ("rollback", "publish", "promote", "withdrawal")
COMMAND_DURATION_S = 1.0  # from reading the round's updates until the round is skipped


def check_acceptances(run: RunInfo, events: EventLog) -> Iterator[Case]:
    """An accepted update is held unsynced by a majority, so only its crash excuses a loss."""
    ends_s, decisions = _bound_round_ends(events, NOTICE_MIN_S), events.get_first_manifests()
    # A command gives no notice, and its list of updates precedes its swap.
    command_ends_s = _bound_round_ends(events, -COMMAND_DURATION_S)
    listed = {
        (number, box_id)
        for number, event in decisions.items()
        for items in (event.manifest.updates, event.manifest.rejected)
        for box_id in (item.box_id for item in items)
    }
    crashes = [item for item in events.get_events(Injection) if item.kind == "crash"]
    for event in events.get_events(AcceptanceObservation):
        decision = decisions.get(event.round)
        if decision is None or (event.round, event.box_id) in listed:
            continue
        crashed_ids = {
            replica_id
            for crash in crashes
            if crash.time_s < decision.time_s and crash.end_s > event.time_s
            for replica_id in crash.replica_ids
        }
        is_command = decision.manifest.reason in COMMAND_REASONS
        end_s = (command_ends_s if is_command else ends_s)[event.round]
        if event.time_s < end_s and 2 * len(crashed_ids) <= run.coordinator_count:
            yield (
                "accepted_update_dropped",
                f"{event.box_id} got 202 at {event.time_s:.2f} s, before round {event.round} "
                "ended, but its manifest does not list it",
            )


def _bound_round_ends(events: EventLog, notice_s: float) -> dict[int, float]:
    """Return a time before which each round was certainly open."""
    ends_s: dict[int, float] = defaultdict(lambda: -math.inf)
    for poll in events.get_events(ReplicaObservation):
        if poll.status and poll.status.ready and (fleet := poll.status.fleet):
            end_s = poll.sent_s + min(fleet.remaining_s, notice_s) - DEADLINE_SKEW_S
            ends_s[fleet.round] = max(ends_s[fleet.round], end_s)
    return ends_s
