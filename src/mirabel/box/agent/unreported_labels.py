"""Carries the live error's counts across a boot, if no replica had acknowledged them.

The counts are in the label log already. While reports fail, and at a stop, a file says where the
unacknowledged ones begin. So a report that succeeds writes nothing.
"""

import contextlib
import os

import msgspec

from mirabel.box.agent.context import AgentContext
from mirabel.box.storage.label_log import LabelLogReader, find_log_end
from mirabel.box.storage.label_segments import LogPosition, pack_position
from mirabel.common.files import remove_obsolete_file, write_atomically


class UnreportedLabels:
    def __init__(self, context: AgentContext) -> None:
        self._context, self._state = context, context.shared_state
        self._path = context.config.data_dir / "unreported_labels.json"
        self._start = self._sampled_end = self._state.get_label_log_end()
        self._sequence: int | None = None
        self._is_stored = os.path.exists(self._path)  # noqa: PTH110 (pathlib raises on EIO)
        self._log_end = find_log_end(context.config.data_dir) if self._is_stored else self._start

    async def restore_counts(self) -> None:
        """Call this before the first report. Only a boot's first agent adds the counts."""
        if self._is_stored and not self._state.live_count_ledger.read():
            self._state.live_count_ledger.write(msgspec.msgpack.encode({}))
            await self._context.disk.run(self._add_counts)

    def record_sample(self, sequence: int) -> None:
        """Call this with `LiveCountLedger.attach_counts`, which reads each sample's counts once."""
        if sequence != self._sequence:
            self._sequence, self._sampled_end = sequence, self._state.get_label_log_end()

    def record_acknowledgement(self) -> None:
        self._start = self._sampled_end
        if self._is_stored:
            self._is_stored = False
            self._context.disk.submit(lambda: remove_obsolete_file(self._path))

    def store_position(self) -> None:
        """Call this after a failed report, and at a stop."""
        if not self._is_stored:
            self._is_stored, content = True, msgspec.json.encode(self._start)
            self._context.disk.submit(lambda: self._write_file(content))

    def _write_file(self, content: bytes) -> None:
        with contextlib.suppress(OSError):
            write_atomically(self._path, content, durable=False)

    def _add_counts(self) -> None:
        try:
            start = msgspec.json.decode(self._path.read_bytes(), type=LogPosition)
        except (OSError, ValueError):
            return
        reader = LabelLogReader(self._context.config.data_dir, start.segment_number)
        for record in reader.read_records(self._log_end):
            if record.position > pack_position(start):
                rows = record.examples
                columns = (rows.versions, rows.variants, rows.task_indices, rows.is_wrong)
                for row in zip(*(column.tolist() for column in columns), strict=True):
                    self._state.live_counters.add_label(*row)
