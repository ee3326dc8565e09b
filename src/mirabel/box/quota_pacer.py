"""Give the trainer only that part of a CPU quota which the server can no longer use.

A quota charges idle-priority time too, and then stops the whole cgroup until its period ends. So
the trainer runs only at the end of a period, once the rest of the quota covers the rest of the
period. A training step cannot interrupt itself, so the supervisor stops the process.
"""

import logging
import math
import os
import signal
import time
from collections.abc import Callable

from mirabel.common.cores import CpuQuota, find_lowest_quota

logger = logging.getLogger(__name__)

_QUOTA_READ_INTERVAL_S = 2.5  # an operator can change the quota of a running box
_POLL_INTERVAL_S = 0.001  # while waiting for the next period
_POLL_COUNT_MAX = 3000  # a period is at most 1 s, so a quota that counts none is not enforced
# Left unused at each end of the trainer's time, for the lateness of a timer and of a signal.
_GUARD_S, _GUARD_FRACTION_MAX = 0.002, 0.1


class QuotaPacer:
    def __init__(self, get_trainer_pid: Callable[[], int]) -> None:
        """`get_trainer_pid` returns 0 while there is no trainer."""
        self._get_trainer_pid = get_trainer_pid
        self._stopped_pid = 0
        self._quota: CpuQuota | None = None  # None unless the affinity mask can exhaust it
        self._core_count = 1
        self._quota_read_at_s = -math.inf
        self._has_warned = False
        self._reading: tuple[float, int, float] | None = None  # a time, and the quota's counters
        self._poll_count = 0  # in this period
        # The period began between two readings. These bound its end, and its CPU time.
        self._earliest_end_s = self._latest_end_s = -math.inf
        self._start_usage_s = 0.0

    def pace_trainer(self) -> float:
        """Stop or continue the trainer. Return when to call this again, at the latest."""
        if time.monotonic() >= self._quota_read_at_s:
            self._read_quota()
        may_run, wake_time_s = True, self._quota_read_at_s
        if self._quota is not None:
            try:
                may_run, wake_time_s = self._plan_period(self._quota)
            except (OSError, ValueError, KeyError) as error:
                if not self._has_warned:
                    logger.warning("cpu_quota_unreadable", extra={"error": repr(error)})
                self._quota, self._has_warned = None, True
        self._set_trainer_running(may_run)
        return wake_time_s

    def stop_pacing(self) -> None:
        """Leave the whole quota to the server, for its drain."""
        self._set_trainer_running(self._quota is None)

    def _read_quota(self) -> None:
        self._quota_read_at_s = time.monotonic() + _QUOTA_READ_INTERVAL_S
        quota, self._core_count = find_lowest_quota(), len(os.sched_getaffinity(0))
        if quota is not None and quota.quota_s / self._core_count >= quota.period_s - 1e-9:
            quota = None
        if quota != self._quota:
            self._quota, self._reading, self._poll_count = quota, None, 0
            self._earliest_end_s = -math.inf

    def _plan_period(self, quota: CpuQuota) -> tuple[bool, float]:
        """Return whether the trainer may run, and until when."""
        before_s = time.monotonic()
        period_count, usage_s = quota.read_counters()
        now_s = time.monotonic()
        if self._reading is not None and period_count != self._reading[1]:
            self._earliest_end_s = self._reading[0] + quota.period_s
            self._latest_end_s = now_s + quota.period_s
            self._start_usage_s, self._poll_count = self._reading[2], 0
        self._reading = (before_s, period_count, usage_s)
        guard_s = min(_GUARD_S, _GUARD_FRACTION_MAX * quota.quota_s)
        stop_time_s = self._earliest_end_s - guard_s
        if now_s >= stop_time_s:
            self._poll_count += 1
            if self._poll_count > _POLL_COUNT_MAX:
                return True, self._quota_read_at_s
            return False, now_s + _POLL_INTERVAL_S
        unused_s = quota.quota_s - guard_s - (usage_s - self._start_usage_s)
        start_time_s = self._latest_end_s - unused_s / self._core_count
        if now_s >= start_time_s:
            return True, stop_time_s
        return False, min(start_time_s + _POLL_INTERVAL_S, stop_time_s)

    def _set_trainer_running(self, is_running: bool) -> None:
        pid = self._get_trainer_pid()
        if pid and is_running and pid == self._stopped_pid:
            os.kill(pid, signal.SIGCONT)
        elif pid and not is_running:  # again, since a SIGCONT to the whole box continues it
            os.kill(pid, signal.SIGSTOP)
        self._stopped_pid = 0 if is_running else pid
