"""A bounded log of labelled examples. The server appends to it and the trainer follows it.

The log is a directory of numbered segments. A writer never reopens a segment, so a torn record can
only be a segment's last. Every append is fsynced.
"""

import contextlib
import errno
import functools
import math
import os
import struct
import time
import zlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any, BinaryIO, NamedTuple

import msgspec
import numpy as np
import safetensors.numpy

from mirabel.box.storage.evicted_labels import write_tombstone
from mirabel.box.storage.label_index import LabelIndex
from mirabel.box.storage.label_segments import (
    COMPACTED_SUFFIX,
    HEADER,
    LogPosition,
    encode_compacted,
    get_log_directory,
    get_segment_number,
    get_segment_range,
    is_compacted,
    list_log_files,
    list_segments,
    pack_position,
    read_bodies,
    read_row_count,
    unpack_position,
)
from mirabel.common.files import open_replacement, remove_obsolete_file, sync_directory
from mirabel.learning.model.backbone import Array
from mirabel.learning.model.detections import join_wide_labels, split_wide_labels
from mirabel.learning.model.examples import Examples
from mirabel.learning.training.position_ranges import (
    POSITION_MAX,
    Ranges,
    invert_ranges,
    merge_ranges,
)
from mirabel.learning.training.unused_labels import UsedLabels

FORMAT_VERSION = 4
_NARROW_FORMAT_VERSION = 3  # of a record with no list of boxes, which release 0.4.0 can read
SEGMENT_COUNT = 8
# Every restart opens a segment. This bounds the files without a few restarts evicting the log.
SEGMENT_COUNT_MAX = 256
_FILE_COUNT_MAX = 1024  # with the compacted segments
_COMPACTED_FRACTION_MAX = 0.75  # of a segment's size

# The newest segments stay before older ones with unused labels: they detect repeated labels.
_RECENT_SEGMENT_COUNT = 2
_MERGED_BYTES_MAX, _MERGED_RECORD_COUNT_MAX = 4 << 20, 256
_LAYOUT_COUNT_MAX = 256
_MERGED_SPAN_MAX_S = 2.5
_NO_SPACE_ERRORS = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG)
_INPUT_DATATYPES = {"uint8": "U8", "float32": "F32"}

# A row's task index, label, version, whether its answer was wrong, and its variant.
RowFields = tuple[int, int, int, bool, int]
# By a record's header: the name, the shape, the type and the offset of each tensor.
_layouts: dict[bytes, list[tuple[str, tuple[int, ...], np.dtype[Any], int]]] = {}


class LabelRecord(NamedTuple):
    wall_time_s: float
    examples: Examples
    keys: Sequence[int] = ()  # for each label, a hash of its id, task and inputs
    round: int | None = None  # up to 0.4.0: that of the update that was to count it
    position: int = 0  # of its last label, if it was read from the log


LOG_POSITION_MAX = LogPosition(10**12, 0)


def find_log_start(data_dir: Path) -> LogPosition:
    """Return the start of the oldest segment that has not been evicted."""
    with contextlib.suppress(OSError):
        if segments := list_segments(get_log_directory(data_dir)):
            return LogPosition(get_segment_number(segments[0]), 0)
    return LogPosition(0, 0)


def find_log_end(data_dir: Path) -> LogPosition:
    """Return the position that follows the log's files. See also `Outbox.find_next_position`."""
    paths = LabelIndex(data_dir).list_files()
    with contextlib.suppress(OSError):
        paths += list_log_files(get_log_directory(data_dir))
    return LogPosition(max(map(get_segment_number, paths), default=0) + 1, 0)


class LabelLogWriter:
    def __init__(
        self,
        data_dir: Path,
        bytes_max: int,
        segment_number_min: int = 1,
        read_used_labels: Callable[[], UsedLabels] | None = None,
    ) -> None:
        """Readers skip the segments below `segment_number_min`, even if those were deleted.

        Segments with unused labels are evicted last, and leave a tombstone.
        """
        self._read_used_labels = read_used_labels or (lambda: UsedLabels(POSITION_MAX))
        self._directory = get_log_directory(data_dir)
        self._index = LabelIndex(data_dir)
        self._segment_number_min = segment_number_min
        self._bytes_max = bytes_max
        self.end = LogPosition(0, 0)  # of its last append that succeeded
        self._segment: BinaryIO | None = None
        self._identity = (0, 0)  # the device and inode of `_segment`
        self._segment_bytes = self._free_bytes = 0
        self._unconfirmed: tuple[str, int] | None = None  # a whole record's file and offset

    @property
    def has_unconfirmed_record(self) -> bool:
        """Whether the disk may hold a record whose append failed. The next append removes it."""
        return self._unconfirmed is not None

    def append_record(self, record: LabelRecord) -> None:
        """As `append_body`."""
        self.append_body(_encode_record(record), len(record.examples))

    def append_body(self, body: bytes, row_count: int) -> None:
        """Store a `pack_record` durably, or raise `OSError`, after which it may be retried."""
        content = HEADER.pack(len(body), zlib.crc32(body)) + body
        self._remove_unconfirmed_record()
        is_writing = False
        try:
            if (
                self._segment is None
                or len(content) > self._free_bytes
                or not self._is_intact(self._segment, self._segment_bytes - self._free_bytes)
            ):
                self._segment = self._open_segment(len(content))
                sync_directory(self._directory)
                sync_directory(self._directory.parent)
            path, offset = self._segment.name, self._segment_bytes - self._free_bytes
            is_writing, descriptor, byte_count = True, self._segment.fileno(), 0
            # A buffered file would complete a failed write when it is closed.
            while byte_count < len(content):
                byte_count += os.pwrite(descriptor, content[byte_count:], offset + byte_count)
            is_writing, self._unconfirmed = False, (path, offset)
            os.fsync(descriptor)
            if not self._is_intact(self._segment, offset + len(content)):
                raise FileNotFoundError(errno.ENOENT, "deleted during an append", path)
        except OSError as error:
            # The next record overwrites one that did not fit. If each such failure opened a
            # segment, `SEGMENT_COUNT_MAX` would evict the log.
            if is_writing and error.errno in _NO_SPACE_ERRORS:
                with contextlib.suppress(OSError):  # a remainder would look like a damaged record
                    os.ftruncate(descriptor, offset)
            else:
                self._discard_torn_record()
            raise
        self._unconfirmed = None
        self._free_bytes -= len(content)
        self.end = LogPosition(int(path[-12:]), offset + len(content))
        self._index.add_record(self.end.offset, row_count)

    def close(self) -> None:
        self._index.close()
        segment, self._segment = self._segment, None
        if segment is not None:
            segment.close()

    def _is_intact(self, segment: BinaryIO, byte_count: int) -> bool:
        """Return whether `segment` is still the file at its path, and has at least `byte_count`."""
        try:
            status = os.stat(segment.name)  # noqa: PTH116 (a `Path` takes longer than the call)
        except FileNotFoundError:
            return False
        return (status.st_dev, status.st_ino) == self._identity and status.st_size >= byte_count

    def _discard_torn_record(self) -> None:
        """Leave the segment. If it has no record, delete it, so that retries evict nothing."""
        segment = self._segment
        with contextlib.suppress(OSError):
            self.close()
        self._remove_unconfirmed_record()
        if segment is not None and self._free_bytes == self._segment_bytes:
            Path(segment.name).unlink(missing_ok=True)

    def _remove_unconfirmed_record(self) -> None:
        """A record whose fsync failed can be read, so its retry would be a duplicate."""
        if self._unconfirmed is not None:
            path, offset = self._unconfirmed
            with contextlib.suppress(FileNotFoundError), Path(path).open("r+b") as file:
                file.truncate(offset)
                os.fsync(file.fileno())
            self._unconfirmed = None

    def _open_segment(self, record_bytes: int) -> BinaryIO:
        self.close()
        self._directory.mkdir(mode=0o700, exist_ok=True)
        segments = list_segments(self._directory)
        last_number = max(
            get_segment_number(segments[-1]) if segments else 0, self.end.segment_number
        )
        number = max(last_number + 1, self._segment_number_min)
        self._segment_bytes = max(self._bytes_max // SEGMENT_COUNT, record_bytes)
        self._free_bytes = self._segment_bytes
        used = self._read_used_labels()
        self._evict_segments(segments, used)
        kept_names = {path.name for path in segments if os.path.exists(path)}  # noqa: PTH110
        self._index.remove_used_segments(kept_names, used)
        segment = (self._directory / f"{number:012d}").open("xb")
        status = os.fstat(segment.fileno())
        self._identity = (status.st_dev, status.st_ino)
        self._index.open_segment(f"{number:012d}")
        return segment

    def _evict_segments(self, paths: Sequence[Path], used: UsedLabels) -> None:
        """Make room for one more. The newest always stays, so that numbers are never reused."""
        sizes, exceptions = {path: path.stat().st_size for path in paths}, used.list_exceptions()

        def has_room() -> bool:
            whole_count = sum(not is_compacted(path) for path in sizes)
            is_few = whole_count < SEGMENT_COUNT_MAX and len(sizes) < _FILE_COUNT_MAX
            return is_few and self._segment_bytes + sum(sizes.values()) <= self._bytes_max

        def list_unused_labels(path: Path) -> list[int] | None:
            """Return `None` if only reading the segment can tell."""
            first, last = get_segment_range(path)
            if not is_compacted(path) and used.find_unused_ranges(((first, first + sizes[path]),)):
                return None
            start, stop = exceptions.searchsorted([first, last], "right")
            return list(exceptions[start:stop].tolist())

        if has_room():
            return
        unused = {path: list_unused_labels(path) for path in paths}
        older = paths[:-_RECENT_SEGMENT_COUNT]
        for path in sorted(older, key=lambda item: (unused[item] != [], is_compacted(item))):
            if (positions := unused[path]) == []:
                remove_obsolete_file(path)
                del sizes[path]
            elif positions:
                with contextlib.suppress(OSError):
                    if byte_count := _compact_segment(path, set(positions)):
                        if (new := path.with_suffix(COMPACTED_SUFFIX)) != path:
                            remove_obsolete_file(path)
                            del sizes[path]
                        sizes[new], unused[new] = byte_count, positions
            if has_room():
                return
        for path in sorted(sizes)[:-1]:
            if unused[path] != []:
                write_tombstone(path, used)
            remove_obsolete_file(path)
            del sizes[path]
            if has_room():
                return


def _compact_segment(path: Path, positions: set[int]) -> int | None:
    """Write a file with only the labels at `positions`, and return its size. Raise `OSError`.

    Return `None` if that gains little.
    """
    first, bytes_max = get_segment_range(path)[0], _COMPACTED_FRACTION_MAX * path.stat().st_size
    label_count = 0

    def select_records() -> Iterator[tuple[int, bytes]]:
        nonlocal label_count
        for index, (_, stop, body) in enumerate(read_bodies(path, 0, POSITION_MAX)):
            row_count = read_row_count(body)
            if index == 0 and len(positions) * len(body) / row_count > bytes_max:
                return
            start = stop + 1 - row_count
            rows = [row for row in range(row_count) if first + start + row in positions]
            if len(rows) == row_count:
                label_count += row_count
                yield stop, body
            elif rows and (record := _decode_record(body)):
                label_count += len(rows)
                for run in np.split(np.array(rows), np.flatnonzero(np.diff(rows) > 1) + 1):
                    part = LabelRecord(record.wall_time_s, record.examples.select_rows(run))
                    yield start + int(run[-1]), _encode_record(part)
            time.sleep(0)  # releases the GIL to the server's loop

    parts = encode_compacted(select_records())
    # A damaged record must stay, so that the agent finds its labels lost.
    if label_count != len(positions) or (byte_count := sum(map(len, parts))) > bytes_max:
        return None
    with open_replacement(path.with_suffix(COMPACTED_SUFFIX), mode=0o600) as file:
        parts.reverse()
        while parts:  # freeing them all at once would hold the GIL too
            file.write(parts.pop())
    return byte_count


class LabelLogReader:
    """Yields each record once, starting with the oldest. `list_unread_ranges` has what it skips."""

    def __init__(self, data_dir: Path, segment_number_min: int = 0) -> None:
        self._directory, self._index = get_log_directory(data_dir), LabelIndex(data_dir)
        self.position = LogPosition(segment_number_min, 0)
        self._read_ranges = [(0, pack_position(LogPosition(1, 0)))]  # no segment has number 0
        self.error: OSError | None = None  # the last that made it skip something

    def list_unread_ranges(self) -> Ranges:
        """Return where the log may have, or have had, a label that was not yielded."""
        self._read_ranges = list(ranges := merge_ranges(self._read_ranges))
        return invert_ranges(ranges)

    def read_records(self, end: LogPosition = LOG_POSITION_MAX) -> Iterator[LabelRecord]:
        for path, offset, offset_max in self._list_parts(self.position, end):
            self.position = LogPosition(get_segment_number(path), offset)
            for record in self._read_part(path, offset, offset_max):
                self.position = unpack_position(record.position)
                yield record

    def read_skipped_records(self, used: UsedLabels) -> Iterator[LabelRecord]:
        """Try again the ranges before `position` that can have unused labels."""
        for start, stop in self.list_unread_ranges():
            if start < (stop := min(stop, pack_position(self.position))) and used.may_have_unused(
                start, stop
            ):
                for part in self._list_parts(unpack_position(start), unpack_position(stop)):
                    yield from self._read_part(*part)

    def read_durable_keys(self, segment_number: int) -> set[int]:
        """Fsync a segment, and return the keys that the disk then has in it. Raise `OSError`."""
        path = self._directory / f"{segment_number:012d}"
        path = path if path.exists() else path.with_suffix(COMPACTED_SUFFIX)
        try:
            with path.open("rb") as file:
                os.fsync(file.fileno())
                # After a failed write the cache has pages that no later fsync writes or reports.
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            records = (_decode_record(body) for *_, body in read_bodies(path, 0, POSITION_MAX))
            return {key for record in records if record for key in record.keys}
        except FileNotFoundError:
            return set()

    def _list_parts(
        self, start: LogPosition, end: LogPosition
    ) -> Iterator[tuple[Path, int, int | None]]:
        """Yield each segment, and the offsets to read. `None` is the end of a closed segment."""
        try:
            # The listing precedes the reads, so a segment that has a successor is read to its end.
            paths = list_segments(self._directory)
        except OSError as error:
            self.error, paths = error, []
        for path in paths:
            if start.segment_number <= (number := get_segment_number(path)) <= end.segment_number:
                offset, offset_max = start.offset * (number == start.segment_number), None
                if number == end.segment_number:
                    offset_max = end.offset
                elif path is paths[-1]:
                    offset_max = POSITION_MAX
                yield path, offset, offset_max

    def _read_part(self, path: Path, offset: int, offset_max: int | None) -> Iterator[LabelRecord]:
        first, last = get_segment_range(path)
        try:
            limit = POSITION_MAX if offset_max is None else offset_max
            for start, stop, body in read_bodies(path, offset, limit):
                if record := _decode_record(body, first + stop):
                    self._add_read_range(first + start, first + (offset := stop))
                    yield record
            is_whole = offset > 0 if is_compacted(path) else offset == path.stat().st_size
            is_closed = offset_max is None and is_whole
            if is_closed and offset >= self._index.read_segment_size(path.name):
                self._add_read_range(first + offset, last)
        except FileNotFoundError:  # it was evicted
            pass
        except OSError as error:
            self.error = error

    def _add_read_range(self, start: int, stop: int) -> None:
        if self._read_ranges[-1][1] == start:
            start, _ = self._read_ranges.pop()
        self._read_ranges.append((start, stop))


def merge_records(
    records: Iterable[LabelRecord], needs_times: bool = True
) -> Iterator[LabelRecord]:
    """Join neighbours, without their keys. Training and reviews have a fixed cost per record.

    Unless `needs_times`, records are joined however far apart their `wall_time_s` are.
    """
    group: list[LabelRecord] = []
    byte_count, span_max_s = 0, _MERGED_SPAN_MAX_S if needs_times else math.inf
    for record in records:
        byte_count += record.examples.inputs.nbytes
        if group and (
            abs(record.wall_time_s - group[0].wall_time_s) > span_max_s
            or byte_count > _MERGED_BYTES_MAX
            or len(group) == _MERGED_RECORD_COUNT_MAX
        ):
            yield _join_records(group)
            group, byte_count = [], record.examples.inputs.nbytes
        group.append(record)
    if group:
        yield _join_records(group)


def _join_records(records: Sequence[LabelRecord]) -> LabelRecord:
    columns = zip(*[record.examples.list_columns() for record in records], strict=True)
    return LabelRecord(records[-1].wall_time_s, Examples(*map(np.concatenate, columns)))


def _encode_record(record: LabelRecord) -> bytes:
    examples = record.examples
    inputs = examples.inputs
    columns = (examples.task_indices, examples.labels, examples.versions)
    lists = [column.tolist() for column in (*columns, examples.is_wrong, examples.variants)]
    rows, row_type = list(zip(*lists, strict=True)), (inputs.dtype, inputs.shape[1:])
    return pack_record(record.wall_time_s, rows, inputs.tobytes(), record.keys, *row_type)


def pack_record(
    wall_time_s: float,
    rows: Sequence[RowFields],
    inputs: bytes,
    keys: Sequence[int],
    input_dtype: np.dtype[Any],
    input_shape: tuple[int, ...],
) -> bytes:
    """Return a safetensors file. The library would need an array for each column."""
    tasks, labels, *others = zip(*rows, strict=True)
    values, wide = split_wide_labels(labels)
    header, pack = _describe_record(len(rows), len(keys), input_dtype, input_shape, len(wide))
    version = FORMAT_VERSION if wide else _NARROW_FORMAT_VERSION
    columns = pack(version, wall_time_s, *keys, *tasks, *values, *sum(others, ()))
    return header + columns + inputs + wide


@functools.lru_cache(maxsize=64)
def _describe_record(
    row_count: int,
    key_count: int,
    input_dtype: np.dtype[Any],
    input_shape: tuple[int, ...],
    wide_bytes: int,
) -> tuple[bytes, Callable[..., bytes]]:
    """Return the header, and a function that packs every tensor but the inputs."""
    tensors, codes, offset = {}, "<", 0
    for name, datatype, code, count in (
        ("format", "I64", "q", 1),
        ("wall_time_s", "F64", "d", 1),
        ("keys", "U64", "Q", key_count),
        ("task_indices", "I64", "q", row_count),
        ("labels", "I64", "q", row_count),
        ("versions", "I64", "q", row_count),
        ("is_wrong", "BOOL", "?", row_count),
        ("variants", "I8", "b", row_count),
    ):
        codes += f"{count}{code}"
        offsets = (offset, offset := struct.calcsize(codes))
        tensors[name] = {"dtype": datatype, "shape": [count], "data_offsets": offsets}
    shape, datatype = [row_count, *input_shape], _INPUT_DATATYPES[input_dtype.name]
    offsets = (offset, offset + math.prod(shape) * input_dtype.itemsize)
    tensors["inputs"] = {"dtype": datatype, "shape": shape, "data_offsets": offsets}
    if wide_bytes:
        offsets = (offsets[1], offsets[1] + wide_bytes)
        tensors["wide_labels"] = {"dtype": "U8", "shape": [wide_bytes], "data_offsets": offsets}
    text = msgspec.json.encode(tensors)
    return struct.pack("<Q", len(text)) + text, struct.Struct(codes).pack


def _load_arrays(body: bytes) -> dict[str, Array]:
    """As `safetensors.numpy.load`, but return read-only views, and parse each header only once."""
    data_offset = 8 + int.from_bytes(body[:8], "little")
    if (layout := _layouts.get(text := body[8:data_offset])) is None:
        if len(_layouts) == _LAYOUT_COUNT_MAX:
            _layouts.clear()
        tensors = msgspec.json.decode(text)
        layout = _layouts[text] = [
            (name, array.shape, array.dtype, data_offset + tensors[name]["data_offsets"][0])
            for name, array in safetensors.numpy.load(body).items()
        ]
    return {name: np.ndarray(shape, dtype, body, offset) for name, shape, dtype, offset in layout}


def _decode_record(body: bytes, position: int = 0) -> LabelRecord | None:
    """Return `None` for a format that is newer than this program."""
    arrays = _load_arrays(body)
    format_version = arrays.pop("format").item() if "format" in arrays else 1
    if format_version > FORMAT_VERSION:
        return None
    if format_version == 1:
        arrays["is_wrong"] = arrays.pop("probabilities").argmax(axis=1) != arrays["labels"]
        arrays["variants"] = np.zeros(len(arrays["labels"]), np.int8)
    if (wide := arrays.pop("wide_labels", None)) is not None:
        labels = join_wide_labels(arrays["labels"].tolist(), wide.tobytes())
        arrays["labels"] = np.array(labels, object)
    round_number = int(arrays.pop("round")[0]) if "round" in arrays else None
    wall_time_s = arrays.pop("wall_time_s").item()
    keys = arrays.pop("keys").tolist() if "keys" in arrays else []
    return LabelRecord(float(wall_time_s), Examples(**arrays), keys, round_number, position)
