"""Run a `FrameStore` in a thread, so that no request waits for the disk."""

import logging
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

import msgspec

from mirabel.box.storage.frames import FrameStore
from mirabel.box.storage.recent_answers import AnsweredRequest

logger = logging.getLogger(__name__)

T = TypeVar("T")

# While the disk is slow, requests past the first limit lose their frames, and past the second
# their ids too.
_QUEUED_BYTES_MAX = 32 << 20
_QUEUED_COUNT_MAX = 100_000


class FrameQueue:
    """Only the event loop may call these methods.

    An id that could not be recorded might repeat a stored one, so the store is then emptied.
    """

    def __init__(self, create_store: Callable[[], FrameStore], wake: Callable[[], None]) -> None:
        """`wake` is called when a future from `submit` is done."""
        self._wake = wake
        self._executor = ThreadPoolExecutor(max_workers=1)
        self._create_store = create_store
        self._store: FrameStore | None = None
        self._requests: deque[AnsweredRequest] = deque()
        self._writing: Future[object] | None = None
        # Each of these has one writer: the loop the first of a pair, and the thread the second.
        self._added_bytes = self._removed_bytes = 0
        self._lost_count = self._handled_lost_count = 0
        self._submitted_count = self._done_count = 0
        self._is_failing = False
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
                self._lost_count += 1
                continue
            is_full = self._added_bytes - self._removed_bytes > _QUEUED_BYTES_MAX
            # A copy, because the memory's eviction clears the inputs of `request`.
            copy = msgspec.structs.replace(request, inputs=b"" if is_full else request.inputs)
            self._added_bytes += len(copy.inputs)
            self._requests.append(copy)
        writing = self._writing
        if self._requests and (writing is None or writing.running() or writing.done()):
            self._submitted_count += 1
            self._writing = self._executor.submit(self._run_operation, lambda store: None)

    def delete_expired(self) -> None:
        if self._store:
            self._executor.submit(self._store.delete_segments)

    def submit(self, operation: Callable[[FrameStore], T]) -> Future[T | None]:
        """Run `operation` after writing what was added. If the disk fails, give None."""
        self._submitted_count += 1
        future = self._executor.submit(self._run_operation, operation)
        future.add_done_callback(lambda _: self._wake())
        return future

    def _run_operation(self, operation: Callable[[FrameStore], T]) -> T | None:
        requests = [self._requests.popleft() for _ in range(len(self._requests))]
        byte_count = sum(len(request.inputs) for request in requests)
        try:
            store = self._store = self._store or self._create_store()
            if self._is_failing or self._handled_lost_count != self._lost_count:
                self._handled_lost_count = self._lost_count
                store.delete_all()
                requests = [msgspec.structs.replace(request, inputs=b"") for request in requests]
            store.delete_segments()
            store.add_requests(requests)
            result = operation(store)
        except Exception as error:
            if not self._is_failing:
                logger.warning("stored_frames_failed", extra={"error": str(error)})
            self._is_failing = True
            return None
        finally:
            self._removed_bytes += byte_count
            self._done_count += 1
        self._is_failing = False
        return result
