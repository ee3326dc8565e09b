"""The labels that were used after each counted update, so that a restore's rounds can be undone.

A restore keeps the rounds up to its backup. So among the updates between two restores, those that
still count come first, and the newest of them decides which labels are used.
"""

import itertools
import logging
import zlib
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np
from msgspec.structs import replace

from mirabel.box.storage.label_index import LabelIndex
from mirabel.box.storage.label_log import LabelLogReader
from mirabel.box.storage.outbox import Outbox
from mirabel.common.files import write_atomically
from mirabel.learning.training.position_ranges import POSITION_MAX, merge_ranges
from mirabel.learning.training.unused_labels import UsedLabels
from mirabel.wire.client import Upload

logger = logging.getLogger(__name__)

_ENTRY_COUNT_MAX = 1024
_EXCEPTION_BYTES_MAX = 64 << 10  # older entries keep only the position of their first unused label


class HistoryEntry(msgspec.Struct, frozen=True, array_like=True):
    round: int  # 0 for the state before the oldest update
    used: UsedLabels  # after the update
    label_total: int  # of this update and those that it followed
    timeline: int = 0  # the number of restores that had undone updates before it
    is_exact: bool = True  # otherwise `used` lacks labels that have counted
    has_counted: bool = True  # otherwise it stands for earlier updates, of which no record exists


class _History(msgspec.Struct, frozen=True):
    format_version: Literal[1]
    box_id: str
    entries: tuple[HistoryEntry, ...] = ()
    current_round: int = 0  # of the entry that the used labels continue
    timeline: int = 0
    checked_version: int = 0  # no command up to this version has undone that entry


class UpdateHistory:
    """Changes are in memory until `save_changes`, which must precede the next stored update."""

    def __init__(self, data_dir: Path, box_id: str) -> None:
        self._data_dir, self._path = data_dir, data_dir / "update_history"
        self._history = self._saved = self._read_file(box_id)
        self._rewound: UsedLabels | None = None  # the stored update does not have them yet

    def may_be_undone(self, command_version: int) -> bool:
        """`command_version` is as in `ModelPointer`."""
        return bool(self._history.entries) and command_version > self._history.checked_version

    def list_timelines(self) -> list[list[HistoryEntry]]:
        """Return the updates between restores, oldest first."""
        groups = itertools.groupby(self._history.entries[1:], lambda entry: entry.timeline)
        return [list(entries) for _, entries in groups]

    def add_update(
        self, upload: Upload, label_count: int, previous: UsedLabels, used: UsedLabels
    ) -> None:
        """Record the verdict on `upload`, which has made `previous` into `used`.

        A repeat changes nothing.
        """
        history = self._history
        if used == previous and (history.entries or used == UsedLabels()):
            return
        if not history.entries:
            origin = HistoryEntry(0, UsedLabels(), 0, is_exact=previous == UsedLabels())
            history = replace(history, entries=(origin,))
        if upload.round <= history.entries[-1].round:
            return
        has_counted = used != previous
        total = _find_entry(history, history.current_round).label_total + label_count * has_counted
        used = UsedLabels(used.position, used.exceptions, gaps=used.gaps)
        entry = HistoryEntry(upload.round, used, total, history.timeline, has_counted=has_counted)
        self._history = replace(
            history,
            entries=_limit_entries([*history.entries, entry]),
            current_round=upload.round,
            checked_version=max(history.checked_version, upload.base_version),
        )

    def rewind_labels(
        self, round_number: int, command_version: int, used: UsedLabels
    ) -> tuple[UsedLabels, int]:
        """Undo the updates after that of `round_number`, which is 0 if none counts any more.

        Return what replaces `used`, and the number of their labels that the log has evicted.
        """
        self._history = history = replace(self._history, checked_version=command_version)
        if round_number == history.current_round:
            return used, 0
        kept, current = (_find_entry(history, x) for x in (round_number, history.current_round))
        if not kept.is_exact:
            logger.warning("label_use_unknown", extra={"reason": "the backup precedes its record"})
        logged = np.array(self._list_logged_positions(), np.int64)
        # As exceptions, the labels keep their place in an eviction, also in a compacted segment.
        later = kept.used.list_exceptions()
        positions = np.concatenate([logged, used.list_exceptions(), later[later > used.position]])
        gaps = kept.used.find_unused_ranges(used.gaps) + used.find_unused_ranges(kept.used.gaps)
        rewound = UsedLabels.create(
            max(used.position, kept.used.position),
            np.unique(positions[kept.used.find_unused(positions)]),
            merge_ranges(gaps),
        )
        is_undone = kept.used.find_unused(logged) & ~current.used.find_unused(logged)
        evicted_count = max(current.label_total - kept.label_total - int(is_undone.sum()), 0)
        self._rewound = rewound._replace(dropped_count=0)
        self._history = replace(history, current_round=round_number, timeline=history.timeline + 1)
        return self._rewound, evicted_count + rewound.dropped_count

    def save_changes(self) -> None:
        """Raise `OSError`."""
        if self._rewound is not None:
            Outbox(self._data_dir).replace_used_labels(self._rewound)
            self._rewound = None
        if (history := self._history) is not self._saved:
            content = zlib.compress(msgspec.msgpack.encode(history), 1)  # it adds a checksum
            write_atomically(self._path, content, mode=0o600)
            self._saved = history

    def _list_logged_positions(self) -> list[int]:
        """Include the labels of lost segments, which the log's audit reports."""
        positions = set(LabelIndex(self._data_dir).list_positions(0, POSITION_MAX))
        for record in LabelLogReader(self._data_dir).read_records():
            positions.update(range(record.position + 1 - len(record.examples), record.position + 1))
        return list(positions)

    def _read_file(self, box_id: str) -> _History:
        try:
            content = zlib.decompress(self._path.read_bytes())
            if (history := msgspec.msgpack.decode(content, type=_History)).box_id == box_id:
                return history
        except FileNotFoundError:
            pass
        except (OSError, ValueError, zlib.error) as error:
            logger.error("update_file_corrupt", extra={"path": self._path, "error": str(error)})
        return _History(1, box_id)


def _find_entry(history: _History, round_number: int) -> HistoryEntry:
    return next(entry for entry in history.entries if entry.round == round_number)


def _limit_entries(entries: list[HistoryEntry]) -> tuple[HistoryEntry, ...]:
    if len(entries) > _ENTRY_COUNT_MAX:
        entries[:2] = [HistoryEntry(0, UsedLabels(), entries[1].label_total, is_exact=False)]
    byte_count = 0
    for index in reversed(range(len(entries))):
        used = entries[index].used
        byte_count += len(used.exceptions)
        if used.exceptions and byte_count > _EXCEPTION_BYTES_MAX:
            prefix = UsedLabels(used.get_first_unused_position() - 1)
            entries[index] = replace(entries[index], used=prefix, is_exact=False)
    return tuple(entries)
