"""Answered frames on disk, for labels that come after the memory has dropped them.

The store is a directory of segments, each of which is deleted whole. No answer waits for an fsync.
The store's uptime is the time for which it has been open, summed over all boots. Every file's name
is an uptime, so a boot continues from the greatest.

Only wall clocks measure the time for which the box was off. Of the box's and a coordinator's, the
later one dates a segment and the earlier one expires it, so one wrong clock deletes nothing.
"""

import contextlib
import errno
import functools
import logging
import math
import os
import shutil
import time
import zlib
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, NamedTuple

import msgspec
import numpy as np

from mirabel.box.storage.frame_segments import (
    FORMAT_1_INDEX_SUFFIX,
    INDEX_SUFFIX,
    RECORD_BYTES,
    RECORD_CHARGE_BYTES,
    SET_CLOCK_MIN_S,
    Record,
    Segment,
)
from mirabel.box.storage.label_tokens import hash_id, hash_token
from mirabel.box.storage.recent_answers import ANSWER_COUNT_MAX_PER_ID, AnsweredRequest
from mirabel.common.files import sync_directory
from mirabel.common.structs import PositiveFloat, PositiveInt, Settings
from mirabel.learning.model.detections import pack_labels

logger = logging.getLogger(__name__)

NO_SPACE_ERRORS = (errno.ENOSPC, errno.EDQUOT)

_SEGMENT_COUNT = 16
_BOOT_SEGMENT_COUNT_MAX = 128  # from this many segments on, a boot may continue the newest
_GROUP_BYTES_MAX = 64 << 10  # of requests that share an append
_BURST_S = 60.0  # of `write_bytes_per_s_max`
_CLOCK_STEP_MIN_S = 60.0  # a smaller change of the wall clock is not worth a write
_RETRY_INTERVAL_S = 60.0  # for a failed deletion or read of an index, since a failure may be slow
_UPTIME_SUFFIX = ".uptime"  # of an empty file, which can be renamed on a full disk
_UPTIME_INTERVAL_S = 10.0  # a crash loses this much uptime
_FORMAT_1_TOMBSTONE_SUFFIX = ".deleted"
_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")

_read_boot_clock = functools.partial(time.clock_gettime, time.CLOCK_BOOTTIME)  # runs in a suspend


class FrameSettings(Settings, frozen=True):
    """The `[server.stored_frames]` table."""

    sample_fraction: Annotated[float, msgspec.Meta(gt=0, le=1)] = 1.0
    expiry_s: PositiveFloat = 86_400.0
    bytes_max: Annotated[int, msgspec.Meta(ge=1 << 16, le=1 << 40)] = 1 << 30
    write_bytes_per_s_max: PositiveInt = 256 << 10


class StoredAnswer(NamedTuple):
    """One task's answer, without its rows."""

    record: Record
    segment: Segment
    labelled_tasks: int  # a bitmask, as in `AnsweredRequest`

    @property
    def task_indices(self) -> tuple[int, ...]:
        return (self.record.task_index,)

    @property
    def row_count(self) -> int:
        return self.record.row_count


@dataclass(slots=True)
class _Group:
    """The requests of one append."""

    requests: list[tuple[AnsweredRequest, int, int, list[bytes]]]  # with the hashes and answers
    skipped_count: int = 0
    data_bytes: int = 0
    record_count: int = 0

    def count_bytes(self, record_bytes: int) -> int:
        return self.data_bytes + record_bytes * self.record_count


def remove_frames(data_dir: Path) -> None:
    shutil.rmtree(data_dir / "frames", ignore_errors=True)
    _remove_obsolete_files([data_dir / "request_checksums"])


class FrameStore:
    """For one thread. Any method may block on the disk, and may raise `OSError`."""

    def __init__(
        self,
        data_dir: Path,
        settings: FrameSettings,
        row_bytes: int,
        read_coordinator_clock: Callable[[], float | None] = lambda: None,
        read_wall_clock: Callable[[], float] = time.time,
        read_monotonic_clock: Callable[[], float] = _read_boot_clock,
    ) -> None:
        self._directory = data_dir / "frames"
        self._settings = settings
        self._row_bytes = row_bytes
        self._read_coordinator_clock = read_coordinator_clock
        self._read_wall_clock = read_wall_clock
        self._read_monotonic_clock = read_monotonic_clock
        self._directory.mkdir(mode=0o700, exist_ok=True)
        paths = sorted(self._directory.glob("[0-9]" * 12 + ".*"))
        now_s = int(paths[-1].name[:12]) / 1000 if paths else 0.0
        self._uptime_offset_s = now_s - read_monotonic_clock()
        self._uptime_path = max(self._directory.glob(f"*{_UPTIME_SUFFIX}"), default=None)
        self._uptime_saved_at_s = self._allowed_at_s = now_s
        self._boot_id = _read_boot_id()
        self._saved_time_s = -math.inf  # the wall time at which an earlier boot saved the uptime
        with contextlib.suppress(OSError):
            if self._uptime_path is not None:
                self._saved_time_s = self._uptime_path.stat().st_mtime
        suffixes = self._uptime_path.suffixes if self._uptime_path else []
        self._has_rebooted = len(suffixes) == 2 and suffixes[0] != f".{self._boot_id}"
        self._allowed_bytes = _BURST_S * settings.write_bytes_per_s_max
        self.stored_count = self.skipped_count = 0  # requests
        self._segments = _list_segments(paths)
        self._failed_segment: Segment | None = None
        self._read_retry_at_s = -math.inf
        self._load_indices()
        self._needs_directory_sync = False
        for segment in self._segments[-2:]:  # a killed server has left them in the page cache
            segment.needs_sync = True
        used_paths = {path for s in self._segments for path in (s.index_path, s.data_path)}
        _remove_obsolete_files(
            [path for path in paths if path not in used_paths and path != self._uptime_path]
            + [self._directory / "incomplete", data_dir / "request_checksums"]  # of format 1
        )
        self.delete_expired()

    def count_bytes(self) -> int:
        """Any thread may call this."""
        return sum(segment.count_bytes() for segment in self._segments.copy())

    def has_unreadable_index(self) -> bool:
        """If so, `find_answers` may omit a stored answer. Any thread may call this."""
        return not all(segment.is_loaded for segment in self._segments.copy())

    def add_requests(self, requests: Iterable[AnsweredRequest]) -> None:
        """Small requests share an append. After an error, only the first ones have been counted."""
        settings, now_s = self._settings, self._read_uptime()
        rate = settings.write_bytes_per_s_max
        refilled_bytes = self._allowed_bytes + rate * (now_s - self._allowed_at_s)
        self._allowed_bytes, self._allowed_at_s = min(refilled_bytes, _BURST_S * rate), now_s
        group = _Group([])
        group_bytes_max = min(_GROUP_BYTES_MAX, settings.bytes_max // _SEGMENT_COUNT**2)
        for request in requests:
            id_hash, token_hash = hash_id(request.id), hash_token(request.token)
            if group.count_bytes(RECORD_CHARGE_BYTES) + len(request.inputs) > group_bytes_max:
                self._append_group(group)
                group = _Group([])
            # Sampling by a unique id keeps all of a frame's requests, or none.
            sample_hash = id_hash if request.has_unique_id else token_hash
            allowed_bytes = self._allowed_bytes - group.count_bytes(RECORD_BYTES)
            if sample_hash < settings.sample_fraction * 2**64 and (
                len(request.inputs) <= min(allowed_bytes, settings.bytes_max // 2)
            ):
                parts = [pack_labels(request.get_answers(index)) for index in request.task_indices]
                group.requests.append((request, id_hash, token_hash, parts))
                group.data_bytes += len(request.inputs) + sum(map(len, parts))
                group.record_count += len(parts)
            else:
                group.skipped_count += 1
        self._append_group(group)

    def find_answers(self, hashes: Sequence[int]) -> dict[int, list[StoredAnswer] | None]:
        """Return, newest first, the answers for each `hash_token` or `hash_id` that has any.

        A hash with an unreadable record has None. `hashes` must be distinct.
        """
        self._load_indices()
        found: dict[int, list[StoredAnswer] | None] = {}
        marks: dict[int, int] = {}  # the labelled tasks, by the token's hash
        queries = np.array(hashes, np.uint64)
        for segment in reversed([s for s in self._segments if not self._is_expired(s)]):
            for index, positions in segment.hashes.find_positions(queries).items():
                if (answers := found.setdefault(hashes[index], [])) is None:
                    continue
                try:
                    for record in segment.read_records(positions):
                        if len(answers) == ANSWER_COUNT_MAX_PER_ID:
                            break
                        labelled_tasks = marks.get(record.token_hash, 0)
                        if not record.row_count:
                            marks[record.token_hash] = labelled_tasks | 1 << record.task_index
                        elif hashes[index] in (record.token_hash, record.id_hash):
                            answers.append(StoredAnswer(record, segment, labelled_tasks))
                except OSError as error:
                    _log_failure(error)
                    found[hashes[index]] = None
        return found

    def read_rows(self, answer: StoredAnswer) -> tuple[bytes, list[int]] | None:
        return answer.segment.read_rows(answer.record, self._row_bytes)

    def mark_labelled(self, marks: list[Record]) -> None:
        self._free_space(RECORD_CHARGE_BYTES * len(marks))
        self._append_records(self._get_open_segment(), marks, b"")

    def delete_expired(self) -> None:
        """Delete the segments whose age is `expiry_s`, by both wall clocks or by the uptime."""
        self._follow_wall_clock()
        for segment in list(filter(self._is_expired, self._segments)):
            self._delete_segment(segment)

    def evict_oldest_frames(self) -> None:
        """Free a sixteenth of the store's bytes."""
        self._evict_segments(self.count_bytes() * (1 - 1 / _SEGMENT_COUNT))

    def sync_files(self, is_final: bool = False) -> None:
        """Also save the uptime. A failure can lose only frames that were never synced."""
        now_s = self._read_uptime()
        if is_final or (self._segments and now_s - self._uptime_saved_at_s >= _UPTIME_INTERVAL_S):
            self._uptime_saved_at_s = now_s
            with contextlib.suppress(OSError):  # the next interval retries it
                self._save_uptime(now_s)
        errors = []
        for segment in self._segments:
            try:
                if segment.needs_sync:
                    segment.sync_files()
            except OSError as error:
                errors.append(error)
        if self._needs_directory_sync:
            with contextlib.suppress(FileNotFoundError):
                sync_directory(self._directory)
            self._needs_directory_sync = False
        if errors:
            raise errors[0]

    def _read_uptime(self) -> float:
        return self._read_monotonic_clock() + self._uptime_offset_s

    def _save_uptime(self, uptime_s: float) -> None:
        # Without this boot's id, a restart of the program distrusts the clock too.
        is_unconfirmed = self._read_coordinator_clock() is None and self._may_clock_be_behind()
        boot_id = "unconfirmed" if is_unconfirmed else self._boot_id
        path = self._directory / f"{round(1000 * uptime_s):012d}.{boot_id}{_UPTIME_SUFFIX}"
        if self._uptime_path is not None and self._uptime_path.exists():
            self._uptime_path.rename(path)
        else:
            path.touch()
        self._uptime_path = path
        self._needs_directory_sync = True
        time_s = self._read_coordinator_clock() or max(self._read_wall_clock(), self._saved_time_s)
        os.utime(path, (time_s, time_s))

    def _load_indices(self) -> None:
        if (now_s := self._read_uptime()) >= self._read_retry_at_s:
            self._read_retry_at_s = now_s + _RETRY_INTERVAL_S
            for segment in self._segments:
                try:
                    if not segment.is_loaded:
                        segment.load_index(self._settings.expiry_s / _SEGMENT_COUNT)
                except OSError as error:
                    _log_failure(error)

    def _get_age_s(self, segment: Segment) -> float:
        uptime_age_s = round(self._read_uptime() - segment.started_at_uptime_s, 3)
        if not segment.uses_wall_clock or (now_s := self._read_coordinator_clock()) is None:
            return uptime_age_s
        if SET_CLOCK_MIN_S <= (box_time_s := self._read_wall_clock()) < now_s:
            now_s = box_time_s
        return max(uptime_age_s, now_s - segment.started_at_s)

    def _read_later_clock(self) -> float:
        """Return the uptime, which is like an unset clock, if the only clock may be behind."""
        time_s = self._read_wall_clock()
        if (coordinator_time_s := self._read_coordinator_clock()) is not None:
            return max(time_s, coordinator_time_s)
        return self._read_uptime() if self._may_clock_be_behind() else time_s

    def _may_clock_be_behind(self) -> bool:
        time_s = self._read_wall_clock()
        is_behind = time_s < self._saved_time_s - _CLOCK_STEP_MIN_S
        # A box with no real-time clock starts from the time of its shutdown.
        off_duration_s = time_s - self._read_monotonic_clock() - self._saved_time_s
        return is_behind or (self._has_rebooted and off_duration_s < _CLOCK_STEP_MIN_S)

    def _is_expired(self, segment: Segment) -> bool:
        return self._get_age_s(segment) >= self._settings.expiry_s

    def _follow_wall_clock(self) -> None:
        """When the clock is set, correct the times that this boot or an unset clock wrote."""
        offset_s = self._read_later_clock() - self._read_uptime()
        for segment in self._segments:
            if segment.uses_wall_clock or not segment.is_loaded:
                continue
            started_at_s = segment.started_at_uptime_s + offset_s
            if abs(started_at_s - segment.started_at_s) >= _CLOCK_STEP_MIN_S:
                segment.started_at_s = started_at_s
                with contextlib.suppress(OSError):
                    segment.write_header()

    def _delete_segment(self, segment: Segment) -> None:
        """A segment that cannot be deleted still counts against `bytes_max`."""
        if (now_s := self._read_uptime()) < segment.deletion_retry_at_s:
            return
        try:
            segment.delete_files()
        except OSError as error:
            segment.deletion_retry_at_s = now_s + _RETRY_INTERVAL_S
            _log_failure(error)
        else:
            self._segments.remove(segment)
            self._needs_directory_sync = True

    def _evict_segments(self, bytes_max: float) -> bool:
        """Delete the oldest segments that can be. Return whether at most `bytes_max` remain."""
        for segment in self._segments.copy():
            if self.count_bytes() <= bytes_max:
                return True
            self._delete_segment(segment)
        return self.count_bytes() <= bytes_max

    def _free_space(self, byte_count: int) -> None:
        bytes_max = self._settings.bytes_max
        if not self._evict_segments(max(bytes_max - byte_count, 0)):
            raise OSError(f"segments that cannot be deleted fill bytes_max={bytes_max}")

    def _get_open_segment(self) -> Segment:
        """A boot starts a segment, since setting the clock corrects only this boot's segments."""
        settings, wall_time_s = self._settings, self._read_later_clock()
        number = round(1000 * self._read_uptime())
        if self._segments:
            newest = self._segments[-1]
            age_s = max(self._get_age_s(newest), abs(wall_time_s - newest.started_at_s))
            has_many_segments = len(self._segments) >= _BOOT_SEGMENT_COUNT_MAX
            may_continue = has_many_segments and self._read_coordinator_clock() is not None
            if (
                newest is not self._failed_segment
                and (may_continue or not newest.is_from_earlier_boot)
                and age_s * _SEGMENT_COUNT < settings.expiry_s
                and newest.count_bytes() * _SEGMENT_COUNT < settings.bytes_max
                and newest.is_appendable()
            ):
                return newest
            if (missing_ms := int(newest.index_path.stem) + 1 - number) > 0:
                number += missing_ms
                self._uptime_offset_s += missing_ms / 1000
        self._directory.mkdir(mode=0o700, exist_ok=True)  # it may have been deleted
        self._segments.append(
            Segment(self._directory / f"{number:012d}{INDEX_SUFFIX}", wall_time_s)
        )
        self._needs_directory_sync = True
        return self._segments[-1]

    def _append_group(self, group: _Group) -> None:
        if group.requests:
            self._free_space(group.count_bytes(RECORD_CHARGE_BYTES))
            segment, records, data = self._get_open_segment(), [], bytearray()
            for request, id_hash, token_hash, parts in group.requests:
                inputs_offset = segment.data_bytes + len(data)
                inputs_checksum = zlib.crc32(request.inputs)
                data += request.inputs
                provenance = (request.variant, request.row_count, request.version)
                for task_index, answers in zip(request.task_indices, parts, strict=True):
                    offsets = (inputs_offset, segment.data_bytes + len(data))
                    fields = (id_hash, task_index, *provenance, *offsets)
                    unchecked = Record(*fields, 0, token_hash)
                    checksum = unchecked.compute_checksum(inputs_checksum, answers)
                    records.append(Record(*fields, checksum, token_hash))
                    data += answers
            self._append_records(segment, records, data)
        self.stored_count += len(group.requests)
        self.skipped_count += group.skipped_count

    def _append_records(
        self, segment: Segment, records: list[Record], data: bytes | bytearray
    ) -> None:
        try:
            self._allowed_bytes -= segment.append_records(records, data)
        except OSError as error:
            if segment.record_count and error.errno not in NO_SPACE_ERRORS:
                self._failed_segment = segment  # another file may work
            elif error.errno == errno.ENOENT:
                self._segments.remove(segment)
            raise


def _read_boot_id() -> str:
    with contextlib.suppress(OSError):
        return _BOOT_ID_PATH.read_text()[:8]
    return "unknown"


def _list_segments(paths: list[Path]) -> list[Segment]:
    deleted_names = {path.stem for path in paths if path.suffix == _FORMAT_1_TOMBSTONE_SUFFIX}
    return [
        Segment(path, math.inf, is_loaded=False, is_from_earlier_boot=True)
        for path in paths
        if path.suffix in (INDEX_SUFFIX, FORMAT_1_INDEX_SUFFIX)
        and path.stem not in deleted_names
        and not os.path.isdir(path)  # noqa: PTH112 (`Path.is_dir` raises on a failing disk)
    ]


def _remove_obsolete_files(paths: Iterable[Path]) -> None:
    for path in paths:
        with contextlib.suppress(OSError):  # the next boot retries it
            path.unlink()


def _log_failure(error: OSError) -> None:
    logger.warning("stored_frames_failed", extra={"error": str(error)})
