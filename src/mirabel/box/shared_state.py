"""What the server shares with the agent and the trainer, in anonymous shared memory.

The supervisor creates one `SharedState` before it forks. There are no locks, so a stopped or dead
process never blocks another. Every field has one writer. A value is either one aligned 64-bit word
or carries a checksum, which exposes a torn or reordered write on any CPU architecture.
"""

import contextlib
import functools
import logging
import mmap
import os
import secrets
import struct
import time
import zlib
from pathlib import Path
from typing import NamedTuple, get_args

import msgspec
import numpy as np

from mirabel.box.cameras import CameraTable
from mirabel.box.live_counts import LEDGER_BYTES_MAX, LiveCounters
from mirabel.box.shared_memory import SharedAllocator
from mirabel.box.storage.dropped_labels import DropCause
from mirabel.box.storage.label_segments import LogPosition, unpack_position
from mirabel.learning.model.examples import CameraExamples
from mirabel.learning.model.model import Model
from mirabel.learning.model.spec import TASK_COUNT_MAX
from mirabel.learning.training.adaptation import HEAD_BYTES_MAX, AdaptedHeads
from mirabel.learning.variants.cameras import UNKNOWN_CAMERA
from mirabel.learning.variants.selection import SWITCH_REASONS
from mirabel.scheduling.demand import DemandReport
from mirabel.scheduling.meter import IdleAccount
from mirabel.wire.boxes import LOAD_ERROR_LENGTH_MAX, LoadFailure

logger = logging.getLogger(__name__)

# The agent empties the ring every 2.5 s, so this many rows cover 1,600 labels a second.
RING_ROW_COUNT = 4096
RING_BYTES_MAX = 256 << 20
SWAP_COUNT_MAX = 32
LABEL_FLUSH_COUNT_MAX = 128
LABEL_ID_WARNING_S = 86_400

_DROP_CAUSES: tuple[DropCause, ...] = get_args(DropCause)
_PATH_BYTES_MAX = 4096
_RECORD_HEADER = struct.Struct("II")  # checksum and length
_VARIANT_BITS = 8
_VERSION_FORMAT = struct.Struct("qq16s")  # version, variant and a mask of cameras; two paths follow
_HEADS_FORMAT = struct.Struct("qqq")  # version, variant and column count; the values follow
_LABEL_FORMAT = struct.Struct("=qq?qbb")  # the fields of `CameraExamples` that follow the inputs
_SWAP_FORMAT = struct.Struct("dqq")
_POSITION_FORMAT = struct.Struct("qq")
_FLUSH_FORMAT = struct.Struct("dqq")
_READ_ATTEMPT_COUNT = 100


class Announcement(NamedTuple):
    version: int
    path: Path
    variant: int = 0
    # The stable model of the same version, and the cameras that it answers in place of a variant.
    stable_path: Path | None = None
    stable_cameras: tuple[int, ...] = ()


class Swap(NamedTuple):
    """The server has answered with this model since `time_s`."""

    time_s: float
    version: int
    variant: int


class LabelFlush(NamedTuple):
    """At `time_s`, the agent observed the labels that the log holds before `end`."""

    time_s: float
    end: LogPosition


@functools.lru_cache(1)
def _decode_announcement(content: bytes) -> Announcement | None:
    version, variant, mask_bytes = _VERSION_FORMAT.unpack_from(content)
    mask = int.from_bytes(mask_bytes, "little")
    path, stable_path = os.fsdecode(content[_VERSION_FORMAT.size :]).split("\0")
    cameras = tuple(camera for camera in range(mask.bit_length()) if mask >> camera & 1)
    announcement = Announcement(
        version, Path(path), variant, Path(stable_path) if cameras else None, cameras
    )
    return announcement if version else None


class _Record:
    """A byte string with one writer. A read that overlaps a write returns an earlier value."""

    def __init__(self, memory: SharedAllocator, initial: bytes, bytes_max: int) -> None:
        self._memory = memory.allocate_bytes(_RECORD_HEADER.size + bytes_max)
        self._last_read = initial
        self.write(initial)

    def write(self, content: bytes) -> None:
        record = _RECORD_HEADER.pack(zlib.crc32(content), len(content)) + content
        self._memory[: len(record)] = record

    def read(self, attempt_count: int = _READ_ATTEMPT_COUNT) -> bytes:
        for _ in range(attempt_count):
            checksum, length = _RECORD_HEADER.unpack_from(self._memory)
            content = self._memory[_RECORD_HEADER.size : _RECORD_HEADER.size + length].tobytes()
            if zlib.crc32(content) == checksum:
                self._last_read = content
                break
        return self._last_read


class _ExampleRing:
    """A queue with one producer and one consumer. Only unread rows occupy physical memory.

    Rows are packed, so the capacity does not depend on the page size. Offsets only grow.
    """

    def __init__(self, memory: SharedAllocator, model: Model) -> None:
        self._dtype = np.dtype(
            [
                ("inputs", model.input_dtype, model.spec.input_shape),
                ("task_indices", np.int64),
                ("labels", np.int64),
                ("is_wrong", np.bool),
                ("versions", np.int64),
                ("variants", np.int8),
                ("cameras", np.int8),
            ]
        )
        self.record_bytes = _RECORD_HEADER.size + self._dtype.itemsize
        row_count = min(RING_ROW_COUNT, max(RING_BYTES_MAX // self.record_bytes, 1))
        # The page that holds the consumer's offset is not free yet.
        page_count = 2 + row_count * self.record_bytes // mmap.PAGESIZE
        self._memory = mmap.mmap(-1, page_count * mmap.PAGESIZE)
        self._write_offset = memory.allocate_integers(1)
        self._read_offset = memory.allocate_integers(1)

    def count_rows(self) -> int:
        return (self._write_offset[0] - self._read_offset[0]) // self.record_bytes

    def has_capacity(self, row_count: int) -> bool:
        stop = self._write_offset[0] + row_count * self.record_bytes
        return stop - _round_down_to_page(self._read_offset[0]) <= len(self._memory)

    def append_row(self, content: bytes) -> bool:
        if not self.has_capacity(1):
            return False
        start = self._write_offset[0]
        record = _RECORD_HEADER.pack(zlib.crc32(content), len(content)) + content
        memory, offset = self._memory, start % len(self._memory)
        if (tail_bytes := len(memory) - offset) >= len(record):
            memory[offset : offset + len(record)] = record
        else:
            memory[offset:] = record[:tail_bytes]
            memory[: len(record) - tail_bytes] = record[tail_bytes:]
        self._write_offset[0] = start + self.record_bytes
        return True

    def read_rows(self, bytes_max: int) -> CameraExamples:
        first, size = self._read_offset[0], self.record_bytes
        stop = min(self._write_offset[0], first + max(bytes_max // size, 1) * size)
        records = memoryview(b"".join([self._memory[x] for x in self._split_range(first, stop)]))
        rows = []
        for start in range(0, len(records), size):
            content = records[start + _RECORD_HEADER.size : start + size]
            if _RECORD_HEADER.unpack_from(records, start) == (zlib.crc32(content), len(content)):
                rows.append(content)
        # Release the pages before the producer may reuse them.
        for part in self._split_range(_round_down_to_page(first), _round_down_to_page(stop)):
            self._memory.madvise(mmap.MADV_REMOVE, part.start, part.stop - part.start)
        self._read_offset[0] = stop
        table = np.frombuffer(b"".join(rows), self._dtype)
        return CameraExamples(*[table[name].copy() for name in self._dtype.names or ()])

    def _split_range(self, start: int, stop: int) -> list[slice]:
        """Return the zero to two parts of the memory that hold offsets `start` to `stop`."""
        size = len(self._memory)
        start, stop = start % size, start % size + stop - start
        parts = (slice(start, min(stop, size)), slice(0, stop - size))
        return [part for part in parts if part.stop > part.start]


def _round_down_to_page(offset: int) -> int:
    return offset - offset % mmap.PAGESIZE


class SharedState:
    """Times are from `time.monotonic`. The counters are in rows, per task, since boot."""

    def __init__(self, model: Model) -> None:
        memory = SharedAllocator()  # all that precedes `_swaps` and is small fits in one page
        allocate_words = memory.allocate_integers
        self.boot_id = secrets.randbits(63)
        self.booted_at_s = time.monotonic()
        # Readable in the server after `wake_server`.
        self.announcement_descriptor = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
        # Readable in the agent after `wake_agent`.
        self.agent_descriptor = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
        self._announcement = _Record(
            memory,
            _VERSION_FORMAT.pack(0, 0, b"") + b"\0",
            _VERSION_FORMAT.size + 2 * _PATH_BYTES_MAX,
        )

        # The supervisor writes these.
        self.follows_hang = False  # this state replaces that of a server that hung
        self.is_server_hung = allocate_words(1)  # 1 while the server misses its probes

        # The agent writes these.
        self._repair_count = allocate_words(1)
        self._withdrawn_model = allocate_words(1)  # a version and a variant, or 0
        self._coordinator_offset_s = allocate_words(1)  # from the boot clock; 0 if unknown
        self.has_drift = allocate_words(1)  # 1 while the box has a drift to learn
        self.drift_alarms = allocate_words(TASK_COUNT_MAX)  # 1 while a task alarms
        # By task: the stable model's without a drift, or 0 until the task has had a label.
        self.normal_error_rates = memory.allocate_floats(TASK_COUNT_MAX)
        self._dropped_label_counts = allocate_words(len(_DROP_CAUSES))
        self.alarm_count = allocate_words(1)
        self.switch_counts = allocate_words(len(SWITCH_REASONS))
        self._label_flushes = _Record(memory, b"", LABEL_FLUSH_COUNT_MAX * _FLUSH_FORMAT.size)
        self.live_count_ledger = _Record(memory, b"", LEDGER_BYTES_MAX)

        # The trainer writes these.
        self.trainer_read_failure_count = allocate_words(1)  # of model and base files
        self._training_us = allocate_words(1)
        self._heads = _Record(memory, b"", _HEADS_FORMAT.size + HEAD_BYTES_MAX)
        self.heads_write_count = allocate_words(1)

        # The server writes everything below.
        self.offered = allocate_words(TASK_COUNT_MAX)
        self.refused = allocate_words(TASK_COUNT_MAX)
        self.labelled = allocate_words(TASK_COUNT_MAX)
        self.wrong = allocate_words(TASK_COUNT_MAX)
        self.backlog = allocate_words(TASK_COUNT_MAX)  # not cumulative
        self.live_counters = LiveCounters()
        self.late_count = allocate_words(1)  # requests whose reply came after the deadline
        self._label_id_warning_end_s = allocate_words(1)
        self._task_count = allocate_words(1)  # the most that a served model has had
        self._task_count[0] = model.task_count
        self._serving_model = allocate_words(2)  # version and variant
        self._wake_count = allocate_words(1)
        self._load_failure = _Record(memory, b"", 64 + 4 * LOAD_ERROR_LENGTH_MAX)
        self.server_read_failure_count = allocate_words(1)  # of model and base files
        # The serving time, an `IdleAccount`, and their sum as a checksum.
        self._device = memory.allocate_floats(5)
        self._last_device_values = [0.0] * 4
        self._label_log_end = _Record(memory, _POSITION_FORMAT.pack(0, 0), _POSITION_FORMAT.size)
        self._examples = _ExampleRing(memory, model)
        self.example_bytes = self._examples.record_bytes  # that `read_examples` counts for a row
        self._swaps = _Record(
            memory, _SWAP_FORMAT.pack(self.booted_at_s, 0, 0), SWAP_COUNT_MAX * _SWAP_FORMAT.size
        )
        self.cameras = CameraTable(model)

    # Called in the supervisor, the agent or the trainer.

    def close_descriptors(self) -> None:
        os.close(self.announcement_descriptor)
        os.close(self.agent_descriptor)

    def announce_model(
        self,
        version: int,
        path: Path,
        variant: int = 0,
        stable_path: Path | None = None,
        stable_cameras: tuple[int, ...] = (),
    ) -> None:
        """Have the server swap to `path`, which must be verified and durable already.

        The server ignores a version that is below the one that it serves.
        """
        mask = sum(1 << camera for camera in stable_cameras).to_bytes(16, "little")
        paths = os.fsencode(path) + b"\0" + os.fsencode(stable_path or "")
        self._announcement.write(_VERSION_FORMAT.pack(version, variant, mask) + paths)
        self.wake_server()

    def record_withdrawal(self, version: int, variant: int, is_withdrawn: bool) -> None:
        """Keep the server from swapping to an announced model, or let it again."""
        key = version << _VARIANT_BITS | variant
        if is_withdrawn or self._withdrawn_model[0] == key:
            self._withdrawn_model[0] = key * is_withdrawn

    def is_withdrawn(self, version: int, variant: int) -> bool:
        """An earlier announcement may still be loading, and counts too."""
        key = self._withdrawn_model[0]
        return version < key >> _VARIANT_BITS or key == version << _VARIANT_BITS | variant

    def record_repair(self) -> None:
        """Have the server retry a failed load at once, since a damaged file was replaced."""
        self._repair_count[0] += 1
        self.wake_server()

    def record_coordinator_time(self, wall_time_s: float) -> None:
        self._coordinator_offset_s[0] = round(wall_time_s - time.clock_gettime(time.CLOCK_BOOTTIME))

    def read_coordinator_clock(self) -> float | None:
        """Return a coordinator's wall time, or `None` if none has answered since the boot."""
        offset_s = self._coordinator_offset_s[0]
        return offset_s + time.clock_gettime(time.CLOCK_BOOTTIME) if offset_s else None

    def get_repair_count(self) -> int:
        return self._repair_count[0]

    def wake_server(self) -> None:
        os.eventfd_write(self.announcement_descriptor, 1)

    def get_wake_count(self) -> int:
        return self._wake_count[0]

    def get_hang_age_s(self) -> float | None:
        """Return the time since the server hung: 0 while it does, and `None` if it has not."""
        if self.is_server_hung[0]:
            return 0.0
        return time.monotonic() - self.booted_at_s if self.follows_hang else None

    def has_refused_label_ids(self) -> bool:
        return time.monotonic() < self._label_id_warning_end_s[0]

    def get_announcement(self) -> Announcement | None:
        return _decode_announcement(self._announcement.read())

    def record_load_failure(self, version: int, variant: int, error: str) -> None:
        failure = LoadFailure.from_error(version, variant, error)
        self._load_failure.write(msgspec.msgpack.encode((failure, time.monotonic())))

    def get_load_failure(self) -> tuple[LoadFailure | None, float]:
        """Return the server's last failure, and its time."""
        content = self._load_failure.read()
        return (
            msgspec.msgpack.decode(content, type=tuple[LoadFailure, float])
            if content
            else (None, 0.0)
        )

    def get_serving_version(self) -> int:
        """Return the version that the server answers with, or 0 if it has none."""
        return self._serving_model[0]

    def get_last_swap(self) -> Swap:
        return Swap._make(_SWAP_FORMAT.unpack(self._swaps.read()[-_SWAP_FORMAT.size :]))

    def list_swaps(self) -> list[Swap]:
        """Return the latest `SWAP_COUNT_MAX` swaps, oldest first. The boot is one, to version 0."""
        return list(map(Swap._make, _SWAP_FORMAT.iter_unpack(self._swaps.read())))

    def get_serving_s(self) -> float:
        """Return the device time that batches have taken since boot."""
        return self._read_device()[0]

    def get_training_s(self) -> float:
        """Return the device time that training has taken since boot."""
        return self._training_us[0] / 1e6

    def add_training_s(self, duration_s: float) -> None:
        self._training_us[0] += round(duration_s * 1e6)

    def publish_heads(self, heads: AdaptedHeads) -> None:
        header = _HEADS_FORMAT.pack(heads.version, heads.variant, len(heads.bias))
        self._heads.write(header + heads.weight.tobytes() + heads.bias.tobytes())
        self.heads_write_count[0] += 1

    def get_idle_account(self) -> IdleAccount:
        """Return the metered device's idle units, as a function of time until its next batch."""
        return IdleAccount(*self._read_device()[1:])

    def _read_device(self) -> list[float]:
        """A read that overlaps `publish_device` returns earlier values."""
        for _ in range(_READ_ATTEMPT_COUNT):
            *values, checksum = self._device
            if values[0] + values[1] + values[2] + values[3] == checksum:
                self._last_device_values = values
                break
        return self._last_device_values

    def read_demand(self, sequence: int) -> DemandReport:
        # The server counts `offered` before `refused` and `labelled` before `wrong`. Reading in
        # the opposite order keeps each part at or below its total.
        tasks = slice(self._task_count[0])
        refused, wrong = tuple(self.refused[tasks]), tuple(self.wrong[tasks])
        return DemandReport(
            boot_id=self.boot_id,
            sequence=sequence,
            uptime_s=time.monotonic() - self.booted_at_s,
            offered=tuple(self.offered[tasks]),
            refused=refused,
            labelled=tuple(self.labelled[tasks]),
            wrong=wrong,
            backlog=tuple(self.backlog[tasks]),
            alarm_task_indices=tuple([i for i, x in enumerate(self.drift_alarms[tasks]) if x]),
        )

    def read_examples(self, bytes_max: int = RING_BYTES_MAX) -> CameraExamples:
        """Remove and return the oldest examples, possibly none. Only one process may call this."""
        return self._examples.read_rows(bytes_max)

    def count_unread_examples(self) -> int:
        return self._examples.count_rows()

    def get_label_log_end(self) -> LogPosition:
        """Return the end of the stored labels. `read_examples` has had, or has, all of them."""
        return LogPosition(*_POSITION_FORMAT.unpack(self._label_log_end.read()))

    def get_released_log_end(self) -> LogPosition:
        """Return the `end` of the last flush."""
        content = self._label_flushes.read()[-_POSITION_FORMAT.size :]
        return LogPosition(*_POSITION_FORMAT.unpack(content)) if content else LogPosition(0, 0)

    def record_label_flush(self, time_s: float, end: LogPosition | None = None) -> None:
        """Release the labels before `end` to the trainer, or by default all that are stored."""
        end, content = end or self.get_label_log_end(), self._label_flushes.read()
        if not content or end > _POSITION_FORMAT.unpack(content[-_POSITION_FORMAT.size :]):
            content += _FLUSH_FORMAT.pack(time_s, *end)
            self._label_flushes.write(content[-LABEL_FLUSH_COUNT_MAX * _FLUSH_FORMAT.size :])

    def record_dropped_labels(self, cause: DropCause, label_count: int, position: int) -> None:
        """Count and log labels that no update will train on. A repeat has the same `position`."""
        if label_count:
            self._dropped_label_counts[_DROP_CAUSES.index(cause)] += label_count
            text = "{}:{}".format(*unpack_position(position))
            details = {"limit": cause, "label_count": label_count, "position": text}
            logger.warning("labels_dropped", extra=details)

    def count_dropped_labels(self) -> dict[str, int]:
        """Return their number by the cause."""
        return dict(zip(_DROP_CAUSES, self._dropped_label_counts, strict=True))

    def list_label_flushes(self) -> list[LabelFlush]:
        """Return the latest that had new labels, oldest first. The boot is one."""
        return [
            LabelFlush(time_s, LogPosition(*end))
            for time_s, *end in _FLUSH_FORMAT.iter_unpack(self._label_flushes.read())
        ]

    # Called in the server.

    def set_label_log_end(self, position: LogPosition) -> None:
        self._label_log_end.write(_POSITION_FORMAT.pack(*position))

    def wake_agent(self) -> None:
        """Have the agent observe the stored labels before its next tick."""
        os.eventfd_write(self.agent_descriptor, 1)

    def acknowledge_wake(self) -> None:
        """Clear the eventfd. The supervisor restarts a server whose loop stops calling this."""
        with contextlib.suppress(BlockingIOError):
            os.eventfd_read(self.announcement_descriptor)
        self._wake_count[0] += 1

    def read_heads(self) -> AdaptedHeads | None:
        """Return the last heads that were read whole. It never waits for the trainer."""
        if not (content := self._heads.read(attempt_count=1)):
            return None
        version, variant, column_count = _HEADS_FORMAT.unpack_from(content)
        rows = np.frombuffer(content, np.float32, offset=_HEADS_FORMAT.size)
        rows = rows.reshape(-1, column_count)
        return AdaptedHeads(version, variant, rows[:-1], rows[-1])

    def set_serving_version(self, version: int, variant: int = 0, task_count: int = 0) -> None:
        """Record a swap to a model that has `task_count` tasks."""
        self._task_count[0] = max(self._task_count[0], task_count)
        swaps = self._swaps.read() + _SWAP_FORMAT.pack(time.monotonic(), version, variant)
        self._swaps.write(swaps[-SWAP_COUNT_MAX * _SWAP_FORMAT.size :])
        self._serving_model[0], self._serving_model[1] = version, variant

    def publish_device(self, serving_s: float, idle_account: tuple[float, float, float]) -> None:
        device, (units, idle_from_s, units_per_s) = self._device, idle_account
        device[0], device[1], device[2] = serving_s, units, idle_from_s
        device[3], device[4] = units_per_s, serving_s + units + idle_from_s + units_per_s

    def can_record_labels(self, row_count: int) -> bool:
        return self._examples.has_capacity(row_count)

    def record_refused_label_id(self) -> None:
        self._label_id_warning_end_s[0] = int(time.monotonic()) + LABEL_ID_WARNING_S

    def record_label(
        self,
        inputs: bytes | bytearray,
        task_index: int,
        label: int,
        is_wrong: bool,
        version: int,
        variant: int = 0,
        camera: int = UNKNOWN_CAMERA,
    ) -> bool:
        """Count a stored label, and queue it for the drift alarms. Return False if that is full.

        `version` and `variant` name the model that answered.
        """
        self.labelled[task_index] += 1
        self.wrong[task_index] += int(is_wrong)
        self.live_counters.add_label(version, variant, task_index, is_wrong)
        fields = _LABEL_FORMAT.pack(task_index, label, is_wrong, version, variant, camera)
        return self._examples.append_row(bytes(inputs) + fields)
