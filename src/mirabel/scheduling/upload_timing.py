"""When a box stops training and starts its upload.

A lead is a duration before the round's end. Every margin is a fraction of the round period within
fixed bounds, so the same rules hold for rounds of 4 s and of 120 s.
"""

import math
from collections import deque
from typing import NamedTuple

GRACE_MAX_S = 2.0
WAIT_LIMIT_MAX_S = 120.0
# A round that is shorter than this fraction of the period is an early commit.
EARLY_ROUND_FRACTION = 0.75
UNMEASURED_UPLINK_BYTES_PER_S = 125_000
# Covers a link that is slower than it was in the last rounds, and one resumed transfer.
TRANSFER_SAFETY_FACTOR = 1.5
MEASUREMENT_COUNT = 3
# One late upload shows at most this fraction of the period, since an outage may have delayed it.
LATE_UPLOAD_PERIOD_FRACTION = 1 / 12
# Below this size an upload's duration is latency, and says nothing about the link's rate.
TRANSFER_BYTES_MIN = 1 << 16
# A box that awaits the first commit after its alarm uses the margins of a period this much shorter.
URGENT_PERIOD_FRACTION = 0.25
# If an early round will wait for it, a box sends what it has by this long before the end.
EARLY_LEAD_MIN_S = 0.2
# If such a round is shorter than this fraction of the period, so is its window for paced uploads.
FULLY_PACED_PERIOD_FRACTION = 1 / 6


class UploadSchedule(NamedTuple):
    stop_lead_s: float  # the trainer stops and encodes its update
    start_lead_s: float  # the agent sends the newest update that it has


def scale_to_period(round_period_s: float, fraction: float, low_s: float, high_s: float) -> float:
    """Return `fraction` of `round_period_s`, clamped to the range from `low_s` to `high_s`."""
    return min(max(fraction * round_period_s, low_s), high_s)


def get_failover_s(round_period_s: float) -> float:
    """Return the margin in which an upload can move to another replica."""
    return scale_to_period(round_period_s, 0.02, 0.3, 5.0)


def get_grace_s(round_period_s: float) -> float:
    """Return how long an early or nearly complete round waits for its last updates."""
    return min(GRACE_MAX_S, round_period_s / 2)


def get_wait_limit_s(round_period_s: float) -> float:
    """Return the longest that coordinators with a quorum wait for updates after a round's end."""
    return min(round_period_s, WAIT_LIMIT_MAX_S)


class UploadPlanner:
    """Fits the upload's start to the slowest of the box's last uploads."""

    def __init__(self, round_period_s: float) -> None:
        self._round_period_s = round_period_s
        self._uploads: deque[tuple[int, float]] = deque(maxlen=MEASUREMENT_COUNT)
        self._elapsed_s_per_byte = 0.0
        self._is_elapsed_confirmed = False  # by an upload that was in time
        self._checkpoint_delays_s: deque[float] = deque(maxlen=MEASUREMENT_COUNT)
        self._recovery_durations_s = deque([0.0], maxlen=MEASUREMENT_COUNT)

    def record_upload(self, byte_count: int, duration_s: float, *, completed: bool) -> None:
        """`duration_s` is the time with progress, so that an outage is not taken for a rate."""
        # The duration of an incomplete upload is only a lower bound.
        duration_s *= 1 if completed else 2
        self._uploads.append((max(byte_count, TRANSFER_BYTES_MIN), duration_s))

    def record_elapsed_time(
        self, byte_count: int, elapsed_s: float, *, completed: bool, is_late: bool
    ) -> None:
        """`elapsed_s` includes the waits, and `is_late` means that it ended after its round did.

        A proxy, a gateway or a long round trip makes a slow link look like a wait. So waits count
        once an upload has been late, and for as long as each later upload has them too.
        """
        byte_count = max(byte_count, TRANSFER_BYTES_MIN)
        previous_s = self._elapsed_s_per_byte * byte_count
        limit_s = max(2 * previous_s, is_late * LATE_UPLOAD_PERIOD_FRACTION * self._round_period_s)
        duration_s = min(elapsed_s, limit_s)
        if not completed:
            duration_s = max(2 * duration_s * is_late, previous_s)
        self._elapsed_s_per_byte = duration_s / byte_count
        self._is_elapsed_confirmed = completed and not is_late

    def record_checkpoint(self, delay_s: float, *, completed: bool) -> None:
        """Record the time from the stop to the final checkpoint, or to the upload without it."""
        self._checkpoint_delays_s.append(delay_s * (1 if completed else 2))

    def record_recovery(self, duration_s: float) -> None:
        """Record how long the agent took to encode a late trainer's step, or 0 if it need not."""
        self._recovery_durations_s.append(max(duration_s, 0.0))

    def estimate_transfer_s(self, byte_count: int, is_early: bool = False) -> float:
        """One late upload must not shorten the training of an early round."""
        byte_count = max(byte_count, TRANSFER_BYTES_MIN)
        if not self._uploads:
            return min(byte_count / UNMEASURED_UPLINK_BYTES_PER_S, 0.1 * self._round_period_s)
        measured_s = max(duration_s * byte_count / size for size, duration_s in self._uploads)
        has_waits = self._is_elapsed_confirmed or not is_early
        return max(measured_s, has_waits * self._elapsed_s_per_byte * byte_count)

    def plan_upload(
        self,
        pacing_lead_s: float,
        byte_count: int,
        is_urgent: bool = False,
        round_duration_s: float = math.inf,
        is_awaited: bool = False,
        is_early: bool = False,
    ) -> UploadSchedule:
        """Schedule `byte_count` bytes to arrive `pacing_lead_s` before the round ends.

        `is_awaited` means that the round is early and the update is announced. The close then
        waits for a late one, so margins would only take half of the training time.
        """
        period_s = self._round_period_s
        duration_s = min(round_duration_s, period_s)
        lead_s = max(pacing_lead_s, get_failover_s(period_s))
        # A large model's last step and its encoding take seconds. A longer lead than the limit
        # would cost more training than falling back to the previous checkpoint.
        measured_s = TRANSFER_SAFETY_FACTOR * max(self._checkpoint_delays_s, default=0.0)
        encoding_s = max(scale_to_period(period_s, 0.01, 0.3, 2.0), min(measured_s, duration_s / 8))
        is_early |= is_awaited or is_urgent
        transfer_s = TRANSFER_SAFETY_FACTOR * self.estimate_transfer_s(byte_count, is_early)
        if is_awaited:
            lead_s -= get_failover_s(period_s)
            lead_s *= min(duration_s / (FULLY_PACED_PERIOD_FRACTION * period_s), 1.0)
            lead_s = max(lead_s + measured_s - encoding_s, EARLY_LEAD_MIN_S - transfer_s)
        elif is_urgent:
            lead_s -= get_failover_s(period_s) - get_failover_s(URGENT_PERIOD_FRACTION * period_s)
        lead_s += min(TRANSFER_SAFETY_FACTOR * max(self._recovery_durations_s), duration_s / 8)
        # At least a third of the round remains for the download and for training.
        start_lead_s = min(lead_s + transfer_s, 2 / 3 * duration_s)
        return UploadSchedule(start_lead_s + encoding_s, start_lead_s)
