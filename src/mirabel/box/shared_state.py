"""What the server shares with the agent and the trainer, in anonymous shared memory.

The supervisor creates one `SharedState` before it forks. There are no locks, so a stopped or dead
process never blocks another. Every field has one writer. A value is either one aligned 64-bit word
or carries a checksum, which exposes a torn or reordered write on any CPU architecture.
"""

import mmap
import os
import secrets
import struct
import time
import zlib
from pathlib import Path
from typing import NamedTuple

import numpy as np

from mirabel.learning.examples import Examples
from mirabel.learning.model import Model
from mirabel.scheduling.demand import DemandReport
from mirabel.scheduling.meter import IdleAccount

EXAMPLE_RING_BYTES = 16 << 20

_PATH_BYTES_MAX = 4096
_RECORD_HEADER = struct.Struct("II")  # checksum and length
_DEVICE_FORMAT = struct.Struct("dddd")
_VERSION_FORMAT = struct.Struct("q")
_READ_ATTEMPT_COUNT = 100


class Announcement(NamedTuple):
    version: int
    path: Path


def _allocate_counters(count: int) -> "memoryview[int]":
    return memoryview(mmap.mmap(-1, 8 * count)).cast("q")


class _Record:
    """A byte string with one writer. A read that overlaps a write returns an earlier value."""

    def __init__(self, initial: bytes, bytes_max: int) -> None:
        self._memory = mmap.mmap(-1, _RECORD_HEADER.size + bytes_max)
        self._last_read = initial
        self.write(initial)

    def write(self, content: bytes) -> None:
        record = _RECORD_HEADER.pack(zlib.crc32(content), len(content)) + content
        self._memory[: len(record)] = record

    def read(self) -> bytes:
        for _ in range(_READ_ATTEMPT_COUNT):
            checksum, length = _RECORD_HEADER.unpack_from(self._memory)
            content = self._memory[_RECORD_HEADER.size : _RECORD_HEADER.size + length]
            if zlib.crc32(content) == checksum:
                self._last_read = content
                break
        return self._last_read


class _ExampleRing:
    """A queue with one producer and one consumer. Only unread slots occupy physical memory."""

    def __init__(self, model: Model) -> None:
        self._dtype = np.dtype(
            [
                ("inputs", model.input_dtype, model.spec.input_shape),
                ("task_indices", np.int64),
                ("labels", np.int64),
                ("probabilities", np.float32, (model.class_count_max,)),
                ("versions", np.int64),
            ]
        )
        page_count = -(-(self._dtype.itemsize + _RECORD_HEADER.size) // mmap.PAGESIZE)
        self._slot_bytes = page_count * mmap.PAGESIZE
        self._slot_count = max(64, EXAMPLE_RING_BYTES // self._slot_bytes)
        self._memory = mmap.mmap(-1, self._slot_bytes * self._slot_count)
        self._write_count = _allocate_counters(1)
        self._read_count = _allocate_counters(1)

    def append_row(self, row: tuple[object, ...]) -> bool:
        index = self._write_count[0]
        if index - self._read_count[0] >= self._slot_count:
            return False
        content = np.array(row, self._dtype).tobytes()
        record = _RECORD_HEADER.pack(zlib.crc32(content), len(content)) + content
        offset = index % self._slot_count * self._slot_bytes
        self._memory[offset : offset + len(record)] = record
        self._write_count[0] = index + 1
        return True

    def read_rows(self) -> Examples:
        rows = bytearray()
        for index in range(self._read_count[0], self._write_count[0]):
            offset = index % self._slot_count * self._slot_bytes
            checksum, _ = _RECORD_HEADER.unpack_from(self._memory, offset)
            start = offset + _RECORD_HEADER.size
            content = self._memory[start : start + self._dtype.itemsize]
            if zlib.crc32(content) == checksum:
                rows += content
            # Release the slot's pages before the producer may reuse them.
            self._memory.madvise(mmap.MADV_REMOVE, offset, self._slot_bytes)
            self._read_count[0] = index + 1
        table = np.frombuffer(rows, self._dtype)
        return Examples(**{name: table[name].copy() for name in self._dtype.names or ()})


class SharedState:
    """Times are from `time.monotonic`. The counters are in rows, per task, since boot."""

    def __init__(self, model: Model) -> None:
        self.boot_id = secrets.randbits(63)
        self.booted_at_s = time.monotonic()
        # Readable in the server after `announce_model`.
        self.announcement_descriptor = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
        self._announcement = _Record(
            _VERSION_FORMAT.pack(0), _VERSION_FORMAT.size + _PATH_BYTES_MAX
        )
        self._training_us = _allocate_counters(1)  # the trainer writes this

        # The server writes everything below.
        self.offered = _allocate_counters(model.task_count)
        self.refused = _allocate_counters(model.task_count)
        self.labelled = _allocate_counters(model.task_count)
        self.wrong = _allocate_counters(model.task_count)
        self.backlog = _allocate_counters(model.task_count)  # not cumulative
        self._serving_version = _allocate_counters(1)
        self._device = _Record(_DEVICE_FORMAT.pack(0, 0, 0, 0), _DEVICE_FORMAT.size)
        self._examples = _ExampleRing(model)

    # Called in the agent or the trainer.

    def announce_model(self, version: int, path: Path) -> None:
        """Have the server swap to `path`, which must be verified and durable already.

        The server ignores a version that is not above the one that it serves.
        """
        self._announcement.write(_VERSION_FORMAT.pack(version) + os.fsencode(path))
        os.eventfd_write(self.announcement_descriptor, 1)

    def get_announcement(self) -> Announcement | None:
        content = self._announcement.read()
        (version,) = _VERSION_FORMAT.unpack_from(content)
        path = Path(os.fsdecode(content[_VERSION_FORMAT.size :]))
        return Announcement(version, path) if version else None

    def get_serving_version(self) -> int:
        """Return the version that the server answers with, or 0 if it has none."""
        return self._serving_version[0]

    def get_serving_s(self) -> float:
        """Return the device time that batches have taken since boot."""
        return float(_DEVICE_FORMAT.unpack(self._device.read())[0])

    def get_training_s(self) -> float:
        """Return the device time that training has taken since boot."""
        return self._training_us[0] / 1e6

    def add_training_s(self, duration_s: float) -> None:
        self._training_us[0] += round(duration_s * 1e6)

    def get_idle_account(self) -> IdleAccount:
        """Return the metered device's idle units, as a function of time until its next batch."""
        return IdleAccount(*_DEVICE_FORMAT.unpack(self._device.read())[1:])

    def read_demand(self, sequence: int) -> DemandReport:
        # The server counts `offered` before `refused` and `labelled` before `wrong`. Reading in
        # the opposite order keeps each part at or below its total.
        refused, wrong = tuple(self.refused), tuple(self.wrong)
        return DemandReport(
            boot_id=self.boot_id,
            sequence=sequence,
            uptime_s=time.monotonic() - self.booted_at_s,
            offered=tuple(self.offered),
            refused=refused,
            labelled=tuple(self.labelled),
            wrong=wrong,
            backlog=tuple(self.backlog),
        )

    def read_examples(self) -> Examples:
        """Remove and return the queued examples, possibly none. Only one process may call this."""
        return self._examples.read_rows()

    # Called in the server.

    def set_serving_version(self, version: int) -> None:
        self._serving_version[0] = version

    def publish_device(self, serving_s: float, idle_account: IdleAccount) -> None:
        self._device.write(_DEVICE_FORMAT.pack(serving_s, *idle_account))

    def append_example(self, row: tuple[object, ...]) -> bool:
        """Queue one row, given in the field order of `Examples`. Return False if it is full."""
        return self._examples.append_row(row)
