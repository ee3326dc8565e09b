"""Run a `FrameStore` in a thread, so that no request waits for the disk."""

import logging
import math
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

from mirabel.box.storage.frame_segments import Record
from mirabel.box.storage.frames import NO_SPACE_ERRORS, FrameStore
from mirabel.box.storage.recent_answers import AnsweredRequest

logger = logging.getLogger(__name__)

T = TypeVar("T")

# While the disk is slow or failing, what exceeds either limit is not stored.
_QUEUED_BYTES_MAX = 32 << 20
_QUEUED_COUNT_MAX = 100_000
_WRITE_COUNT_MAX = 64  # of the requests in one call of the store
_SYNC_INTERVAL_S = 1.0
_DELETION_INTERVAL_MIN_S = 0.1  # a draining server asks more often, and must find the queue idle
# After the disk has been full for this long the oldest frames go, since they may be what fills it.
_FAILURE_TIMEOUT_S = 600.0


class FrameQueue:
    """Only the event loop may call these methods."""

    def __init__(self, create_store: Callable[[], FrameStore], wake: Callable[[], None]) -> None:
        """`wake` is called when a future from `submit` is done."""
        self._wake = wake
        self._executor = ThreadPoolExecutor(max_workers=1)
        self._create_store = create_store
        self._store: FrameStore | None = None
        self._items: deque[AnsweredRequest | list[Record]] = deque()  # requests and marks
        self._writing: Future[object] | None = None
        self.overflow_count = 0  # requests that did not fit in the queue
        # Each of these has one writer: the loop the first of a pair, and the thread the second.
        self._added_bytes = self._removed_bytes = 0
        self._submitted_count = self._done_count = 0
        self._deleted_at_s = -math.inf
        self._is_draining = False
        # Only the thread uses these.
        self._is_failing = False
        self._synced_at_s = -math.inf
        self._eviction_at_s: float | None = None  # `None` until a write has found the disk full
        self.submit(lambda store: None)

    @property
    def is_busy(self) -> bool:
        return self._done_count != self._submitted_count

    def get_store(self) -> FrameStore | None:
        """Return the store, for reading its counters, once it has opened."""
        return self._store

    def add_requests(self, requests: list[AnsweredRequest]) -> None:
        """Start writing `requests`."""
        for request in requests:
            queued_bytes = self._added_bytes - self._removed_bytes
            if queued_bytes > _QUEUED_BYTES_MAX or len(self._items) >= _QUEUED_COUNT_MAX:
                self.overflow_count += 1
            else:
                self._added_bytes += len(request.inputs)
                self._items.append(request)
        self._start_writing()

    def mark_labelled(self, marks: list[Record]) -> None:
        if len(self._items) < 2 * _QUEUED_COUNT_MAX:
            self._items.append(marks)
            self._start_writing()

    def delete_expired(self) -> None:
        """Also retry what has failed, and sync what was written."""
        if (now_s := time.monotonic()) - self._deleted_at_s >= _DELETION_INTERVAL_MIN_S:
            self._deleted_at_s = now_s
            self._start_writing()

    def start_drain(self) -> None:
        """From now on every operation syncs, so the process may exit unless `is_busy`."""
        self._is_draining = True
        self._start_writing()

    def submit(self, operation: Callable[[FrameStore], T]) -> Future[T | None]:
        """Run `operation` after writing what was added. If either fails, give None."""
        self._submitted_count += 1
        future = self._executor.submit(self._run_operation, operation)
        future.add_done_callback(lambda _: self._wake())
        return future

    def _start_writing(self) -> None:
        if self._writing is None or self._writing.running() or self._writing.done():
            self._submitted_count += 1
            self._writing = self._executor.submit(self._run_operation, lambda store: None)

    def _run_operation(self, operation: Callable[[FrameStore], T]) -> T | None:
        try:
            store = self._store = self._store or self._create_store()
            store.delete_expired()
            try:
                self._write_items(store)
            finally:
                self._sync_store(store)
            return operation(store)
        except Exception as error:
            self._record_failure(error)
            return None
        finally:
            self._done_count += 1

    def _write_items(self, store: FrameStore) -> None:
        remaining_count = len(self._items)
        while remaining_count:
            try:
                if isinstance(item := self._items[0], AnsweredRequest):
                    remaining_count -= self._write_requests(store, remaining_count)
                else:
                    store.mark_labelled(item)
                    self._items.popleft()
                    self._eviction_at_s, remaining_count = None, remaining_count - 1
            except OSError as error:
                if error.errno in NO_SPACE_ERRORS:
                    self._evict_after_timeout(store)
                raise

    def _write_requests(self, store: FrameStore, count_max: int) -> int:
        """Write the requests that precede the first marks, and return their number."""
        requests, earlier_count = [], store.stored_count + store.skipped_count
        for index in range(min(count_max, _WRITE_COUNT_MAX)):  # the loop appends meanwhile
            if not isinstance(item := self._items[index], AnsweredRequest):
                break
            requests.append(item)
        try:
            store.add_requests(requests)
        finally:
            for request in requests[: store.stored_count + store.skipped_count - earlier_count]:
                self._items.popleft()
                self._removed_bytes += len(request.inputs)
                self._eviction_at_s = None
        return len(requests)

    def _sync_store(self, store: FrameStore) -> None:
        if self._is_draining or time.monotonic() - self._synced_at_s >= _SYNC_INTERVAL_S:
            try:
                store.sync_files(is_final=self._is_draining)
            except OSError as error:  # the frames can still be read
                self._record_failure(error)
            else:
                self._is_failing &= bool(self._items)
            self._synced_at_s = time.monotonic()

    def _evict_after_timeout(self, store: FrameStore) -> None:
        """Evict again only after a write has succeeded, since another program may fill the disk."""
        if self._eviction_at_s is None:
            self._eviction_at_s = time.monotonic() + _FAILURE_TIMEOUT_S
        elif time.monotonic() >= self._eviction_at_s:
            self._eviction_at_s = math.inf
            store.evict_oldest_frames()

    def _record_failure(self, error: Exception) -> None:
        if not self._is_failing:
            self._is_failing = True
            logger.warning("stored_frames_failed", extra={"error": str(error)})
