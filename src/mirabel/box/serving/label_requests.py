"""Run label requests one at a time, and complete each when its labels are on the disk."""

import math
import time
from collections import OrderedDict, deque
from typing import NamedTuple

from mirabel.box.serving.connection import Connection
from mirabel.box.serving.http import Body, HttpError, RequestHead
from mirabel.box.serving.jobs import Job, JobRunner, Reply
from mirabel.box.serving.label_replies import LabelReplies, LabelReply
from mirabel.box.serving.labels import LabelEndpoint

_REQUEST_OVERHEAD_BYTES = 2048
_TIME_SLICE_S = 0.001


class _Request(NamedTuple):
    head: RequestHead
    body: Body
    reply: LabelReply


class LabelRequests:
    """A request is queued, then matched by a job, and then waits for its writes."""

    def __init__(self, endpoint: LabelEndpoint, jobs: JobRunner, bytes_max: int) -> None:
        self.endpoint = endpoint
        self._jobs = jobs
        self._bytes_max = bytes_max
        self._replies = LabelReplies()
        self._queued: deque[_Request] = deque()
        # By a hash of the body: those that have had their 504. They run when no other is queued.
        self._timed_out: OrderedDict[int, _Request] = OrderedDict()
        self._queued_bytes = 0  # of both queues
        self._matching: LabelReply | None = None
        self._writing: deque[LabelReply] = deque()
        self.is_busy = False  # `poll_requests` has something to do or to wait for

    def handle_request(
        self, head: RequestHead, connection: Connection, body: Body, arrival_s: float, now_s: float
    ) -> LabelReply:
        reply, self.is_busy = self._replies.create_reply(connection, arrival_s), True
        if not (self._matching or self._queued or self._timed_out) and (
            self.endpoint.apply_recent_labels(head, body, reply)
        ):
            self._await_writes(reply)
            return reply
        # The factor makes large bodies leave room for smaller ones.
        queued_bytes_max = self._bytes_max - 8 * len(body)
        while self._timed_out and self._queued_bytes > queued_bytes_max:
            self._release_request(self._timed_out.popitem(last=False)[1])
        if self._matching and self._queued_bytes > queued_bytes_max:
            message = f"refused: memory (waiting labels near buffered_bytes_max={self._bytes_max})"
            self._replies.complete_reply(reply, HttpError(503, message).encode_reply())
        else:
            self._queued.append(_Request(head, body, reply))
            self._queued_bytes += len(body) + _REQUEST_OVERHEAD_BYTES
            self._start_jobs()
        return reply

    def poll_requests(self, is_swapping: bool = False) -> float:
        """Send the replies that are due. Return when to call this again."""
        if not self.is_busy:
            return math.inf
        if self._queued or self._timed_out:
            self._start_jobs()
        self.endpoint.poll_writes()
        while self._writing and self._try_complete(self._writing[0]):  # writes end in order
            self._writing.popleft()
        wake_at_s = self._replies.send_replies(now_s := time.monotonic(), is_swapping)
        while self._queued and self._queued[0].reply.content is not None:
            self._defer_request(self._queued.popleft())
        if not self._matching and (self._queued or self._timed_out):
            wake_at_s = now_s
        has_requests = bool(self._matching or self._queued or self._timed_out)
        self.is_busy = has_requests or self._replies.is_busy or self.endpoint.is_writing
        if not self.is_busy:
            self.endpoint.forget_writes()  # while they are in the CPU's caches
        return wake_at_s

    def _release_request(self, request: _Request) -> None:
        self._queued_bytes -= len(request.body) + _REQUEST_OVERHEAD_BYTES

    def _defer_request(self, request: _Request) -> None:
        """Keep one copy of a body that has timed out, however often its client repeats it."""
        if self._timed_out.setdefault(hash(bytes(request.body)), request) is not request:
            self._release_request(request)

    def _start_jobs(self) -> None:
        slice_end_s = time.monotonic() + _TIME_SLICE_S
        while not self._matching and time.monotonic() < slice_end_s:
            if self._queued:
                request = self._queued.popleft()
                if request.reply.content is not None:
                    self._defer_request(request)
                    continue
            elif self._timed_out:
                _, request = self._timed_out.popitem(last=False)
            else:
                return
            self._release_request(request)
            # Its bytes are not charged to the runner, where they could refuse an inference request.
            job = Job(self.endpoint.apply_labels(*request), 0)
            self._matching = request.reply
            if (result := self._jobs.start_job(job, self._finish_job)) is not None:
                self._finish_job(result)

    def _finish_job(self, result: Reply) -> None:
        if self._matching is None:
            raise RuntimeError("_finish_job was called without a job")
        reply, self._matching = self._matching, None
        if isinstance(result, bytes):
            self._replies.complete_reply(reply, result)
            return
        self.endpoint.poll_writes()
        self._await_writes(reply)

    def _await_writes(self, reply: LabelReply) -> None:
        if not self._try_complete(reply):
            self._writing.append(reply)

    def _try_complete(self, reply: LabelReply) -> bool:
        writes = reply.waiting_writes
        while writes and writes[-1].state != "waiting":
            writes.pop()
        if reply.content is None and not writes:
            self._replies.complete_reply(reply, self.endpoint.report_labels(reply))
        return reply.content is not None
