"""Whether a round can commit, and which replica should close it, from the replicas' heartbeats.

`heartbeats` has every replica, this one included, with `None` for one that does not answer.
"""

from collections.abc import Mapping

from mirabel.coordinator.replication.heartbeat import Heartbeat

# A round that no replica is closing this long after its end is stuck, and so is a close that lasts
# the second time. Every replica then tries to close it.
UNCLOSED_DURATION_MAX_S = 30.0
CLOSE_DURATION_MAX_S = 600.0
# A box's request times out after 2 s, so a shorter pause than this moves no box.
PAUSE_DURATION_MAX_S = 1.5
# A replica that holds less than this fraction of another's updates would have to fetch the rest.
HELD_FRACTION_MIN = 0.75

Heartbeats = Mapping[str, Heartbeat | None]


def accepts_uploads(heartbeat: Heartbeat) -> bool:
    return heartbeat.status.ready and heartbeat.status.fault is None


def find_blocked_reason(heartbeats: Heartbeats, own_id: str) -> str | None:
    """Return why no round can commit, or `None`."""
    own = heartbeats[own_id]
    if own is None or own.head is None or not own.is_recovered:
        return None  # its `waiting_reason` applies
    for find_fault, required_count in (
        (_find_storage_fault, len(heartbeats) // 2 + 1),
        (_find_closing_fault, 1),
    ):
        faults = {key: fault for key, item in heartbeats.items() if (fault := find_fault(item))}
        if len(heartbeats) - len(faults) < required_count:
            return "; ".join(f"{key}: {fault}" for key, fault in sorted(faults.items()))
    if own.missing_data or own.head.frozen:
        return own.missing_data
    if is_close_overdue(heartbeats, own.remaining_s):
        return f"round {own.head.round} is still undecided {-own.remaining_s:.0f} s after its end"
    if _is_close_running(heartbeats):
        return None
    errors = (
        f"{key}: {item.close_error}"
        for key, item in heartbeats.items()
        if item and item.close_error
    )
    return next(errors, None)


def is_close_overdue(heartbeats: Heartbeats, remaining_s: float) -> bool:
    if _is_close_running(heartbeats):
        return -remaining_s > CLOSE_DURATION_MAX_S
    # The closing rule bounds that wait, which may start long after the end if a quorum was lost.
    is_waiting = any(item and item.is_awaiting_uploads for item in heartbeats.values())
    return not is_waiting and -remaining_s > UNCLOSED_DURATION_MAX_S


def select_closer(
    heartbeats: Heartbeats, leader_id: str | None, held_fraction_min: float = HELD_FRACTION_MIN
) -> str:
    """Prefer a replica that can close, then one that is closing, has the updates, or leads.

    A second close would be safe, but would halve the speed of both.
    """
    held_count = max((item.uploads.held_count for item in heartbeats.values() if item), default=0)

    def rank_replica(replica_id: str) -> tuple[bool, bool, bool, bool, bool, str]:
        heartbeat = heartbeats[replica_id]
        return (
            heartbeat is None or not heartbeat.status.ready,
            _find_closing_fault(heartbeat) is not None,
            heartbeat is None or not heartbeat.is_closing,
            heartbeat is None or heartbeat.uploads.held_count < int(held_fraction_min * held_count),
            replica_id != leader_id,
            replica_id,
        )

    return min(heartbeats, key=rank_replica)


def _is_close_running(heartbeats: Heartbeats) -> bool:
    return any(
        item and item.is_closing and not _find_closing_fault(item) for item in heartbeats.values()
    )


def _find_storage_fault(heartbeat: Heartbeat | None) -> str | None:
    if heartbeat is None:
        return "unreachable"
    return heartbeat.disk_fault if heartbeat.is_recovered else "recovering"


def _find_closing_fault(heartbeat: Heartbeat | None) -> str | None:
    if heartbeat is None:
        return "unreachable"
    return heartbeat.status.waiting_reason or heartbeat.status.fault or heartbeat.close_error
