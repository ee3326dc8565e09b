"""Answered frames on disk, for labels that come after the memory has dropped them.

The store is a directory of numbered segments, each an index of fixed-size records and a data file.
Both are appended to, and a segment is deleted whole, so no frame is written twice. Every
answered id gets a record, even if its frame is not kept: otherwise a label could reach another
frame with the same id. No answer waits for an fsync, and checksums expose a torn write.
"""

import contextlib
import hashlib
import itertools
import logging
import os
import shutil
import struct
import tempfile
import time
import zlib
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Annotated, BinaryIO, NamedTuple

import msgspec
import numpy as np

from mirabel.box.storage.hash_filter import HashFilter
from mirabel.box.storage.hash_index import HashIndex
from mirabel.box.storage.recent_answers import ANSWER_COUNT_MAX_PER_ID, AnsweredRequest
from mirabel.box.storage.segment_deleter import TOMBSTONE_SUFFIX, SegmentDeleter, can_delete_file
from mirabel.common.files import sync_directory, write_atomically
from mirabel.common.structs import PositiveFloat, PositiveInt, Settings

logger = logging.getLogger(__name__)

FORMAT_VERSION = 1

_SEGMENT_COUNT = 16
_SEGMENT_COUNT_MAX = 256  # see `_get_append_segment`
_HEADER = struct.Struct("<Qd")  # the format's version, and the wall time of the first record
_RECORD = struct.Struct("<QBbHqqqI")
# Against `bytes_max` a record counts as this much, which bounds the memory of the ids' hashes.
_RECORD_CHARGE_BYTES = 256
_REPEATED_OFFSET = -2  # as `inputs_offset`: the id was answered again, which may have no record
_BURST_S = 60.0  # of `write_bytes_per_s_max`
_CLOCK_STEP_MIN_S = 60.0  # a smaller change of the wall clock is not worth a write
# An age so far beyond `expiry_s` more likely means a clock that was unset then, or is wrong now.
_EXCESS_AGE_MAX_S = 90 * 86_400.0
_RETRY_INTERVAL_S = 60.0  # for a failed deletion or read of an index, since a failure may be slow
_SYNC_TIMEOUT_S = 60.0  # after this, the file whose fsync fails counts as damaged


class FrameSettings(Settings, frozen=True):
    """The `[server.stored_frames]` table."""

    sample_fraction: Annotated[float, msgspec.Meta(gt=0, le=1)] = 1.0
    expiry_s: PositiveFloat = 86_400.0
    bytes_max: Annotated[int, msgspec.Meta(ge=1 << 16, le=1 << 40)] = 1 << 30
    write_bytes_per_s_max: PositiveInt = 256 << 10


class Record(NamedTuple):
    id_hash: int
    task_index: int
    variant: int = 0
    row_count: int = 0  # 0 marks the id's answer for this task as labelled
    version: int = 0
    inputs_offset: int = -1  # negative if the frame was not kept
    answers_offset: int = -1
    checksum: int = 0  # of the fields above, the inputs and the answers

    def compute_checksum(self, inputs_checksum: int, answers: bytes) -> int:
        return zlib.crc32(_RECORD.pack(*self[:-1], 0) + answers, inputs_checksum)


@dataclass(slots=True, eq=False)
class _Segment:
    index_path: Path
    started_at_s: float  # wall time
    opened_at_s: float  # monotonic time
    id_hashes: HashIndex
    is_from_earlier_boot: bool
    data_bytes: int = 0
    is_loaded: bool = True  # if False, the index was unreadable and `id_hashes` has only zeros
    is_data_evicted: bool = False  # only the index remains, since its ids may repeat older ones
    needs_initial_sync: bool = False  # its writer may have been killed
    unsynced_records: bytearray = field(default_factory=bytearray)  # a copy of the index's end

    @property
    def data_path(self) -> Path:
        return self.index_path.with_suffix(".data")

    @property
    def unsynced_offset(self) -> int:
        return _get_record_offset(len(self.id_hashes)) - len(self.unsynced_records)

    def is_intact(self) -> bool:
        """Return False if a file was deleted or truncated while the store was open."""
        index_bytes = _HEADER.size + _RECORD.size * len(self.id_hashes) if self.id_hashes else 0
        try:
            return self.index_path.stat().st_size >= index_bytes and (
                self.is_from_earlier_boot
                or self.is_data_evicted
                or self.data_path.stat().st_size >= self.data_bytes
            )
        except FileNotFoundError:
            return False

    def count_bytes(self) -> int:
        return self.data_bytes + _RECORD_CHARGE_BYTES * len(self.id_hashes)


class StoredAnswer(NamedTuple):
    """One task's answer, without its rows."""

    record: Record
    data_path: Path
    labelled_tasks: int  # a bitmask, as in `AnsweredRequest`

    @property
    def task_index(self) -> int:
        return self.record.task_index

    @property
    def row_count(self) -> int:
        return self.record.row_count

    @property
    def version(self) -> int:
        return self.record.version

    @property
    def variant(self) -> int:
        return self.record.variant


def hash_id(request_id: str) -> int:
    return int.from_bytes(hashlib.blake2b(request_id.encode(), digest_size=8).digest())


def remove_frames(data_dir: Path) -> None:
    shutil.rmtree(data_dir / "frames", ignore_errors=True)


class FrameStore:
    """For one thread. Any method may block on the disk, and may raise `OSError`."""

    def __init__(
        self,
        data_dir: Path,
        settings: FrameSettings,
        row_bytes: int,
        read_wall_clock: Callable[[], float] = time.time,
        read_monotonic_clock: Callable[[], float] = time.monotonic,
    ) -> None:
        self._directory = data_dir / "frames"
        self._settings = settings
        self._age_max_s = settings.expiry_s + _EXCESS_AGE_MAX_S
        self._row_bytes = row_bytes
        self._read_wall_clock = read_wall_clock
        self._read_monotonic_clock = read_monotonic_clock
        self._allowed_bytes = _BURST_S * settings.write_bytes_per_s_max
        self._allowed_at_s = read_monotonic_clock()
        self._open_segment: _Segment | None = None
        self._unsynced_paths: set[Path] = set()
        self._incomplete_path = self._directory / "incomplete"
        self.is_incomplete = False
        self._overdue_at_s: float | None = None  # monotonic; see `_is_oldest_expired`
        self.stored_count = self.skipped_count = 0  # requests
        self._segments: list[_Segment] = []
        self._deleter = SegmentDeleter(settings.bytes_max // _SEGMENT_COUNT)
        self._deletion_retry_at_s = self._read_retry_at_s = self._allowed_at_s
        self._sync_failed_at_s: float | None = None
        self.on_unsyncable_index: Callable[[], None] = self.delete_all  # it must empty the store
        self._directory.mkdir(mode=0o700, exist_ok=True)
        self._load_segments()
        self._sync_loaded_segments(2)
        if self._incomplete_path.exists():
            self.delete_all()
            self._incomplete_path.unlink()
        with contextlib.suppress(OSError):  # `FrameQueue` repeats this before each operation
            self.delete_segments()

    def count_bytes(self) -> int:
        return self._deleter.count_bytes() + sum(s.count_bytes() for s in self._segments)

    def count_segments(self) -> int:
        return len(self._segments)

    def add_requests(self, requests: Iterable[AnsweredRequest]) -> None:
        settings, now_s = self._settings, self._read_monotonic_clock()
        rate = settings.write_bytes_per_s_max
        refilled_bytes = self._allowed_bytes + rate * (now_s - self._allowed_at_s)
        self._allowed_bytes, self._allowed_at_s = min(refilled_bytes, _BURST_S * rate), now_s
        for request in requests:
            id_hash, inputs = hash_id(request.id), request.inputs
            # Sampling by the id keeps all of a frame's tasks, or none.
            is_kept = id_hash < settings.sample_fraction * 2**64 and (
                0 < len(inputs) <= min(self._allowed_bytes, settings.bytes_max // 2)
            )
            self._append_request(id_hash, request, is_kept)
            self.stored_count += is_kept
            self.skipped_count += not is_kept

    def find_answers(self, request_ids: Sequence[str]) -> dict[str, list[StoredAnswer]]:
        """Return the answers of each id that has any, newest first.

        An id from `mark_repeated` has `ANSWER_COUNT_MAX_PER_ID` answers, and so is ambiguous.
        An answer before an unreadable index has no frame, since its id may repeat there.
        """
        found: dict[str, list[StoredAnswer]] = {}
        marks = dict.fromkeys(request_ids, 0)  # the tasks whose newest answer is labelled
        for segment, positions_by_index in reversed(self._find_positions(request_ids)):
            is_hidden = not all(
                s.is_loaded for s in self._segments[self._segments.index(segment) :]
            )
            for index, positions in positions_by_index.items():
                request_id = request_ids[index]
                answers = found.setdefault(request_id, [])
                with segment.index_path.open("rb", buffering=0) as file:
                    for position in reversed(positions):
                        if len(answers) == ANSWER_COUNT_MAX_PER_ID:
                            break
                        if (record := _read_record(file, position)).row_count:
                            if is_hidden and record.inputs_offset >= 0:
                                record = record._replace(inputs_offset=-1)
                            answer = StoredAnswer(record, segment.data_path, marks[request_id])
                            answers.append(answer)
                            if record.inputs_offset == _REPEATED_OFFSET:
                                answers += [answer] * (ANSWER_COUNT_MAX_PER_ID - len(answers))
                        else:
                            marks[request_id] |= 1 << record.task_index
        return found

    def mark_labelled(self, keys: Iterable[tuple[str, int]]) -> None:
        """Each key is a request's id and a task's index."""
        marks = [Record(hash_id(request_id), task_index) for request_id, task_index in keys]
        self._append_records(self._get_append_segment(), marks, b"")

    def mark_repeated(self, request_ids: Sequence[str]) -> None:
        """Keep labels from the stored frames of `request_ids`, whose new answers have no record.

        This overwrites records, so it needs no free space, and writes nothing if the ids are new.
        """
        self.retry_failed_sync()
        if not request_ids:
            return
        self._delete_unreadable_segments()
        for segment, positions_by_index in self._find_positions(request_ids):
            self._mark_records_repeated(segment, itertools.chain(*positions_by_index.values()))

    def mark_lost(self, id_hashes: HashFilter) -> None:
        """Like `mark_repeated`, for the ids whose `hash_id` is in `id_hashes`."""
        self.retry_failed_sync()
        self._delete_unreadable_segments()
        self._delete_damaged_segments(self._segments)
        for segment in self._segments:
            if positions := segment.id_hashes.select_positions(id_hashes.match_hashes):
                self._mark_records_repeated(segment, positions)

    def read_rows(self, answer: StoredAnswer) -> tuple[bytes, list[int]] | None:
        """Return the inputs and the box's answers, or None if they have expired or are damaged."""
        record = answer.record
        if record.inputs_offset < 0:
            return None
        try:
            with answer.data_path.open("rb", buffering=0) as file:
                input_bytes = record.row_count * self._row_bytes
                if input_bytes > os.fstat(file.fileno()).st_size:
                    return None
                inputs = os.pread(file.fileno(), input_bytes, record.inputs_offset)
                answers = os.pread(file.fileno(), 8 * record.row_count, record.answers_offset)
        except OSError:
            return None
        if record.compute_checksum(zlib.crc32(inputs), answers) != record.checksum:
            return None
        return inputs, np.frombuffer(answers, "<i8").tolist()

    def delete_segments(self, extra_bytes: int = 0) -> None:
        """Enforce the expiry and the size limit, leaving room for `extra_bytes`."""
        segments, settings = self._segments, self._settings
        self._follow_wall_clock()
        if segments and self._read_wall_clock() - segments[-1].started_at_s > self._age_max_s:
            with contextlib.suppress(OSError):
                self._get_open_segment()  # its time bounds the age of the earlier segments
        now_s = self._read_monotonic_clock()
        if self._deleter.pending_bytes and (
            now_s >= self._deletion_retry_at_s or not self._has_space(extra_bytes)
        ):
            self._deletion_retry_at_s = now_s + _RETRY_INTERVAL_S
            self._deleter.retry_deletions()
        while segments:
            if self._is_oldest_expired() or len(segments) > _SEGMENT_COUNT_MAX:
                self._delete_oldest_segment()
            elif self._has_space(extra_bytes):
                return
            else:
                try:
                    self._evict_oldest_segment()
                except OSError:
                    if not self._can_free_space_by_deferring(extra_bytes):
                        raise
                    self._delete_oldest_segment()
        if self._deleter.pending_bytes and not self._has_space(extra_bytes):
            raise OSError(f"segments that cannot be deleted fill bytes_max={settings.bytes_max}")

    def evict_oldest_frames(self) -> None:
        """Free at least a sixteenth of the store's bytes."""
        bytes_max = self.count_bytes() * (1 - 1 / _SEGMENT_COUNT)
        while self._segments and self.count_bytes() > bytes_max:
            self._evict_oldest_segment()

    def delete_all(self) -> None:
        while self._segments:
            self._delete_oldest_segment()
        with contextlib.suppress(FileNotFoundError):
            sync_directory(self._directory)

    def mark_incomplete(self) -> bool:
        """Record that answered ids are missing. Until `sync_files`, a restart empties the store.

        Return False if the file that records it cannot be created.
        """
        if not self.is_incomplete:
            try:
                self._incomplete_path.touch()  # an empty file needs no free block
            except OSError:
                return False
            sync_directory(self._directory)
            self.is_incomplete = True
        return True

    def retry_failed_sync(self, is_draining: bool = False) -> None:
        """Write the unsynced records again, since Linux drops the writes whose fsync has failed."""
        if self._sync_failed_at_s is None:
            return
        is_timed_out = self._read_monotonic_clock() - self._sync_failed_at_s >= _SYNC_TIMEOUT_S
        try:
            self._delete_damaged_segments([s for s in self._segments if s.unsynced_records])
            for segment in self._segments:
                if segment.unsynced_records:
                    self._unsynced_paths.add(segment.index_path)
                    _rewrite_unsynced_records(segment)
            self._sync_segments()
        except OSError:
            if not (is_timed_out or is_draining):  # a drain ends before the timeout
                raise
            with contextlib.suppress(OSError):
                self.delete_segments()  # `expiry_s` holds however long the failure lasts
            _sync_temporary_file(self._directory)  # if no file can be synced, deletion is useless
            try:
                self._replace_unsynced_indices()
            except OSError:
                self.on_unsyncable_index()
            self._sync_failed_at_s = None

    def sync_files(self) -> None:
        """Make what was added durable. Every answered id must have been added or marked."""
        self.retry_failed_sync()
        self._sync_segments()
        if self._incomplete_path.exists():  # `unlink` fails on a read-only disk in either case
            self._incomplete_path.unlink()
            with contextlib.suppress(OSError):  # at worst, a power cut empties the store
                sync_directory(self._directory)
        self.is_incomplete = False
        self._sync_loaded_segments(1)

    def _replace_unsynced_indices(self) -> None:
        for segment in self._segments:
            if segment.unsynced_records:
                content = segment.index_path.read_bytes()[: segment.unsynced_offset]
                if len(content) < segment.unsynced_offset:
                    raise OSError(f"{segment.index_path} is truncated to {len(content)} bytes")
                header = _HEADER.pack(FORMAT_VERSION, segment.started_at_s)
                records = content[_HEADER.size :] + segment.unsynced_records
                write_atomically(segment.index_path, header + records)
                segment.unsynced_records.clear()

    def _sync_loaded_segments(self, segment_count: int) -> None:
        """Sync the newest `segment_count` that need it. No new id is written meanwhile."""
        for segment in [s for s in self._segments if s.needs_initial_sync][-segment_count:]:
            segment.needs_initial_sync = False
            for path in (segment.index_path, segment.data_path):
                with contextlib.suppress(OSError), path.open("rb") as file:
                    os.fsync(file.fileno())

    def _mark_records_repeated(self, segment: _Segment, positions: Iterable[int]) -> None:
        if segment.unsynced_records:  # `retry_failed_sync` must never overwrite a mark
            self._sync_segments()
        with segment.index_path.open("r+b", buffering=0) as file:
            for position in positions:
                offset = _get_record_offset(position)
                record = Record(*_RECORD.unpack(os.pread(file.fileno(), _RECORD.size, offset)))
                record = record._replace(inputs_offset=_REPEATED_OFFSET)
                os.pwrite(file.fileno(), _RECORD.pack(*record), offset)
            os.fsync(file.fileno())

    def _sync_segments(self) -> None:
        try:
            while self._unsynced_paths:
                with (
                    contextlib.suppress(FileNotFoundError),
                    self._unsynced_paths.pop().open("rb") as file,
                ):
                    os.fsync(file.fileno())
        except OSError:
            if self._sync_failed_at_s is None:
                self._sync_failed_at_s = self._read_monotonic_clock()
            self._open_segment = None
            raise
        self._sync_failed_at_s = None
        for segment in self._segments:
            segment.unsynced_records.clear()

    def _load_segments(self) -> None:
        paths = set(self._directory.glob("[0-9]" * 12 + ".*"))
        index_paths = sorted({self._directory / f"{path.name[:12]}.index" for path in paths})
        now_s = self._read_monotonic_clock()
        for path in reversed(index_paths):
            if path.with_suffix(TOMBSTONE_SUFFIX) in paths:
                break
            if path not in paths:
                continue
            try:
                self._segments.insert(0, _load_segment(path, now_s))
            except OSError as error:
                logger.warning("stored_frames_failed", extra={"error": str(error)})
                if not (segment := _create_unloaded_segment(path, now_s, self._settings.expiry_s)):
                    break  # older segments go too, since a lost id may repeat theirs
                self._segments.insert(0, segment)
        for path in sorted(set(index_paths) - {s.index_path for s in self._segments}):
            self._deleter.delete_segment(path)

    def _retry_failed_reads(self) -> None:
        for index, segment in enumerate(self._segments):
            if not segment.is_loaded:
                # A truncated index stays unloaded, because it has lost ids.
                with contextlib.suppress(OSError):
                    if segment.is_intact():
                        self._segments[index] = _load_segment(
                            segment.index_path, segment.opened_at_s
                        )
                self._read_retry_at_s = self._read_monotonic_clock() + _RETRY_INTERVAL_S

    def _delete_unreadable_segments(self) -> None:
        """Their records cannot be marked, so they must not be loaded later."""
        self._retry_failed_reads()
        while not all(segment.is_loaded for segment in self._segments):
            self._delete_oldest_segment()

    def _find_positions(
        self, request_ids: Sequence[str]
    ) -> list[tuple[_Segment, dict[int, list[int]]]]:
        """Return each segment that has any of `request_ids`, with their records by index."""
        if self._read_monotonic_clock() >= self._read_retry_at_s:
            self._retry_failed_reads()
        hashes = np.array([hash_id(request_id) for request_id in request_ids], np.uint64)
        found = {segment: segment.id_hashes.find_positions(hashes) for segment in self._segments}
        self._delete_damaged_segments([segment for segment in found if found[segment]])
        return [(segment, found[segment]) for segment in self._segments if found[segment]]

    def _has_space(self, extra_bytes: int) -> bool:
        return self.count_bytes() + extra_bytes <= self._settings.bytes_max

    def _can_free_space_by_deferring(self, extra_bytes: int) -> bool:
        """A deferred deletion frees only what `_RECORD_CHARGE_BYTES` adds to the files' sizes."""
        record_count = sum(len(segment.id_hashes) for segment in self._segments)
        excess_bytes = record_count * (_RECORD_CHARGE_BYTES - _RECORD.size)
        required_bytes = extra_bytes + self._settings.bytes_max // _SEGMENT_COUNT
        return self._has_space(required_bytes - excess_bytes) and can_delete_file(self._directory)

    def _evict_oldest_segment(self) -> None:
        """A deferred deletion frees no disk space, so deferring each one could empty the store."""
        try:
            self._delete_oldest_segment(can_defer=not self._deleter.pending_bytes)
        except OSError:
            if not self._evict_later_data():
                raise
            self._delete_oldest_segment()

    def _evict_later_data(self) -> bool:
        """Delete one data file between the oldest and the newest. Return False if none can be."""
        for segment in self._segments[1:-1]:
            if segment.data_bytes:
                with contextlib.suppress(OSError):
                    segment.data_path.unlink(missing_ok=True)
                    segment.data_bytes, segment.is_data_evicted = 0, True
                    return True
        return False

    def _delete_oldest_segment(self, can_defer: bool = True) -> None:
        segment = self._segments[0]
        if segment is self._open_segment:
            self._open_segment = None
        self._deleter.delete_segment(segment.index_path, can_defer)
        del self._segments[0]  # only now, so that a failed deletion is retried

    def _delete_damaged_segments(self, candidates: Iterable[_Segment]) -> None:
        """Older segments go too, since a lost id may repeat theirs."""
        damaged = [segment for segment in candidates if not segment.is_intact()]
        while damaged and damaged[-1] in self._segments:
            self._delete_oldest_segment()

    def _follow_wall_clock(self) -> None:
        """When the clock is set, correct the times that this boot wrote before."""
        offset_s = self._read_wall_clock() - self._read_monotonic_clock()
        for segment in reversed(self._segments):
            if segment.is_from_earlier_boot:
                break
            started_at_s = segment.opened_at_s + offset_s
            if abs(started_at_s - segment.started_at_s) >= _CLOCK_STEP_MIN_S:
                segment.started_at_s = started_at_s
                with contextlib.suppress(FileNotFoundError), segment.index_path.open("r+b") as file:
                    file.write(_HEADER.pack(FORMAT_VERSION, started_at_s))

    def _is_oldest_expired(self) -> bool:
        """A segment is overdue if the box was off, or if its clock is ahead.

        Such a clock gets one segment's duration to be corrected, or until the next boot.
        """
        expiry_s, now_s = self._settings.expiry_s, self._read_monotonic_clock()
        oldest, overdue_s = self._segments[0], self._get_oldest_age_s() - expiry_s
        if overdue_s < 0:
            self._overdue_at_s = None
            return False
        if overdue_s < _CLOCK_STEP_MIN_S or now_s - oldest.opened_at_s >= expiry_s:
            return True
        if self._overdue_at_s is None:
            expired_at_s, wall_s = oldest.started_at_s + expiry_s, self._read_wall_clock()
            if any(
                segment.is_from_earlier_boot and expired_at_s <= segment.started_at_s <= wall_s
                for segment in self._segments
            ):
                return True
            try:
                self._get_open_segment()  # its time shows the next boot that this one has waited
            except OSError:
                return True
            self._overdue_at_s = now_s
        return (now_s - self._overdue_at_s) * _SEGMENT_COUNT >= expiry_s

    def _get_oldest_age_s(self) -> float:
        """Segments are in order of age, so a wrong time in a later one cannot expire the oldest.

        If a time is in the future or implausibly old, the next segment's is a lower bound.
        """
        now_s = self._read_wall_clock()
        ages_s = (now_s - segment.started_at_s for segment in self._segments)
        wall_age_s = next((age_s for age_s in ages_s if 0 <= age_s <= self._age_max_s), 0.0)
        return max(wall_age_s, self._read_monotonic_clock() - self._segments[0].opened_at_s)

    def _get_segment_age_s(self, segment: _Segment) -> float:
        if segment.is_from_earlier_boot:
            age_s = self._read_wall_clock() - segment.started_at_s
            # A negative age ends the segment. The last eighth is reserved for full and old ones.
            if age_s >= 0 or len(self._segments) < _SEGMENT_COUNT_MAX * 7 // 8:
                return age_s
        return self._read_monotonic_clock() - segment.opened_at_s

    def _get_append_segment(self) -> _Segment:
        """A boot or a failure ends a segment, but must not evict frames by `_SEGMENT_COUNT_MAX`."""
        if self._open_segment is None and len(self._segments) >= _SEGMENT_COUNT_MAX // 2:
            with contextlib.suppress(OSError):
                if (newest := self._segments[-1]).is_loaded and newest.is_intact():
                    _rewrite_unsynced_records(newest)  # and the header, which may be damaged
                    self._open_segment = newest
        return self._get_open_segment()

    def _get_open_segment(self) -> _Segment:
        self._delete_damaged_segments(self._segments[-1:])
        segment, settings, now_s = self._open_segment, self._settings, self._read_monotonic_clock()
        if (
            segment is None
            or segment.count_bytes() * _SEGMENT_COUNT >= settings.bytes_max
            or not 0 <= self._get_segment_age_s(segment) * _SEGMENT_COUNT < settings.expiry_s
        ):
            paths = [*self._deleter.pending_bytes, *(s.index_path for s in self._segments[-1:])]
            number = max((int(path.stem) for path in paths), default=0) + 1
            path = self._directory / f"{number:012d}.index"
            started_at_s = self._read_wall_clock()
            self._directory.mkdir(mode=0o700, exist_ok=True)  # it may have been deleted
            path.write_bytes(_HEADER.pack(FORMAT_VERSION, started_at_s))
            segment = _Segment(path, started_at_s, now_s, HashIndex(), is_from_earlier_boot=False)
            segment.data_path.write_bytes(b"")
            sync_directory(self._directory)
            self._segments.append(segment)
            self._open_segment = segment
        return segment

    def _append_request(self, id_hash: int, request: AnsweredRequest, is_kept: bool) -> None:
        task_count, row_count = len(request.task_indices), request.row_count
        data = bytearray(request.inputs if is_kept else b"")
        self.delete_segments(len(data) + task_count * (8 * row_count + _RECORD_CHARGE_BYTES))
        segment, records, inputs_checksum = self._get_append_segment(), [], zlib.crc32(data)
        for task_index in request.task_indices:
            record = Record(id_hash, task_index, request.variant, row_count, request.version)
            if is_kept:
                values = request.get_answers(task_index)
                answers, start = struct.pack(f"<{row_count}q", *values), segment.data_bytes
                record = record._replace(inputs_offset=start, answers_offset=start + len(data))
                record = record._replace(checksum=record.compute_checksum(inputs_checksum, answers))
                data += answers
            records.append(record)
        self._append_records(segment, records, data)

    def _append_records(
        self, segment: _Segment, records: list[Record], data: bytes | bytearray
    ) -> None:
        index = b"".join([_RECORD.pack(*record) for record in records])
        self._open_segment = None  # after a failed write, another file may work
        for path, offset, content in (
            (segment.data_path, segment.data_bytes, data),
            (segment.index_path, _get_record_offset(len(segment.id_hashes)), index),
        ):
            if content:
                self._unsynced_paths.add(path)
                _append_content(path, offset, content)
        self._open_segment = segment
        segment.data_bytes += len(data)
        segment.unsynced_records += index
        for record in records:
            segment.id_hashes.append_hash(record.id_hash)
        self._allowed_bytes -= len(data) + len(index)


def _get_record_offset(position: int) -> int:
    return _HEADER.size + position * _RECORD.size


def _append_content(path: Path, offset: int, content: bytes | bytearray) -> None:
    """Bytes past `offset` are from a torn or failed write."""
    try:
        with path.open("ab") as file:
            if file.tell() != offset:
                file.truncate(offset)
            file.write(content)
    except OSError:
        with contextlib.suppress(OSError):  # a boot would load records that no repeat has marked
            if path.stat().st_size > offset:
                os.truncate(path, offset)
        raise


def _sync_temporary_file(directory: Path) -> None:
    with tempfile.TemporaryFile(dir=directory, buffering=0) as file:
        file.write(b"\0")
        os.fsync(file.fileno())


def _read_record(index_file: BinaryIO, position: int) -> Record:
    """An unreadable record counts as repeated, so that it costs only its own id's labels."""
    try:
        content = os.pread(index_file.fileno(), _RECORD.size, _get_record_offset(position))
    except OSError:
        return Record(0, 0, row_count=1, inputs_offset=_REPEATED_OFFSET)
    return Record(*_RECORD.unpack(content))


def _rewrite_unsynced_records(segment: _Segment) -> None:
    with segment.index_path.open("r+b") as file:
        file.write(_HEADER.pack(FORMAT_VERSION, segment.started_at_s))
        file.seek(segment.unsynced_offset)
        file.write(segment.unsynced_records)


def _create_unloaded_segment(index_path: Path, now_s: float, expiry_s: float) -> _Segment | None:
    """Return None unless the files' metadata gives the segment's size and age."""
    try:
        if not index_path.is_file():
            return None
        status, data_bytes = index_path.stat(), index_path.with_suffix(".data").stat().st_size
    except OSError:
        return None
    return _Segment(
        index_path,
        started_at_s=status.st_mtime - expiry_s / _SEGMENT_COUNT,
        opened_at_s=now_s,
        id_hashes=HashIndex(np.zeros(max(status.st_size - _HEADER.size, 0) // _RECORD.size)),
        is_from_earlier_boot=True,
        data_bytes=data_bytes,
        is_loaded=False,
    )


def _load_segment(index_path: Path, now_s: float) -> _Segment:
    content = index_path.read_bytes().ljust(_HEADER.size, b"\0")
    version, started_at_s = _HEADER.unpack_from(content)
    if version != FORMAT_VERSION:
        # Its frames must still expire, and their checksums decide whether they can be read.
        logger.warning("stored_frames_damaged", extra={"path": str(index_path), "format": version})
        started_at_s = index_path.stat().st_mtime
    count = (len(content) - _HEADER.size) // _RECORD.size
    words = np.frombuffer(content, "<u8", count * _RECORD.size // 8, _HEADER.size)
    id_hashes = HashIndex(words[:: _RECORD.size // 8])
    segment = _Segment(index_path, started_at_s, now_s, id_hashes, is_from_earlier_boot=True)
    with contextlib.suppress(FileNotFoundError):
        segment.data_bytes = segment.data_path.stat().st_size
    segment.needs_initial_sync = True
    return segment
