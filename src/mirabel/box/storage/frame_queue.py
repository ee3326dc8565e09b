"""Run a `FrameStore` in a thread, so that no request waits for the disk."""

import contextlib
import errno
import logging
import math
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

import msgspec

from mirabel.box.storage.frames import FrameStore, hash_id
from mirabel.box.storage.hash_filter import HashFilter
from mirabel.box.storage.recent_answers import AnsweredRequest

logger = logging.getLogger(__name__)

T = TypeVar("T")

# While the disk is slow, requests past the first limit lose their frames, and past the second
# only a filter of their ids remains.
_QUEUED_BYTES_MAX = 32 << 20
_QUEUED_COUNT_MAX = 100_000
_SYNC_INTERVAL_S = 1.0
_DELETION_INTERVAL_MIN_S = 0.1  # a draining server asks more often, and must find the queue idle
# After the disk has been full for this long the oldest frames go, since they may be what fills it.
_FAILURE_TIMEOUT_S = 600.0

_Marks = list[tuple[str, int]]  # as for `FrameStore.mark_labelled`


class FrameQueue:
    """Only the event loop may call these methods.

    Ids wait in memory while the disk is full. They may be lost, so the stored frames with the same
    ids are marked as repeated. If that fails too, a restart empties the store.
    """

    def __init__(self, create_store: Callable[[], FrameStore], wake: Callable[[], None]) -> None:
        """`wake` is called when a future from `submit` is done."""
        self._wake = wake
        self._executor = ThreadPoolExecutor(max_workers=1)
        self._create_store = create_store
        self._store: FrameStore | None = None
        self._requests: deque[AnsweredRequest | _Marks] = deque()
        self._writing: Future[object] | None = None
        # Each of these has one writer: the loop the first of a pair, and the thread the second.
        self._added_bytes = self._removed_bytes = 0
        self._lost_count = self._handled_lost_count = 0
        self._lost_ids = HashFilter()  # the loop writes it, before `_lost_count`
        self._submitted_count = self._done_count = 0
        self._deleted_at_s = -math.inf
        self._is_draining = False
        # Only the thread uses these.
        self._failed_at_s = math.inf
        self._synced_at_s = -math.inf
        self._must_delete_all = self._must_mark_incomplete = False
        self._frameless_count = 0  # of the next requests, only the ids are written
        self._checked_count = 0  # of the next requests, which `mark_repeated` has covered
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
            if len(self._requests) >= _QUEUED_COUNT_MAX:
                if self._lost_count == self._handled_lost_count:
                    self._lost_ids = HashFilter()
                self._lost_ids.add_hash(hash_id(request.id))
                self._lost_count += 1
                continue
            is_full = self._added_bytes - self._removed_bytes > _QUEUED_BYTES_MAX
            copy = msgspec.structs.replace(request, inputs=b"" if is_full else request.inputs)
            self._added_bytes += len(copy.inputs)
            self._requests.append(copy)
        self._start_writing()

    def mark_labelled(self, marks: _Marks) -> None:
        self._requests.append(marks)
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
        """Run `operation` after writing what was added. If the disk fails, give None."""
        self._submitted_count += 1
        future = self._executor.submit(self._run_operation, operation)
        future.add_done_callback(lambda _: self._wake())
        return future

    def _start_writing(self) -> None:
        if self._writing is None or self._writing.running() or self._writing.done():
            self._submitted_count += 1
            self._writing = self._executor.submit(self._run_operation, lambda store: None)

    def _run_operation(self, operation: Callable[[FrameStore], T]) -> T | None:
        now_s = time.monotonic()
        try:
            store = self._store = self._store or self._create_store()
            lost_count, request_count = self._lost_count, len(self._requests)
            if self._must_delete_all:
                self._delete_all(store)
                self._must_delete_all = False
            try:
                self._update_store(store, lost_count, request_count, now_s)
            except OSError as error:
                self._record_failure(error, now_s)
                with contextlib.suppress(OSError):  # `_must_mark_incomplete` retries it
                    self._protect_stored_frames(store, now_s)
                if error.errno in (errno.ENOSPC, errno.EDQUOT):
                    with contextlib.suppress(OSError):
                        self._evict_after_timeout(store, now_s)
                return None
            try:
                result = operation(store)
            except OSError as error:  # a failed read loses no id
                self._record_failure(error, now_s)
                return None
        except Exception as error:
            self._record_failure(error, now_s)
            self._must_delete_all |= bool(self._store or self._requests)
            return None
        finally:
            self._done_count += 1
        self._failed_at_s = math.inf
        return result

    def _update_store(
        self, store: FrameStore, lost_count: int, request_count: int, now_s: float
    ) -> None:
        store.on_unsyncable_index = lambda: self._delete_all(store)
        has_lost_ids = self._handled_lost_count != lost_count
        if has_lost_ids or self._must_mark_incomplete:
            self._mark_incomplete(store)
        if has_lost_ids:
            self._frameless_count = request_count  # a lost id may repeat one of these
        store.retry_failed_sync(self._is_draining)
        self._write_requests(store, request_count)
        if has_lost_ids:
            try:
                store.mark_lost(self._lost_ids)
            except OSError:
                self._delete_all(store)
            self._handled_lost_count = lost_count
        is_recovering = store.is_incomplete or self._failed_at_s < math.inf
        self._sync_store(store, now_s, is_forced=is_recovering)

    def _sync_store(self, store: FrameStore, now_s: float, is_forced: bool = False) -> None:
        if is_forced or self._is_draining or now_s - self._synced_at_s >= _SYNC_INTERVAL_S:
            store.sync_files()
            self._synced_at_s = time.monotonic()

    def _mark_incomplete(self, store: FrameStore) -> None:
        """On a read-only disk this fails, and precedes any later write or search."""
        self._must_mark_incomplete = True
        if not store.mark_incomplete():
            self._delete_all(store)
        self._must_mark_incomplete = False

    def _delete_all(self, store: FrameStore) -> None:
        frameless_count, segment_count = self._frameless_count, store.count_segments()
        self._frameless_count = len(self._requests)  # these may repeat a deleted id
        try:
            store.delete_all()
        except OSError as error:
            if error.errno == errno.EROFS and store.count_segments() == segment_count:
                self._frameless_count = frameless_count  # no id was deleted
            raise

    def _write_requests(self, store: FrameStore, request_count: int) -> None:
        store.delete_segments()
        for _ in range(request_count):
            if isinstance(request := self._requests[0], AnsweredRequest):
                if self._frameless_count:
                    request = msgspec.structs.replace(request, inputs=b"")
                store.add_requests([request])
            else:
                store.mark_labelled(request)
            self._pop_request()
            self._frameless_count = max(self._frameless_count - 1, 0)
            self._checked_count, self._eviction_at_s = 0, None

    def _pop_request(self) -> AnsweredRequest | _Marks:
        if isinstance(request := self._requests.popleft(), AnsweredRequest):
            self._removed_bytes += len(request.inputs)
        return request

    def _protect_stored_frames(self, store: FrameStore, now_s: float) -> None:
        """Make it safe to lose the waiting requests, and drop the oldest before the queue fills."""
        if store.is_incomplete or self._must_mark_incomplete:
            return
        request_count = len(self._requests)
        unchecked = (self._requests[index] for index in range(self._checked_count, request_count))
        try:
            store.mark_repeated(list({r.id for r in unchecked if isinstance(r, AnsweredRequest)}))
            self._sync_store(store, now_s)
        except OSError:
            self._mark_incomplete(store)
            return
        dropped_count = max(request_count - _QUEUED_COUNT_MAX // 2, 0)
        for _ in range(dropped_count):
            if not isinstance(request := self._pop_request(), AnsweredRequest):
                self._requests.append(request)
        self._checked_count = request_count - dropped_count
        if dropped_count:
            self._frameless_count = self._checked_count  # a dropped id may repeat one of these

    def _evict_after_timeout(self, store: FrameStore, now_s: float) -> None:
        """Evict again only after a write has succeeded, since another program may fill the disk."""
        if self._eviction_at_s is None:
            self._eviction_at_s = now_s + _FAILURE_TIMEOUT_S
        elif now_s >= self._eviction_at_s:
            self._eviction_at_s = math.inf
            store.evict_oldest_frames()

    def _record_failure(self, error: Exception, now_s: float) -> None:
        if self._failed_at_s == math.inf:
            self._failed_at_s = now_s
            logger.warning("stored_frames_failed", extra={"error": str(error)})
