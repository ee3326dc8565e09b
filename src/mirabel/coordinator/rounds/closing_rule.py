"""When a round closes. Only the number of counted updates and the commit's delay depend on it.

A round closes at its end, unless expected updates are missing. It then waits while uploads
progress, for at most `get_wait_limit_s`. It does not wait long for stragglers, which their own
links make late, except for a box of 0.4.0 whose upload progresses: that box would lose its labels.
No early round waits longer than `EARLY_WAIT_MAX_S`.
See journal/close-and-receipt.md.
"""

import math
import statistics
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Collection, Mapping, Set
from typing import NamedTuple

from mirabel.common.structs import Message
from mirabel.coordinator.rounds.roster import RosterEntry
from mirabel.learning.exchange.variants import PUBLIC_CONTRIBUTOR_COUNT_MIN
from mirabel.scheduling.report_timing import get_report_interval_s
from mirabel.scheduling.upload_timing import get_failover_s, get_grace_s, get_wait_limit_s

# Once no group lacks more of its weight than this, the rest get a grace period,
MISSING_FRACTION_MAX = 0.1
# or this part of the wait so far, since they may be the tail of a flood.
TAIL_WAIT_FRACTION = 0.75
# With this little missing, or this few boxes of the fleet, they get only the grace period.
LATER_MISSING_FRACTION_MAX = 0.01
MISSING_COUNT_MAX = 2
# After a failure they get this long, in which a box with a fast link moves and sends again.
MOVE_DURATION_S = 4.0
# A queue held their bodies back, so they get this long after it has drained.
QUEUE_LINGER_S = 1.0
# A minority with more weight is not waited for either, if no more than this many are uploading,
SLOW_UPLOAD_COUNT_MAX = 32
# and in this time fewer than this many have arrived. A full shared link exceeds one of the two.
SLOW_WAIT_S = 10.0
FLOOD_ARRIVAL_COUNT_MIN = 10
# They get only `MOVE_DURATION_S` if each still needs over this long.
SLOW_REMAINING_MAX_S = SLOW_WAIT_S
# Boxes that wait for a failed replica show no progress on any other. Within this time each has sent
# a report or an upload, seen it time out, and connected again.
FAILOVER_DURATION_S = 15.0
# After a short outage of the replicas, boxes retry within this multiple of its duration.
RETRY_FACTOR = 2.0
# For this long after a round's first failure, a slow upload may be a box's second transfer.
RESEND_DURATION_S = 45.0
STALL_TIMEOUT_MIN_S = 1.0
# Overloaded senders pause together, and a full link backs TCP off. So a stall or a grace period
# also lasts this part of the wait so far.
STALL_WAIT_FRACTION = 0.25
STALL_TIMEOUT_MAX_S = 10.0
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


class TransferEstimate(Message, frozen=True, array_like=True):
    remaining_s: float  # a lower bound, at its rate so far
    delay_s: float = 0.0  # how much earlier it would end, had its first attempt not failed


class UploadActivity(Message, frozen=True, kw_only=True):
    """One replica's uploads of the open round."""

    held_count: int = 0
    started_box_ids: tuple[str, ...] = ()  # not held yet; listed only near the round's end
    transfers: dict[str, TransferEstimate] = {}  # noqa: RUF012 - of some of those boxes
    has_queue: bool = False  # uploads wait for the replicas, perhaps of boxes that it cannot name
    is_queue_listed: bool = False  # each of those is held, or is in `started_box_ids`
    idle_s: float = math.inf  # since any upload last made progress
    failure_age_s: float = math.inf  # since it saw a replica or a gateway fail
    gateway_lag_s: float = 0.0  # of its slowest process


class RoundProgress(NamedTuple):
    expected: Mapping[str, RosterEntry]  # by box
    held_box_ids: Collection[str]
    activities: Collection[UploadActivity]  # of the replicas that accept uploads
    get_silence_s: Callable[[str], float]  # since a box's last report, without outages
    return_age_s: float  # since this replica's own outage or pause ended
    has_every_replica: bool  # `activities` does, so no upload is unseen
    is_early: bool = False
    is_roster_partial: bool = False  # this replica has restarted, and is copying a peer's reports
    is_old_box: Callable[[str], bool] = lambda _: False  # whether its agent is of 0.4.0
    outage_duration_s: float = math.inf  # of the one that `return_age_s` refers to
    omit_outages: Callable[[float], float] = lambda age_s: age_s  # from the age of an event

    @property
    def has_every_announced_update(self) -> bool:
        return bool(self.expected) and all(key in self.held_box_ids for key in self.expected)


def get_retry_duration_s(outage_duration_s: float) -> float:
    """Return how long boxes may show no progress after an outage of the replicas."""
    return min(max(RETRY_FACTOR * outage_duration_s, MOVE_DURATION_S), FAILOVER_DURATION_S)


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


def _is_small_part(missing_count: int, held_count: int) -> bool:
    return missing_count <= MISSING_FRACTION_MAX * (missing_count + held_count)


def _lacks_only_dropouts(progress: RoundProgress, missing_ids: Set[str]) -> bool:
    """Return whether `missing_ids` have little weight, and no replica may be receiving one."""
    return (
        progress.has_every_replica
        and all(missing_ids.isdisjoint(item.started_box_ids) for item in progress.activities)
        and compute_missing_fraction(progress.expected, missing_ids, len(progress.held_box_ids))
        <= EARLY_DROPOUT_FRACTION_MAX
    )


def _can_complete_step(progress: RoundProgress, estimates: Mapping[str, TransferEstimate]) -> bool:
    """Return whether a group has enough updates for a public step only with these uploads.

    An upload that needs over `SLOW_REMAINING_MAX_S` more would not arrive within the wait.
    """
    expected = progress.expected
    held_counts = Counter(expected[key].group for key in progress.held_box_ids if key in expected)
    uploading_counts = Counter(
        expected[key].group
        for key, estimate in estimates.items()
        if key in expected and estimate.remaining_s <= SLOW_REMAINING_MAX_S
    )
    return any(
        held_counts[group] < PUBLIC_CONTRIBUTOR_COUNT_MIN <= held_counts[group] + count
        for group, count in uploading_counts.items()
    )


def _find_estimates(progress: RoundProgress, box_ids: Set[str]) -> dict[str, TransferEstimate]:
    """Return each box's earliest estimate. One that has none may end at once."""
    return {
        box_id: min(
            (item.transfers[box_id] for item in progress.activities if box_id in item.transfers),
            key=lambda estimate: estimate.remaining_s,
            default=TransferEstimate(0.0),
        )
        for box_id in box_ids
    }


class ClosingRule:
    """The state of one round."""

    def __init__(self, round_period_s: float) -> None:
        self._limit_s = get_wait_limit_s(round_period_s)
        self._grace_s = get_grace_s(round_period_s)
        # Paced uploads end this long before the round does, so a dropout delays nothing.
        margin_s = max(get_failover_s(round_period_s), STALL_TIMEOUT_MIN_S)
        self._stall_timeout_s = min(margin_s, self._grace_s)
        self._report_interval_s = get_report_interval_s(round_period_s)
        # These are values of `waited_s`.
        self._tail_start_s = self._tail_end_s = self._few_end_s = math.inf
        self._queue_end_s = self._resend_end_s = -math.inf
        self._counts: deque[tuple[float, int]] = deque()  # of held updates, over `SLOW_WAIT_S`

    def should_close(self, progress: RoundProgress, waited_s: float) -> bool:
        """`waited_s` is the time since the round's end in which this replica had a quorum."""
        activities = progress.activities
        started_ids = set[str]().union(*(item.started_box_ids for item in activities))
        expected_ids = started_ids.union(progress.expected)
        missing_ids = {key for key in expected_ids if key not in progress.held_box_ids}
        lag_max_s = GATEWAY_LAG_MAX_S if progress.expected else BACKLOG_DURATION_MIN_S
        is_lagging = any(item.gateway_lag_s > lag_max_s for item in activities)
        has_queue = is_lagging and not progress.has_every_announced_update
        has_queue |= any(
            item.has_queue and (bool(missing_ids) or not item.is_queue_listed)
            for item in activities
        )
        has_queue |= progress.is_roster_partial
        if not (missing_ids or has_queue):
            return True
        limit_s = self._limit_s
        if waited_s < limit_s and self._is_old_box_uploading(progress, missing_ids):
            return False
        if progress.is_early:
            limit_s = min(limit_s, EARLY_WAIT_MAX_S)
            has_enough = has_enough_for_early_round(progress)
            if has_enough and not has_queue and _lacks_only_dropouts(progress, missing_ids):
                return True
            limit_s = self._grace_s if has_enough else limit_s
        if waited_s >= limit_s:
            return True
        uploading_ids = missing_ids & started_ids
        self._observe_arrivals(progress, missing_ids, uploading_ids, waited_s)
        failure_age_s, retry_s = self._find_failure(progress, missing_ids, started_ids)
        if self._resend_end_s <= 0 and failure_age_s < RESEND_DURATION_S:
            self._resend_end_s = waited_s - failure_age_s + RESEND_DURATION_S
        if has_queue:
            self._queue_end_s = waited_s + QUEUE_LINGER_S
            return False
        may_resend = waited_s < self._resend_end_s
        has_failure = retry_s > 0 or may_resend
        if (
            waited_s >= self._queue_end_s
            and self._has_only_stragglers(
                progress, missing_ids, uploading_ids, waited_s, has_failure
            )
            and not self._awaits_old_boxes(progress, missing_ids, has_failure)
        ):
            return True
        timeout_s = min(STALL_WAIT_FRACTION * waited_s, STALL_TIMEOUT_MAX_S)
        is_flood = len(uploading_ids) > SLOW_UPLOAD_COUNT_MAX
        timeout_s = STALL_TIMEOUT_MAX_S if may_resend and is_flood else timeout_s
        return retry_s <= 0 and all(
            progress.omit_outages(item.idle_s)
            >= max(self._get_stall_timeout_s(item, missing_ids), timeout_s)
            for item in activities
        )

    def _observe_arrivals(
        self,
        progress: RoundProgress,
        missing_ids: Set[str],
        uploading_ids: Set[str],
        waited_s: float,
    ) -> None:
        expected, held_count, counts = progress.expected, len(progress.held_box_ids), self._counts
        counts.append((waited_s, held_count))
        while len(counts) > 1 and counts[1][0] <= waited_s - SLOW_WAIT_S:
            counts.popleft()
        # Where nearly every update has arrived, a box that has not begun has dropped out.
        awaited_ids = uploading_ids if _is_small_part(len(missing_ids), held_count) else missing_ids
        grace_s = max(self._grace_s, STALL_WAIT_FRACTION * waited_s)
        if compute_missing_fraction(expected, awaited_ids, held_count) > MISSING_FRACTION_MAX:
            self._tail_start_s = self._tail_end_s = math.inf
        else:
            fraction = compute_missing_fraction(expected, missing_ids, held_count)
            wait_s = TAIL_WAIT_FRACTION * waited_s * (fraction > LATER_MISSING_FRACTION_MAX)
            self._tail_start_s = min(self._tail_start_s, waited_s)
            self._tail_end_s = min(self._tail_end_s, waited_s + max(wait_s, grace_s))
        is_few = len(missing_ids) <= MISSING_COUNT_MAX
        self._few_end_s = min(self._few_end_s, waited_s + grace_s) if is_few else math.inf

    def _has_only_stragglers(
        self,
        progress: RoundProgress,
        missing_ids: Set[str],
        uploading_ids: Set[str],
        waited_s: float,
        has_failure: bool,
    ) -> bool:
        estimates = _find_estimates(progress, uploading_ids)
        if waited_s < SLOW_WAIT_S and _can_complete_step(progress, estimates):
            return False
        # The failure has made such an upload late, and not its own link.
        if has_failure and any(
            waited_s + item.remaining_s < min(item.delay_s, FAILOVER_DURATION_S)
            for item in estimates.values()
        ):
            return False
        held_count = len(progress.held_box_ids)

        def count_arrivals(duration_s: float) -> int:
            start_s = waited_s - duration_s
            counts = [count for time_s, count in self._counts if time_s <= start_s]
            return held_count - (counts[-1] if counts else self._counts[0][1])

        if waited_s >= self._tail_end_s:
            ages_s = (item.failure_age_s for item in progress.activities)
            is_moving = min(waited_s, progress.return_age_s, *ages_s) < MOVE_DURATION_S
            # Repeated failures extend the wait only up to a bound.
            if has_failure and is_moving and waited_s < self._tail_start_s + SLOW_WAIT_S:
                return False
            # Nobody knows how many unannounced updates follow, so their rate shows a flood's end.
            is_announced = all(box_id in progress.expected for box_id in uploading_ids)
            return is_announced or count_arrivals(self._grace_s) < FLOOD_ARRIVAL_COUNT_MIN
        if has_failure and not _is_small_part(len(missing_ids), held_count):
            if waited_s < self._resend_end_s:
                return False
            uploading_ids = missing_ids  # they may be moving after a further failure
        remaining_s = min((item.remaining_s for item in estimates.values()), default=0.0)
        is_too_slow = remaining_s > SLOW_REMAINING_MAX_S and not has_failure
        is_too_slow &= count_arrivals(self._grace_s) == 0
        return (waited_s >= self._few_end_s and not has_failure) or (
            len(uploading_ids) <= min(SLOW_UPLOAD_COUNT_MAX, held_count)
            and waited_s >= self._counts[0][0] + (MOVE_DURATION_S if is_too_slow else SLOW_WAIT_S)
            and count_arrivals(SLOW_WAIT_S) < FLOOD_ARRIVAL_COUNT_MIN
        )

    def _awaits_old_boxes(
        self, progress: RoundProgress, missing_ids: Set[str], has_failure: bool
    ) -> bool:
        """Return whether online boxes of 0.4.0 may yet begin, and so would lose their labels."""
        silence_max_s = self._report_interval_s + FAILOVER_DURATION_S
        count = sum(
            progress.is_old_box(box_id) and progress.get_silence_s(box_id) <= silence_max_s
            for box_id in missing_ids
        )
        count_max = max(MISSING_COUNT_MAX, LATER_MISSING_FRACTION_MAX * len(progress.expected))
        return count > (0 if has_failure else count_max)

    def _is_old_box_uploading(self, progress: RoundProgress, missing_ids: Set[str]) -> bool:
        return any(
            box_id in missing_ids and progress.is_old_box(box_id)
            for item in progress.activities
            if item.idle_s < self._grace_s
            for box_id in item.started_box_ids
        )

    def _get_stall_timeout_s(self, activity: UploadActivity, missing_ids: Set[str]) -> float:
        """A box whose upload has begun needs longer, to notice its stall and to move."""
        has_begun = not missing_ids.isdisjoint(activity.started_box_ids)
        return self._grace_s if has_begun else self._stall_timeout_s

    def _find_failure(
        self, progress: RoundProgress, missing_ids: Set[str], started_ids: Set[str]
    ) -> tuple[float, float]:
        """Return the latest failure's age, and how much longer boxes may show no progress.

        A short outage is no failure. Nothing excuses the missing boxes if all are offline.
        """
        age_s = min((item.failure_age_s for item in progress.activities), default=math.inf)
        age_s, return_age_s = progress.omit_outages(age_s), progress.return_age_s
        retry_duration_s = get_retry_duration_s(progress.outage_duration_s)
        if retry_duration_s >= FAILOVER_DURATION_S:
            age_s = min(age_s, return_age_s)
        retry_s = max(FAILOVER_DURATION_S - age_s, retry_duration_s - return_age_s)

        def is_offline(box_id: str) -> bool:
            silence_s, interval_s = progress.get_silence_s(box_id), self._report_interval_s
            # It has reported since the failure, so that does not explain its silence.
            has_reported = silence_s < min(age_s, return_age_s)
            if has_reported and progress.has_every_replica and box_id not in started_ids:
                return silence_s > interval_s + self._grace_s
            return silence_s > interval_s + FAILOVER_DURATION_S

        return (math.inf, 0.0) if all(map(is_offline, missing_ids)) else (age_s, retry_s)
