"""Run the work that a large body causes in time slices, between other requests.

A parser is a generator that yields before each step. Only one job of a queue runs its large
steps, so the memory into which bodies expand does not grow with the number of connections.
"""

import itertools
import logging
import math
import time
from collections import Counter, deque
from collections.abc import Callable, Generator, Mapping
from concurrent.futures import Future
from dataclasses import dataclass
from typing import Any, Protocol, TypeVar, final

from mirabel.box.serving.http import HttpError
from mirabel.scheduling.settings import DEFAULT_PRIORITY

logger = logging.getLogger(__name__)

T = TypeVar("T")
# A future to wait for, or the predicted duration of the next step: 0 if that is small.
Steps = Generator[float | Future[Any], None, T]

_FIRST_SLICE_S = 0.0003
_TIME_SLICE_S = 0.001
_RETRY_INTERVAL_S = 0.005
# A job is large if it needs more than one time slice. Large jobs get this part of the time, of
# which they can save up the second amount.
_LARGE_JOB_FRACTION_MAX, _CREDIT_MAX_S = 0.3, 0.05
_SMALL_BODY_BYTES = 32 << 10
_USAGE_MEMORY_S = 1.0  # the time constant with which a route's CPU time is forgotten
# A route with at most this part of the recent CPU time may start a job while the credit is above
# the second amount, so that it does not wait for the debt of a busier one.
_LIGHT_USAGE_FRACTION, _LIGHT_CREDIT_MIN_S = 0.25, -0.05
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
    # is called when the job's turn comes, so that work is rarely begun and then discarded.
    check_deadline: Callable[[float], bytes | None] | None = None
    next_step: float | Future[Any] = 0.0
    # The same for a job that is about to miss its deadline. It is called throughout.
    check_expiry: Callable[[float], bytes | None] | None = None
    model_name: str = ""  # of its inference route, if that exists
    has_started: bool = False  # in its present queue
    spent_s: float = 0.0  # CPU time in the queues

    def is_large(self) -> bool:
        step_s = 0.0 if isinstance(self.next_step, Future) else self.next_step
        return self.spent_s + step_s > _TIME_SLICE_S


_Entry = tuple[Job, Callable[[Reply], None]]


class _Queue:
    """Each route's jobs in arrival order. A started job stays the first until it is removed."""

    def __init__(self, get_rank: Callable[[str], float]) -> None:
        """The route with the lowest rank goes first."""
        self.routes: dict[str, deque[_Entry]] = {}  # none is empty
        self._get_rank = get_rank

    def add_entry(self, entry: _Entry) -> None:
        self.routes.setdefault(entry[0].model_name, deque()).append(entry)

    def get_first(self) -> _Entry:
        for entries in self.routes.values():
            if entries[0][0].has_started or len(self.routes) == 1:
                return entries[0]
        return self.routes[min(self.routes, key=self._get_rank)][0]

    def remove_first(self, model_name: str) -> _Entry:
        entry = (entries := self.routes[model_name]).popleft()
        if not entries:
            del self.routes[model_name]
        return entry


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
    def __init__(
        self,
        get_slack_s: Callable[[float], float],
        bytes_max: int,
        priorities: Mapping[str, int] | None = None,
    ) -> None:
        """`get_slack_s` takes the time, and returns for how long the event loop may block.

        Busy routes share the time in inverse proportion to `priorities`, which is by model name.
        """
        self._priorities = priorities or {}
        self._usages_s: dict[str, float] = {}  # recent CPU time, by model name
        self._get_slack_s = get_slack_s
        self._bytes_max = bytes_max
        self.byte_count = self.job_count = 0
        self.refusal_counts: dict[str, int] = Counter()  # by reason
        self.has_backlog = False  # a job with a deadline can run at once
        self._credit_s = _CREDIT_MAX_S  # large jobs wait while it is negative
        self._credited_at_s = self._expiry_checked_at_s = -math.inf
        # Jobs with a deadline never wait behind those without one, nor small behind large ones.
        self._small_jobs, self._large_jobs, self._untimed_jobs = (
            _Queue(self._compute_rank) for _ in range(3)
        )

    def start_job(self, job: Job, on_done: Callable[[Reply], None]) -> Reply | None:
        """Return the reply if the job is short. Otherwise `on_done` gets it later."""
        if (reply := _run_small_steps(job, time.monotonic() + _FIRST_SLICE_S)) is not None:
            return reply
        if self.job_count and self.byte_count + self._weigh_body(job) > self._bytes_max:
            self.refusal_counts["memory"] += 1
            message = f"refused: memory (waiting bodies near buffered_bytes_max={self._bytes_max})"
            return HttpError(503, message).encode_reply()
        queue = self._small_jobs if job.check_deadline else self._untimed_jobs
        # Otherwise each body of a surge would use a slice, only to be refused in the next queue.
        large = self._large_jobs.routes.get(job.model_name) if job.check_deadline else None
        if large and job.byte_count > max(_SMALL_BODY_BYTES, large[-1][0].byte_count / 2):
            queue = self._large_jobs
        queue.add_entry((job, on_done))
        self.byte_count += job.byte_count
        self.job_count += 1
        return None

    def run_jobs(self) -> float:
        """Give each queue one time slice. Return when to call this again."""
        if not self.job_count:
            return math.inf
        now_s = time.monotonic()
        earned_s = _LARGE_JOB_FRACTION_MAX * (now_s - self._credited_at_s)
        factor = math.exp((self._credited_at_s - now_s) / _USAGE_MEMORY_S)
        self._usages_s = {name: factor * usage_s for name, usage_s in self._usages_s.items()}
        self._credit_s, self._credited_at_s = min(self._credit_s + earned_s, _CREDIT_MAX_S), now_s
        if now_s - self._expiry_checked_at_s >= _RETRY_INTERVAL_S:
            self._expire_jobs(now_s)
        has_credit = self._credit_s >= 0
        small_at_s = self._run_queue(self._small_jobs, has_credit)
        timed_at_s = min(small_at_s, self._run_queue(self._large_jobs, has_credit))
        self.has_backlog = timed_at_s <= time.monotonic()
        resume_at_s = min(timed_at_s, self._run_queue(self._untimed_jobs, has_credit))
        # `on_done` may have started a job in a queue whose turn had passed.
        return now_s if self._small_jobs.routes and small_at_s == math.inf else resume_at_s

    def _compute_rank(self, model_name: str) -> float:
        priority = self._priorities.get(model_name, DEFAULT_PRIORITY)
        return priority * self._usages_s.get(model_name, 0.0)

    def _is_light(self, job: Job) -> bool:
        usage_max_s = _LIGHT_USAGE_FRACTION * sum(self._usages_s.values())
        return bool(job.model_name) and self._usages_s.get(job.model_name, 0.0) < usage_max_s

    def _weigh_body(self, job: Job) -> int:
        """Large bodies leave room for smaller ones, and those of a busy route for a light one."""
        return job.byte_count * (4 if self._is_light(job) else 8)

    def _expire_jobs(self, now_s: float) -> None:
        self._expiry_checked_at_s = now_s
        expired = []
        for queue in (self._small_jobs, self._large_jobs):
            routes, queue.routes = queue.routes, {}
            for job, on_done in itertools.chain.from_iterable(routes.values()):
                if job.check_expiry and (reply := job.check_expiry(now_s)):
                    expired.append((job, on_done, reply))
                else:
                    queue.add_entry((job, on_done))
        for job, on_done, reply in expired:
            self._finish_job(job, on_done, reply)

    def _run_queue(self, queue: _Queue, has_credit: bool) -> float:
        slice_end_s = time.monotonic() + _TIME_SLICE_S
        while queue.routes:
            if (now_s := time.monotonic()) > slice_end_s:
                return now_s
            job, on_done = queue.get_first()
            if queue is self._small_jobs and job.is_large():
                job.has_started = False
                self._large_jobs.add_entry(queue.remove_first(job.model_name))
                continue
            reply: Reply | None = None
            if job.check_deadline and not job.has_started:
                reply = job.check_deadline(now_s)
            if reply is None:
                if not self._can_run_step(job, queue, has_credit, now_s):
                    return now_s + _RETRY_INTERVAL_S
                reply = self._run_charged_steps(job, slice_end_s)
            if reply is not None:
                queue.remove_first(job.model_name)
                self._finish_job(job, on_done, reply)
        return math.inf

    def _can_run_step(self, job: Job, queue: _Queue, has_credit: bool, now_s: float) -> bool:
        # A job with a deadline finishes what it has started, and the next ones wait for longer.
        is_large = job.is_large() or queue is self._large_jobs
        if not has_credit and is_large and not (job.check_deadline and job.has_started):
            may_borrow = self._credit_s > _LIGHT_CREDIT_MIN_S and self._is_light(job)
            if not may_borrow:
                return False
        if isinstance(step := job.next_step, Future):
            return step.done()
        return step <= _TIME_SLICE_S or step <= self._get_slack_s(now_s)

    def _run_charged_steps(self, job: Job, slice_end_s: float) -> Reply | None:
        """Run the next step, and the small ones after it."""
        job.has_started, cpu_before_s = True, time.thread_time()
        if (reply := _run_step(job)) is None:
            reply = _run_small_steps(job, slice_end_s)
        cpu_s = time.thread_time() - cpu_before_s
        job.spent_s += cpu_s
        self._usages_s[job.model_name] = self._usages_s.get(job.model_name, 0.0) + cpu_s
        if job.spent_s > _TIME_SLICE_S:
            self._credit_s -= cpu_s
        return reply

    def _finish_job(self, job: Job, on_done: Callable[[Reply], None], reply: Reply) -> None:
        self.byte_count -= job.byte_count
        self.job_count -= 1
        self.has_backlog &= bool(self.job_count)
        on_done(reply)


def _run_small_steps(job: Job, slice_end_s: float) -> Reply | None:
    while not job.next_step and time.monotonic() < slice_end_s:
        if (reply := _run_step(job)) is not None:
            return reply
    return None


def _run_step(job: Job) -> Reply | None:
    try:
        job.next_step = next(job.steps)
    except StopIteration as stop:
        reply: Reply = stop.value
        return reply
    except Exception as error:
        return encode_exception(error)
    return None
