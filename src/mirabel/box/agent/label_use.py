"""Keeps the box's record of used labels equal to the fleet's.

After a restore the fleet has counted fewer of them, and after the return of an old disk, more.
"""

import asyncio
import contextlib
import logging
import struct
from collections.abc import Awaitable, Callable

import msgspec

from mirabel.box.agent.byte_budget import Priority
from mirabel.box.agent.context import AgentContext
from mirabel.box.agent.label_drops import LabelDropper
from mirabel.box.agent.round_machine import RoundMachine
from mirabel.box.storage.label_index import LabelIndex
from mirabel.box.storage.label_log import find_log_end
from mirabel.box.storage.label_segments import pack_position
from mirabel.box.storage.outbox import LabelOutcomes
from mirabel.box.storage.update_history import UpdateHistory
from mirabel.common.backoff import generate_backoffs
from mirabel.common.files import Bytes
from mirabel.learning.exchange.updates import read_record, replace_record
from mirabel.learning.training.unused_labels import UsedLabels
from mirabel.wire.boxes import CountedLabels, UploadStatus
from mirabel.wire.client import RefusedError, ReplicaFailedError, UnavailableError, Upload

logger = logging.getLogger(__name__)

_PAYLOAD_ERRORS = (struct.error, msgspec.DecodeError, ValueError)
_QUERY_PERIOD_FRACTION = 0.25  # training waits no longer for the counted labels
_QUERY_BYTES = 700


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
        """`machine` must have had no directive yet."""
        self._context = context
        self._machine = machine
        self._dropper = dropper
        self._tasks = tasks
        self._fetch_verdict = fetch_verdict
        self._on_check_end = on_check_end
        self._history = UpdateHistory(context.config.data_dir, context.config.id)
        self._command_version = 0
        self._index, self._stored_round = LabelIndex(context.config.data_dir), machine.key.round
        self._start_position = pack_position(find_log_end(context.config.data_dir))
        self._may_be_old_disk = self._has_earlier_labels(machine.used_labels)
        # Of the stored update. In a cohort, its own counts are lower.
        self._label_count = self._index.count_labels(machine.used_labels, machine.next_used_labels)

    def accept_command_version(self, command_version: int) -> None:
        """Call this after the machine has accepted each directive."""
        self._command_version = command_version
        self._start_check()

    def accept_verdict(self, upload: Upload, previous: UsedLabels) -> None:
        """Call this after the machine has accepted it. `previous` were its used labels before."""
        label_count = max(self._label_count, _count_labels(upload))  # the index may lack some
        self._history.add_update(upload, label_count, previous, self._machine.used_labels)
        self._start_check()

    def prepare_update(self, payload: Bytes, labels: LabelOutcomes) -> Bytes:
        """On the disk thread, return what to store in place of `payload`. Raise `OSError`."""
        self._history.save_changes()
        self._label_count = self._index.count_labels(*labels)
        if marks := self._index.create_marks(*labels):
            with contextlib.suppress(*_PAYLOAD_ERRORS):
                return replace_record(payload, label_marks=marks)
        return payload

    async def save_history(self) -> None:
        with contextlib.suppress(OSError):  # then storing the next update repeats it
            async with self._dropper.lock:
                await self._context.disk.run(self._history.save_changes)

    def _start_check(self) -> None:
        is_due = self._may_be_old_disk or self._history.may_be_undone(self._command_version)
        if is_due and self._machine.begin_use_check():
            self._tasks.create_task(self._check_use(self._command_version))

    async def _check_use(self, command_version: int) -> None:
        disk, round_number = self._context.disk, None
        if self._history.may_be_undone(command_version):
            round_number = await self._find_counted_round()
        counted = await self._fetch_counted_labels()
        async with self._dropper.lock:
            used = self._machine.used_labels
            if round_number is not None:
                used = await disk.run(self._rewind_labels, round_number, command_version, used)
            if counted.last_round:
                used = await disk.run(self._use_counted_labels, counted, used)
            self._machine.finish_use_check(used)
        self._start_check()  # for a later command
        self._on_check_end()
        await self.save_history()

    async def _find_counted_round(self) -> int:
        """Return that of the newest update that no restore has undone, or 0."""
        for entries in reversed(self._history.list_timelines()):
            counted_count, undone_index = 0, len(entries)
            index = undone_index - 1  # most commands are no restore
            while counted_count < undone_index:
                upload = Upload(entries[index].round, self._context.config.id, 0, "", b"")
                # With no verdict, as from a pruned manifest, the box's own record stands.
                status = await self._fetch_verdict(upload)
                # An update that was absent before has a reason only if its round was undone.
                if status.state == "absent" and (entries[index].has_counted or status.reason):
                    undone_index = index
                else:
                    counted_count = index + 1
                index = (counted_count + undone_index) // 2
            if counted_count:
                return entries[counted_count - 1].round
        return 0

    async def _fetch_counted_labels(self) -> CountedLabels:
        """Ask once after each start for the counted updates that followed the stored one."""
        context, is_due, self._may_be_old_disk = self._context, self._may_be_old_disk, False
        timeout_s = _QUERY_PERIOD_FRACTION * context.config.fleet.round_period_s
        if is_due and context.budget.allows_transfer(Priority.REPORT, _QUERY_BYTES):
            with contextlib.suppress(TimeoutError, RefusedError, ReplicaFailedError):
                async with asyncio.timeout(timeout_s):
                    for backoff_s in generate_backoffs(timeout_s / 100, timeout_s / 4):
                        try:
                            return await context.client.read_counted_labels(self._stored_round)
                        except ReplicaFailedError:
                            raise
                        except UnavailableError:
                            await asyncio.sleep(backoff_s)
        return CountedLabels()

    def _use_counted_labels(self, counted: CountedLabels, previous: UsedLabels) -> UsedLabels:
        used = previous.drop_labels(self._index.find_marked_position(counted.marks))
        details = {"round": counted.last_round, "stored_round": self._stored_round}
        logger.warning("disk_is_outdated", extra=details)
        if self._has_earlier_labels(used):
            logger.warning("label_use_unknown", extra={"reason": "the disk lacks later updates"})
        return used

    def _has_earlier_labels(self, used: UsedLabels) -> bool:
        return self._index.has_unused_labels(used, self._start_position)

    def _rewind_labels(
        self, round_number: int, command_version: int, previous: UsedLabels
    ) -> UsedLabels:
        used, evicted_count = self._history.rewind_labels(round_number, command_version, previous)
        if used != previous or evicted_count:
            logger.info("label_use_rewound", extra={"round": round_number})
            self._dropper.report_labels("disk", evicted_count, used.position + 1)
        return used


def _count_labels(upload: Upload) -> int:
    with contextlib.suppress(*_PAYLOAD_ERRORS):  # the payload is lost
        return sum(read_record(upload.payload).example_counts)
    return 0
