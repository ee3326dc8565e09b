"""Decides which labels no update will count, and reports each of them once.

An evicted label can count in the round of its eviction, from the trainer's memory. After that, or
after a restart of the agent, it is dropped.
"""

import asyncio
import contextlib
import time
from collections.abc import Callable
from pathlib import Path

from mirabel.box.agent.context import AgentContext
from mirabel.box.agent.round_machine import RoundMachine
from mirabel.box.storage.evicted_labels import settle_evicted_labels
from mirabel.box.storage.label_log import LogPosition, find_log_start, pack_position
from mirabel.box.storage.outbox import Outbox
from mirabel.learning.training.unused_labels import UsedLabels

_PERIOD_COUNT_MAX = 2  # between two reviews, while an outage or a freeze prolongs the round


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
        # The trainer may still hold labels that an earlier agent has reported.
        machine.drop_labels(_find_evicted_end(context.config.data_dir))

    def review_round(self) -> None:
        """Call this regularly, and after each directive."""
        now_s, round_number = time.monotonic(), self._machine.key.round
        interval_s = _PERIOD_COUNT_MAX * self._context.config.fleet.round_period_s
        if round_number != self._reviewed_round or now_s > self._review_time_s + interval_s:
            self._reviewed_round, self._review_time_s = round_number, now_s
            self._tasks.create_task(self.drop_labels())

    async def drop_labels(self, has_counted: bool = False) -> None:
        """Call this after each verdict. `has_counted` if it has changed the used labels."""
        context, machine = self._context, self._machine
        async with self.lock:
            previous = machine.dropped_end_position
            machine.drop_labels(await context.disk.run(_find_evicted_end, context.config.data_dir))
            outcomes = (machine.dropped_end_position, machine.used_labels, machine.next_used_labels)
            if machine.dropped_end_position != previous:
                self._on_job_change()
            await context.disk.run(self._report_labels, *outcomes, has_counted)

    def _report_labels(
        self, end_position: int, used: UsedLabels, next_used: UsedLabels, has_counted: bool
    ) -> None:
        data_dir, state = self._context.config.data_dir, self._context.shared_state
        label_count = settle_evicted_labels(data_dir, end_position, used, next_used)
        state.record_dropped_labels("disk", label_count)
        if has_counted:
            with contextlib.suppress(OSError, ValueError):
                state.record_dropped_labels("count", Outbox(data_dir).take_dropped_count())


def _find_evicted_end(data_dir: Path) -> int:
    """Unused labels are evicted oldest first, so all of those precede the log's start."""
    start = find_log_start(data_dir)
    return pack_position(start) if start > LogPosition(1, 0) else 0
