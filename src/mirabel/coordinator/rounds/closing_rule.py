"""When a round closes. Only the number of counted updates and the commit's delay depend on it.

A round closes at its end, unless expected updates are missing. It then waits while uploads
progress, for at most `get_wait_limit_s`. If nearly all have arrived, or enough for an early round,
it waits one grace period at most, except for a box of 0.4.0 whose upload progresses: that box
would lose its labels. No early round waits longer than `EARLY_WAIT_MAX_S`.
See journal/close-and-receipt.md.
"""

import math
import statistics
from collections import defaultdict
from collections.abc import Callable, Collection, Mapping, Set
from typing import NamedTuple

from mirabel.common.structs import Message
from mirabel.coordinator.rounds.roster import RosterEntry
from mirabel.learning.exchange.variants import PUBLIC_CONTRIBUTOR_COUNT_MIN
from mirabel.scheduling.report_timing import get_report_interval_s
from mirabel.scheduling.upload_timing import get_failover_s, get_grace_s, get_wait_limit_s

# Nearly all updates have arrived if no group lacks more of its weight than this at the round's end,
MISSING_FRACTION_MAX = 0.05
# or more than this one during the wait, when the last ones are the tail of a flood,
LATER_MISSING_FRACTION_MAX = 0.01
# or if the fleet lacks no more than this many.
MISSING_COUNT_MAX = 2
# Boxes that wait for a failed replica show no progress on any other. Within this time each has sent
# a report or an upload, seen it time out, and connected again.
FAILOVER_DURATION_S = 15.0
# For this long after a failure, an upload may be a box's second transfer, and so is no straggler.
RESEND_DURATION_S = 45.0
STALL_TIMEOUT_MIN_S = 1.0
BACKLOG_DURATION_MIN_S = 0.1
# A gateway that lags by more may hide an announced update. Otherwise its progress shows.
GATEWAY_LAG_MAX_S = 1.0
# An early round has enough with this many updates, or a third of those announced. A model of
# fewer loses more accuracy than a wait of up to `EARLY_WAIT_MAX_S` does.
EARLY_UPDATE_COUNT_MIN = 32
EARLY_WAIT_MAX_S = 10.0
# It does not wait for boxes that have not begun to upload, up to this share of a group's weight.
EARLY_DROPOUT_FRACTION_MAX = 0.1
# Boxes claim their own weights, so one counts for at most this multiple of its group's median.
WEIGHT_RATIO_MAX = 50.0


class UploadActivity(Message, frozen=True, kw_only=True):
    """One replica's uploads of the open round."""

    held_count: int = 0
    started_box_ids: tuple[str, ...] = ()  # not held yet; listed only near the round's end
    has_queue: bool = False  # uploads wait for the replicas, perhaps of boxes that it cannot name
    idle_s: float = math.inf  # since any upload last made progress
    failure_age_s: float = math.inf  # since it saw a replica or a gateway fail
    gateway_lag_s: float = 0.0  # of its slowest process


class RoundProgress(NamedTuple):
    expected: Mapping[str, RosterEntry]  # by box
    held_box_ids: Collection[str]
    activities: Collection[UploadActivity]  # of the replicas that accept uploads
    get_silence_s: Callable[[str], float]  # since a box's last report
    return_age_s: float  # since this replica's own outage or pause ended
    has_every_replica: bool  # `activities` does, so no upload is unseen
    is_early: bool = False
    is_roster_partial: bool = False  # this replica has restarted, and is copying a peer's reports
    is_old_box: Callable[[str], bool] = lambda _: False  # whether its agent is of 0.4.0

    @property
    def has_every_announced_update(self) -> bool:
        return bool(self.expected) and all(key in self.held_box_ids for key in self.expected)


def compute_missing_fraction(
    expected: Mapping[str, RosterEntry], missing_ids: Collection[str], held_count: int
) -> float:
    """Return the largest share of a group's announced weight that `missing_ids` have."""
    groups: dict[int, dict[str, float]] = defaultdict(dict)
    for box_id, entry in expected.items():
        groups[entry.group][box_id] = entry.weight
    unannounced_count = sum(box_id not in expected for box_id in missing_ids)
    fractions = [unannounced_count / max(unannounced_count + held_count, 1)]
    for weights in groups.values():
        limit = WEIGHT_RATIO_MAX * statistics.median_low(weights.values())
        missing = sum(min(weight, limit) for key, weight in weights.items() if key in missing_ids)
        fractions.append(missing / sum(min(weight, limit) for weight in weights.values()))
    return max(fractions)


def has_enough_for_early_round(progress: RoundProgress) -> bool:
    count_min = max(len(progress.expected) / 3, PUBLIC_CONTRIBUTOR_COUNT_MIN)
    held_count = sum(key in progress.held_box_ids for key in progress.expected)
    return held_count >= min(count_min, EARLY_UPDATE_COUNT_MIN, len(progress.expected))


def _lacks_only_dropouts(progress: RoundProgress, missing_ids: Set[str]) -> bool:
    """Return whether `missing_ids` have little weight, and no replica may be receiving one."""
    return (
        progress.has_every_replica
        and all(missing_ids.isdisjoint(item.started_box_ids) for item in progress.activities)
        and compute_missing_fraction(progress.expected, missing_ids, len(progress.held_box_ids))
        <= EARLY_DROPOUT_FRACTION_MAX
    )


class ClosingRule:
    """The state of one round."""

    def __init__(self, round_period_s: float) -> None:
        self._limit_s = get_wait_limit_s(round_period_s)
        self._grace_s = get_grace_s(round_period_s)
        # Paced uploads end this long before the round does, so a dropout delays nothing.
        margin_s = max(get_failover_s(round_period_s), STALL_TIMEOUT_MIN_S)
        self._stall_timeout_s = min(margin_s, self._grace_s)
        self._report_interval_s = get_report_interval_s(round_period_s)
        self._grace_end_s = math.inf
        self._missing_fraction_max = MISSING_FRACTION_MAX

    def should_close(self, progress: RoundProgress, waited_s: float) -> bool:
        """`waited_s` is the time since the round's end in which this replica had a quorum."""
        activities = progress.activities
        expected_ids = set(progress.expected).union(*(item.started_box_ids for item in activities))
        missing_ids = {key for key in expected_ids if key not in progress.held_box_ids}
        lag_max_s = GATEWAY_LAG_MAX_S if progress.expected else BACKLOG_DURATION_MIN_S
        is_lagging = any(item.gateway_lag_s > lag_max_s for item in activities)
        has_queue = any(item.has_queue for item in activities) or (
            is_lagging and not progress.has_every_announced_update
        )
        has_queue |= progress.is_roster_partial
        if not (missing_ids or has_queue):
            return True
        limit_s = self._limit_s
        if progress.is_early:
            limit_s = min(limit_s, EARLY_WAIT_MAX_S)
        if waited_s < limit_s and self._is_old_box_uploading(progress, missing_ids):
            return False
        if progress.is_early:
            has_enough = has_enough_for_early_round(progress)
            if has_enough and not has_queue and _lacks_only_dropouts(progress, missing_ids):
                return True
            limit_s = self._grace_s if has_enough else limit_s
        if waited_s >= limit_s:
            return True
        fraction, self._missing_fraction_max = (
            self._missing_fraction_max,
            LATER_MISSING_FRACTION_MAX,
        )
        failure_age_s = self._get_failure_age_s(progress, missing_ids)
        if has_queue or failure_age_s < RESEND_DURATION_S:
            self._grace_end_s = math.inf
        elif len(missing_ids) <= MISSING_COUNT_MAX or fraction >= compute_missing_fraction(
            progress.expected, missing_ids, len(progress.held_box_ids)
        ):
            self._grace_end_s = min(self._grace_end_s, waited_s + self._grace_s)
        return waited_s >= self._grace_end_s or (
            failure_age_s >= FAILOVER_DURATION_S
            and not has_queue
            and all(self._has_stalled(item, missing_ids) for item in activities)
        )

    def _is_old_box_uploading(self, progress: RoundProgress, missing_ids: Set[str]) -> bool:
        return any(
            box_id in missing_ids and progress.is_old_box(box_id)
            for item in progress.activities
            if item.idle_s < self._grace_s
            for box_id in item.started_box_ids
        )

    def _has_stalled(self, activity: UploadActivity, missing_ids: Set[str]) -> bool:
        """A box whose upload has begun needs longer, to notice its stall and to move."""
        has_begun = not missing_ids.isdisjoint(activity.started_box_ids)
        return activity.idle_s >= (self._grace_s if has_begun else self._stall_timeout_s)

    def _get_failure_age_s(self, progress: RoundProgress, missing_ids: Collection[str]) -> float:
        """Return the age of the latest failure, or infinity if every missing box is offline."""
        age_s = min([progress.return_age_s, *(item.failure_age_s for item in progress.activities)])
        started_ids = {key for item in progress.activities for key in item.started_box_ids}

        def is_offline(box_id: str) -> bool:
            silence_s, interval_s = progress.get_silence_s(box_id), self._report_interval_s
            # It has reported since the failure, so that does not explain its silence.
            if silence_s < age_s and progress.has_every_replica and box_id not in started_ids:
                return silence_s > interval_s + self._grace_s
            return min(silence_s, progress.return_age_s) > interval_s + FAILOVER_DURATION_S

        return math.inf if all(map(is_offline, missing_ids)) else age_s
