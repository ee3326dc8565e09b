"""Keeps the box's record of used labels equal to the fleet's, which a restore can change."""

import asyncio
import contextlib
import logging
import struct
from collections.abc import Awaitable, Callable

import msgspec

from mirabel.box.agent.context import AgentContext
from mirabel.box.agent.label_drops import LabelDropper
from mirabel.box.agent.round_machine import RoundMachine
from mirabel.box.storage.update_history import UpdateHistory
from mirabel.learning.exchange.updates import read_record
from mirabel.learning.training.unused_labels import UsedLabels
from mirabel.wire.boxes import UploadStatus
from mirabel.wire.client import Upload

logger = logging.getLogger(__name__)


class LabelUseChecker:
    def __init__(
        self,
        context: AgentContext,
        machine: RoundMachine,
        dropper: LabelDropper,
        tasks: asyncio.TaskGroup,
        fetch_verdict: Callable[[Upload], Awaitable[UploadStatus]],
        on_check_end: Callable[[], None],
    ) -> None:
        self._context = context
        self._machine = machine
        self._dropper = dropper
        self._tasks = tasks
        self._fetch_verdict = fetch_verdict
        self._on_check_end = on_check_end
        self.history = UpdateHistory(context.config.data_dir, context.config.id)
        self._command_version = 0

    def accept_command_version(self, command_version: int) -> None:
        """Call this after the machine has accepted each directive."""
        self._command_version = command_version
        self._start_check()

    def accept_verdict(self, upload: Upload, previous: UsedLabels) -> None:
        """Call this after the machine has accepted it. `previous` were its used labels before."""
        if (used := self._machine.used_labels) != previous:
            self.history.add_update(upload, _count_labels(upload), previous, used)
        self._start_check()

    async def save_history(self) -> None:
        with contextlib.suppress(OSError):  # then storing the next update repeats it
            async with self._dropper.lock:
                await self._context.disk.run(self.history.save_changes)

    def _start_check(self) -> None:
        if self.history.may_be_undone(self._command_version) and self._machine.begin_use_check():
            self._tasks.create_task(self._check_use(self._command_version))

    async def _check_use(self, command_version: int) -> None:
        round_number = await self._find_counted_round()
        async with self._dropper.lock:
            arguments = (round_number, command_version, self._machine.used_labels)
            used = await self._context.disk.run(self._rewind_labels, *arguments)
            self._machine.finish_use_check(used)
        self._start_check()  # for a later command
        self._on_check_end()
        await self.save_history()

    async def _find_counted_round(self) -> int:
        """Return that of the newest update that no restore has undone, or 0."""
        for entries in reversed(self.history.list_timelines()):
            counted_count, undone_index = 0, len(entries)
            index = undone_index - 1  # most commands are no restore
            while counted_count < undone_index:
                upload = Upload(entries[index].round, self._context.config.id, 0, "", b"")
                # With no verdict, as from a pruned manifest, the box's own record stands.
                if (await self._fetch_verdict(upload)).state == "absent":
                    undone_index = index
                else:
                    counted_count = index + 1
                index = (counted_count + undone_index) // 2
            if counted_count:
                return entries[counted_count - 1].round
        return 0

    def _rewind_labels(
        self, round_number: int, command_version: int, previous: UsedLabels
    ) -> UsedLabels:
        used, evicted_count = self.history.rewind_labels(round_number, command_version, previous)
        if used != previous or evicted_count:
            logger.info("label_use_rewound", extra={"round": round_number})
            self._dropper.report_labels("disk", evicted_count, used.position + 1)
        return used


def _count_labels(upload: Upload) -> int:
    with contextlib.suppress(struct.error, msgspec.DecodeError, ValueError):  # the payload is lost
        return sum(read_record(upload.payload).example_counts)
    return 0
