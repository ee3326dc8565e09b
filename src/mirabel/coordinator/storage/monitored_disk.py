"""Detects a disk that is full, returns errors, hangs or is slow."""

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import Iterable, Iterator

from mirabel.common.files import Bytes
from mirabel.coordinator.storage.disk import Disk

PROBE_INTERVAL_S = 2.0
# An operation moves at most one model, so a working disk needs far less.
OPERATION_DURATION_MAX_S = 3.0
# The disk is slow if most of this many probes took longer than this.
PROBE_COUNT, PROBE_DURATION_MAX_S = 15, 0.5


class MonitoredDisk:
    """A `Disk` that records the operations in progress and the outcome of the last write."""

    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self._start_times_s: dict[object, float] = {}
        self._write_error: str | None = None
        self._slow_probes: deque[bool] = deque(maxlen=PROBE_COUNT)
        self.is_slow = False

    def get_fault(self) -> str | None:
        oldest_s = min(self._start_times_s.copy().values(), default=None)
        if oldest_s is not None and time.monotonic() - oldest_s > OPERATION_DURATION_MAX_S:
            return f"a disk operation has not returned within {OPERATION_DURATION_MAX_S:.0f} s"
        return self._write_error

    async def probe_periodically(self) -> None:
        """Write one block forever, so that a fault and its end also show on an idle replica."""
        while True:
            with contextlib.suppress(OSError):
                await asyncio.to_thread(self.write_probe)
            await asyncio.sleep(PROBE_INTERVAL_S)

    def list_files(self) -> dict[str, int]:
        return self._disk.list_files()

    def sync_files(self, names: Iterable[str]) -> None:
        self._disk.sync_files(names)

    def read_file(self, name: str) -> bytes:
        with self._time_operation():
            return self._disk.read_file(name)

    def evict_file(self, name: str) -> None:
        self._disk.evict_file(name)

    def read_blocks(self, name: str, offset: int, size: int) -> Bytes:
        with self._time_operation():
            return self._disk.read_blocks(name, offset, size)

    def remove_file(self, name: str) -> None:
        with self._time_operation():
            self._disk.remove_file(name)

    def replace_file(self, name: str, content: Bytes) -> None:
        with self._time_operation(), self._record_write_error():
            self._disk.replace_file(name, content)

    def write_probe(self) -> None:
        start_s = time.monotonic()
        with self._time_operation(), self._record_write_error():
            self._disk.write_probe()
        self._write_error = None  # unlike `replace_file`, it has checked the free space
        self._slow_probes.append(time.monotonic() - start_s > PROBE_DURATION_MAX_S)
        self.is_slow = 2 * sum(self._slow_probes) > PROBE_COUNT

    @contextlib.contextmanager
    def _time_operation(self) -> Iterator[None]:
        key = object()
        self._start_times_s[key] = time.monotonic()
        try:
            yield
        finally:
            del self._start_times_s[key]

    @contextlib.contextmanager
    def _record_write_error(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            self._write_error = f"cannot write to the disk: {error.strerror or error}"
            raise
