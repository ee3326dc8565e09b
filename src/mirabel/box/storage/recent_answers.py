"""Answered requests that wait in memory for their labels."""

import itertools
import math
import zlib
from collections import deque
from dataclasses import dataclass, field

import msgspec

from mirabel.learning.model.model import Model

# Bounds the work of one label. An id with so many answers is ambiguous.
ANSWER_COUNT_MAX_PER_ID = 256

_GENERATION_COUNT = 8
_REQUEST_OVERHEAD_BYTES = 384
# One frame in this many waits in a separate store, of this share of the bytes, and so for longer.
_SAMPLE_INTERVAL = 24
_SAMPLE_BYTES_FRACTION = 1 / 8
# By default the store holds the default `label_timeout_s` of a surge of 250 frames a second, within
# these bounds. The sample and the generation that is evicted take a quarter of the rows.
_DEFAULT_ROW_COUNT = 40_000
_DEFAULT_ID_AND_ANSWER_BYTES = 64
_DEFAULT_BYTES_MIN = 16 << 20
_DEFAULT_BYTES_MAX = 256 << 20
# By default, what exceeds so many rows is kept for this multiple of the longest delay of a label.
_RETAINED_ROW_COUNT, _DELAY_FACTOR = 600, 1.5


class AnsweredRequest(msgspec.Struct, gc=False):
    token: bytes
    id: str
    has_unique_id: bool  # a label may name the request by `id`
    task_indices: tuple[int, ...]
    inputs: bytes | bytearray
    answers: list[int]  # by task, then by row
    version: int
    variant: int
    labelled_tasks: int = 0  # a bitmask
    answered_at_s: float = 0.0  # set by `RecentAnswers`

    @property
    def row_count(self) -> int:
        return len(self.answers) // len(self.task_indices)

    def get_answers(self, task_index: int) -> list[int]:
        start = self.task_indices.index(task_index) * self.row_count
        return self.answers[start : start + self.row_count]


def _compute_bytes(model: Model, row_count: int) -> int:
    row_bytes = model.spec.input_bytes + _REQUEST_OVERHEAD_BYTES + _DEFAULT_ID_AND_ANSWER_BYTES
    return min(max(row_count * row_bytes, _DEFAULT_BYTES_MIN), _DEFAULT_BYTES_MAX)


@dataclass(slots=True)
class _Generation:
    started_at_s: float
    byte_count: int = 0
    by_token: dict[bytes, AnsweredRequest] = field(default_factory=dict)
    by_id: dict[str, list[AnsweredRequest]] = field(default_factory=dict)  # oldest first

    def add_requests(self, requests: list[AnsweredRequest]) -> None:
        for request in requests:
            self.by_token[request.token] = request
            if request.has_unique_id:
                self.by_id.setdefault(request.id, []).append(request)
            byte_count = len(request.id) + len(request.inputs) + 8 * len(request.answers)
            self.byte_count += byte_count + _REQUEST_OVERHEAD_BYTES


class RecentAnswers:
    """Eviction drops the oldest generation: above `bytes_max`, or once no label is that late.

    If labels come later than the memory lasts, those of a sample of the frames still match. A
    unique id decides whether a request is in the sample, so all requests for its frame are alike.
    """

    def __init__(self, bytes_max: int, timeout_s: float, retained_bytes: float = math.inf) -> None:
        """`retained_bytes` are kept until `timeout_s`, however promptly labels come."""
        self._retained_bytes = retained_bytes
        self._now_s = 0.0
        self._delay_max_s: float | None = None  # of the labels; infinite once one has no request
        self._sample_bytes_max = int(_SAMPLE_BYTES_FRACTION * bytes_max)
        self._bytes_max = bytes_max - self._sample_bytes_max
        self._timeout_s = timeout_s
        # Both have the newest first. The second holds what is left of evicted generations.
        self._generations, self._samples = deque[_Generation](), deque[_Generation]()
        self._newest = _Generation(-math.inf)
        self._open_until_s = -math.inf  # for `_newest`, likewise the next
        self._open_bytes = 0.0

    @property
    def byte_count(self) -> int:
        return _count_bytes(self._generations) + _count_bytes(self._samples)

    def add_requests(self, requests: list[AnsweredRequest], now_s: float) -> None:
        self._now_s = now_s
        for request in requests:
            request.answered_at_s = now_s
        if now_s >= self._open_until_s:
            self.evict_expired(now_s)
            self._newest = _Generation(now_s)
            self._generations.appendleft(self._newest)
            self._open_until_s = now_s + self._timeout_s / _GENERATION_COUNT
            self._open_bytes = 0.0
        self._newest.add_requests(requests)
        if self._newest.byte_count > self._open_bytes:
            self._limit_bytes()

    def evict_expired(self, now_s: float) -> None:
        expired_before_s = now_s - self._timeout_s * (1 + 1 / _GENERATION_COUNT)
        for generations in (self._generations, self._samples):
            while generations and generations[-1].started_at_s < expired_before_s:
                generations.pop()
        if not self._generations:
            self._newest = _Generation(-math.inf)

    def find_by_token(self, token: bytes) -> list[AnsweredRequest]:
        """Return the request with `token`, or an empty list."""
        for generation in itertools.chain(self._generations, self._samples):
            if request := generation.by_token.get(token):
                return self._record_delay([request])
        return self._record_delay([])

    def find_by_id(self, request_id: str) -> list[AnsweredRequest]:
        """Return the requests with `request_id` and `has_unique_id`, newest first."""
        requests = [
            request
            for generation in itertools.chain(self._generations, self._samples)
            for request in generation.by_id.get(request_id, [])[-ANSWER_COUNT_MAX_PER_ID:][::-1]
        ]
        return self._record_delay(requests)

    def _record_delay(self, requests: list[AnsweredRequest]) -> list[AnsweredRequest]:
        delay_s = self._now_s - requests[-1].answered_at_s if requests else math.inf
        if self._delay_max_s is None or delay_s > self._delay_max_s:
            self._delay_max_s = delay_s
        return requests

    def _is_oldest_unneeded(self) -> bool:
        generations, delay_s = self._generations, self._delay_max_s
        if delay_s is None or len(generations) < 2:
            return False
        is_past = self._now_s - generations[-2].started_at_s > _DELAY_FACTOR * delay_s
        return is_past and _count_bytes(generations) > self._retained_bytes

    def _limit_bytes(self) -> None:
        """Evict what exceeds the limits, and find how far the newest generation may grow."""
        while self._is_oldest_unneeded():
            self._generations.pop()
        while _count_bytes(self._generations) > self._bytes_max:
            evicted = self._generations.pop()
            sample = _Generation(evicted.started_at_s)
            sample.add_requests(list(filter(_is_sampled, evicted.by_token.values())))
            if sample.byte_count:
                self._samples.appendleft(sample)
            while _count_bytes(self._samples) > self._sample_bytes_max:
                self._samples.pop()
        free_bytes = self._bytes_max - (byte_count := _count_bytes(self._generations))
        generation_bytes = min(self._bytes_max, max(self._retained_bytes, byte_count))
        generation_bytes /= _GENERATION_COUNT
        self._open_bytes = min(self._newest.byte_count + free_bytes, generation_bytes)
        if self._newest.byte_count >= generation_bytes:
            self._newest, self._open_until_s = _Generation(-math.inf), -math.inf


def create_recent_answers(model: Model, bytes_max: int | None, timeout_s: float) -> RecentAnswers:
    """Without `bytes_max`, the size follows the model's input and the delay of the labels."""
    if bytes_max:
        return RecentAnswers(bytes_max, timeout_s)
    bytes_max = _compute_bytes(model, _DEFAULT_ROW_COUNT)
    return RecentAnswers(bytes_max, timeout_s, _compute_bytes(model, _RETAINED_ROW_COUNT))


def _count_bytes(generations: deque[_Generation]) -> int:
    return sum([generation.byte_count for generation in generations])


def _is_sampled(request: AnsweredRequest) -> bool:
    key = request.id.encode() if request.has_unique_id else request.token
    return not zlib.crc32(key) % _SAMPLE_INTERVAL
