"""Run the work that a large body causes in time slices, between other requests.

A parser is a generator that yields before each step. Only the oldest job of a queue runs its large
steps, so the memory into which bodies expand does not grow with the number of connections.
"""

import logging
import math
import time
from collections import deque
from collections.abc import Callable, Generator
from concurrent.futures import Future
from dataclasses import dataclass
from typing import Any, Protocol, TypeVar, final

from mirabel.box.serving.http import HttpError

logger = logging.getLogger(__name__)

T = TypeVar("T")
# A future to wait for, or the predicted duration of the next step: 0 if that is small.
Steps = Generator[float | Future[Any], None, T]

_FIRST_SLICE_S = 0.0003
_TIME_SLICE_S = 0.001
_RETRY_INTERVAL_S = 0.005
# Each long step can delay a batch, so they take at most this part of the time.
_LONG_STEP_FRACTION_MAX = 0.3
_INTERNAL_ERROR_REPLY = HttpError(500, "internal error; see the box's log").encode_reply()


class PendingReply(Protocol):
    """A reply's position in its connection. Set `content`, then call `connection.flush()`."""

    content: bytes | None


Reply = bytes | PendingReply


@final
@dataclass(slots=True)
class Job:
    steps: Steps[Reply]
    byte_count: int
    # A job with a deadline has this. It takes the time, and returns a reply that ends the job. It
    # is called once, when the job's turn comes, so that no work is begun and then discarded.
    check_deadline: Callable[[float], bytes | None] | None = None
    next_step: float | Future[Any] = 0.0


def wait_for(future: Future[T]) -> Steps[T]:
    """The event loop must be woken when `future` is done."""
    yield future
    return future.result()


def encode_exception(error: Exception) -> bytes:
    """Return the reply to a request whose handler raised `error`."""
    if isinstance(error, HttpError):
        return error.encode_reply()
    logger.error("request_failed", exc_info=error)
    return _INTERNAL_ERROR_REPLY


class JobRunner:
    def __init__(self, get_slack_s: Callable[[float], float], bytes_max: int) -> None:
        """`get_slack_s` takes the time, and returns for how long the event loop may block."""
        self._get_slack_s = get_slack_s
        self._bytes_max = bytes_max
        self.byte_count = self.job_count = 0
        self._long_step_at_s = -math.inf  # the earliest start of the next
        # Jobs with a deadline never wait behind those without one.
        self._queues: list[deque[tuple[Job, Callable[[Reply], None]]]] = [deque(), deque()]

    def start_job(self, job: Job, on_done: Callable[[Reply], None]) -> Reply | None:
        """Return the reply if the job is short. Otherwise `on_done` gets it later."""
        slice_end_s = time.monotonic() + _FIRST_SLICE_S
        while not job.next_step and time.monotonic() < slice_end_s:
            if (reply := _run_step(job)) is not None:
                return reply
        # The factor makes large bodies leave room for smaller ones.
        if self.job_count and self.byte_count + 8 * job.byte_count > self._bytes_max:
            message = f"refused: memory (waiting bodies near buffered_bytes_max={self._bytes_max})"
            return HttpError(503, message).encode_reply()
        self._queues[job.check_deadline is None].append((job, on_done))
        self.byte_count += job.byte_count
        self.job_count += 1
        return None

    def run_jobs(self) -> float:
        """Give each queue one time slice. Return when to call this again."""
        return min(map(self._run_queue, self._queues)) if self.job_count else math.inf

    def _run_queue(self, queue: deque[tuple[Job, Callable[[Reply], None]]]) -> float:
        slice_end_s = time.monotonic() + _TIME_SLICE_S
        while queue:
            if (now_s := time.monotonic()) > slice_end_s:
                return now_s
            job, on_done = queue[0]
            reply: Reply | None = job.check_deadline(now_s) if job.check_deadline else None
            if reply is None:
                if not self._try_start(job.next_step, now_s):
                    return now_s + _RETRY_INTERVAL_S
                job.check_deadline = None
                reply = _run_step(job)
            if reply is not None:
                queue.popleft()
                self.byte_count -= job.byte_count
                self.job_count -= 1
                on_done(reply)
        return math.inf

    def _try_start(self, step: float | Future[Any], now_s: float) -> bool:
        if isinstance(step, Future):
            return step.done()
        if step > _TIME_SLICE_S:
            if now_s < self._long_step_at_s or step > self._get_slack_s(now_s):
                return False
            self._long_step_at_s = now_s + step / _LONG_STEP_FRACTION_MAX
        return True


def _run_step(job: Job) -> Reply | None:
    try:
        job.next_step = next(job.steps)
    except StopIteration as stop:
        reply: Reply = stop.value
        return reply
    except Exception as error:
        return encode_exception(error)
    return None
