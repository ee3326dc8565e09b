"""Decides when labels that no update will count are reported, and removes them from the jobs.

An evicted label can still count from the trainer's memory. It is dropped once an update has counted
without it, the trainer has found nothing to train on, or the agent has restarted.
"""

import asyncio
import contextlib
import time
from collections.abc import Callable

from mirabel.box.agent.context import AgentContext
from mirabel.box.agent.failure_log import FailureLog
from mirabel.box.agent.round_machine import RoundMachine
from mirabel.box.storage.dropped_labels import DropCause, DroppedLabels
from mirabel.box.storage.outbox import Outbox
from mirabel.common.background_output import DRAIN_TIMEOUT_S, drain_standard_error
from mirabel.learning.training.unused_labels import UsedLabels
from mirabel.wire.client import Upload

_PERIOD_COUNT_MAX = 2  # between two reviews, while an outage or a freeze prolongs the round
_MISSED_ROUND_COUNT_MAX = 8  # then evicted labels are dropped, which bounds their report's delay
_AUDIT_INTERVAL = 4  # rounds between two checks of the waiting labels, unless one is unreadable


class LabelDropper:
    def __init__(
        self,
        context: AgentContext,
        machine: RoundMachine,
        tasks: asyncio.TaskGroup,
        on_job_change: Callable[[], None],
    ) -> None:
        self._context = context
        self._machine = machine
        self._tasks = tasks
        self._on_job_change = on_job_change
        self._reviewed_round, self._review_time_s = machine.key.round, 0.0
        # A new update replaces the stored one's range, so it waits for the reviews that need it.
        self.lock = asyncio.Lock()
        self._dropped = DroppedLabels(
            context.config.data_dir,
            context.model.spec.input_bytes,
            self.report_labels,
        )
        self._missed_round_count = 0  # since the oldest eviction that is not dropped yet
        self._is_log_blocked = False
        self._audit_round = 0  # in which the next audit is due
        self._failures = FailureLog("label_log_audit")
        # The trainer may still hold labels that an earlier agent has reported.
        end = self._dropped.load_tombstones(machine.used_labels)
        machine.drop_labels(end, self._dropped.damaged_ranges)

    def review_round(self) -> None:
        """Call this regularly, and after each directive."""
        now_s, round_number = time.monotonic(), self._machine.key.round
        interval_s = _PERIOD_COUNT_MAX * self._context.config.fleet.round_period_s
        if round_number != self._reviewed_round or now_s > self._review_time_s + interval_s:
            self._reviewed_round, self._review_time_s = round_number, now_s
            self._missed_round_count += 1
            self._tasks.create_task(self.drop_labels())

    async def drop_labels(self, counted: Upload | None = None) -> None:
        """Call this after each verdict, with the update the first time that it has counted."""
        machine, disk, dropped = self._machine, self._context.disk, self._dropped
        async with self.lock:
            self._is_log_blocked = False
            if counted is not None:
                await disk.run(self._record_counted, counted, machine.used_labels)
            end = await disk.run(dropped.load_tombstones, machine.used_labels)
            if counted is not None or not self._may_still_count(end):
                self._missed_round_count = 0
                self._drop_from_jobs(end)
            if dropped.has_tombstones:
                used = (machine.used_labels, machine.next_used_labels)
                await disk.run(dropped.settle_evicted_labels, machine.dropped_end_position, *used)
            if machine.used_labels == machine.next_used_labels:
                await self._audit_log()

    def _may_still_count(self, evicted_end: int) -> bool:
        """Return whether the trainer may hold labels before `evicted_end` for its next update."""
        machine = self._machine
        settled_end = max(machine.dropped_end_position, machine.idle_position)
        has_unused = machine.used_labels.may_have_unused(settled_end, evicted_end)
        is_timely = self._missed_round_count <= _MISSED_ROUND_COUNT_MAX
        return settled_end < evicted_end and has_unused and is_timely

    async def _audit_log(self) -> None:
        """A label that the trainer may hold is not checked, since it can still count."""
        machine, dropped = self._machine, self._dropped
        used, end = machine.used_labels, machine.dropped_end_position
        is_due = machine.key.round >= self._audit_round or bool(machine.job_used_labels.gaps)
        if is_due:
            end = max(end, used.position, machine.idle_position)
        if used.get_first_unused_position() > end:
            return
        if error := await self._context.disk.run(dropped.settle_damaged_labels, end, used):
            self._failures.record_failure(error)
        elif is_due:
            self._failures.record_success()
            self._audit_round = machine.key.round + _AUDIT_INTERVAL
        self._drop_from_jobs(0)

    def _drop_from_jobs(self, end_position: int) -> None:
        previous = self._machine.job_used_labels
        self._machine.drop_labels(end_position, self._dropped.damaged_ranges)
        if self._machine.job_used_labels != previous:
            self._on_job_change()

    def report_labels(self, cause: DropCause, label_count: int, position: int) -> None:
        """Wait until the line has left the process. An unread log delays a review only once."""
        self._context.shared_state.record_dropped_labels(cause, label_count, position)
        if label_count and not self._is_log_blocked:
            deadline_s = time.monotonic() + DRAIN_TIMEOUT_S
            drain_standard_error()
            self._is_log_blocked = time.monotonic() >= deadline_s

    def _record_counted(self, upload: Upload, used: UsedLabels) -> None:
        self.report_labels("count", used.dropped_count, used.position)
        self.report_labels("outlier", used.outlier_count, used.position)
        with contextlib.suppress(OSError):  # then a restart asks and reports again
            is_durable = bool(used.dropped_count or used.outlier_count)
            Outbox(self._context.config.data_dir).record_counted(upload, is_durable)
