"""When boxes last had to leave a replica or a worker, which the round's grace must allow for."""

import asyncio
import math
from collections.abc import Iterable

from mirabel.coordinator.health import Heartbeats
from mirabel.coordinator.heartbeat import Heartbeat

# A box's request times out after 2 s, so a shorter pause than this moves no box.
PAUSE_DURATION_MAX_S = 1.5


def accepts_uploads(heartbeat: Heartbeat | None) -> bool:
    return heartbeat is not None and heartbeat.status.ready and heartbeat.status.fault is None


class FailoverTracker:
    """This replica's own observations. A lasting failure counts only when it begins."""

    def __init__(self, own_id: str) -> None:
        self._own_id = own_id
        self._accepting_ids: set[str] = set()
        self._one_way_ids: set[str] = set()
        self._observed_at: float | None = None  # `None` until this replica first accepts uploads
        self._failed_at = -math.inf
        self._is_ready = False

    def get_age_s(self) -> float:
        """Return the time since the latest failure, which is infinite if there was none."""
        return asyncio.get_running_loop().time() - self._failed_at

    def record_failure(self) -> None:
        self._failed_at = asyncio.get_running_loop().time()

    def observe_heartbeats(self, heartbeats: Heartbeats, one_way_ids: Iterable[str]) -> None:
        """Call this several times a second: a longer interval counts as a pause of this process.

        The peers in `one_way_ids` accept uploads and answer no call, so they can fail again.
        """
        now = asyncio.get_running_loop().time()
        previous_ids = self._accepting_ids
        self._accepting_ids = {key for key, item in heartbeats.items() if accepts_uploads(item)}
        previous_one_way_ids, self._one_way_ids = self._one_way_ids, set(one_way_ids)
        if (previous_ids | (previous_one_way_ids - self._one_way_ids)) - self._accepting_ids:
            self.record_failure()
        if own := heartbeats[self._own_id]:
            # A ready replica may close the round before the outage's `fault` has cleared. One that
            # starts after the round's end may be the one that restores the quorum.
            was_ready, self._is_ready = self._is_ready, own.status.ready
            may_end_outage = self._observed_at is not None or own.remaining_s < 0
            if self._is_ready and not was_ready and may_end_outage:
                self.record_failure()
        if self._own_id in self._accepting_ids:
            # If no other replica could serve them either, boxes are waiting for their next probe.
            if self._observed_at is not None and (
                self._own_id not in previous_ids or now - self._observed_at > PAUSE_DURATION_MAX_S
            ):
                self.record_failure()
            self._observed_at = now
