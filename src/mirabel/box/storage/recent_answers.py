"""Answered requests that wait in memory for their labels."""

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

    @property
    def row_count(self) -> int:
        return len(self.answers) // len(self.task_indices)

    def get_answers(self, task_index: int) -> list[int]:
        start = self.task_indices.index(task_index) * self.row_count
        return self.answers[start : start + self.row_count]


def compute_default_bytes(model: Model) -> int:
    row_bytes = model.spec.input_bytes + _REQUEST_OVERHEAD_BYTES + _DEFAULT_ID_AND_ANSWER_BYTES
    return min(max(_DEFAULT_ROW_COUNT * row_bytes, _DEFAULT_BYTES_MIN), _DEFAULT_BYTES_MAX)


@dataclass(slots=True)
class _Generation:
    started_at_s: float
    byte_count: int = 0
    by_token: dict[bytes, AnsweredRequest] = field(default_factory=dict)
    by_id: dict[str, list[AnsweredRequest]] = field(default_factory=dict)  # oldest first


class _GenerationStore:
    """Eviction drops the oldest generation."""

    def __init__(self, bytes_max: int, timeout_s: float) -> None:
        self._bytes_max = bytes_max
        self._timeout_s = timeout_s
        self._generations: deque[_Generation] = deque()  # newest first
        self.byte_count = 0

    def add_requests(self, requests: list[AnsweredRequest], now_s: float) -> None:
        generations = self._generations
        if (
            not generations
            or generations[0].byte_count * _GENERATION_COUNT >= self._bytes_max
            or (now_s - generations[0].started_at_s) * _GENERATION_COUNT >= self._timeout_s
        ):
            self.evict_expired(now_s)
            generations.appendleft(_Generation(now_s))
        by_token, by_id, byte_count = generations[0].by_token, generations[0].by_id, 0
        for request in requests:
            by_token[request.token] = request
            if request.has_unique_id:
                by_id.setdefault(request.id, []).append(request)
            byte_count += len(request.id) + len(request.inputs) + 8 * len(request.answers)
        byte_count += _REQUEST_OVERHEAD_BYTES * len(requests)
        generations[0].byte_count += byte_count
        self.byte_count += byte_count
        while self.byte_count > self._bytes_max:
            self._evict_generation()

    def evict_expired(self, now_s: float) -> None:
        expired_before_s = now_s - self._timeout_s * (1 + 1 / _GENERATION_COUNT)
        while self._generations and self._generations[-1].started_at_s < expired_before_s:
            self._evict_generation()

    def find_by_token(self, token: bytes) -> list[AnsweredRequest]:
        for generation in self._generations:
            if request := generation.by_token.get(token):
                return [request]
        return []

    def find_by_id(self, request_id: str) -> list[AnsweredRequest]:
        return [
            request
            for generation in self._generations
            for request in generation.by_id.get(request_id, [])[-ANSWER_COUNT_MAX_PER_ID:][::-1]
        ]

    def _evict_generation(self) -> None:
        self.byte_count -= self._generations.pop().byte_count


class RecentAnswers:
    """If labels come later than the memory lasts, those of a sample of the frames still match.

    A unique id decides which store has a request, so all requests for its frame are in the same.
    """

    def __init__(self, bytes_max: int, timeout_s: float) -> None:
        sample_bytes = int(_SAMPLE_BYTES_FRACTION * bytes_max)
        self._sample = _GenerationStore(sample_bytes, timeout_s)
        self._others = _GenerationStore(bytes_max - sample_bytes, timeout_s)

    @property
    def byte_count(self) -> int:
        return self._sample.byte_count + self._others.byte_count

    def add_requests(self, requests: list[AnsweredRequest], now_s: float) -> None:
        others = []
        for request in requests:
            key = request.id.encode() if request.has_unique_id else request.token
            if zlib.crc32(key) % _SAMPLE_INTERVAL:
                others.append(request)
            else:
                self._sample.add_requests([request], now_s)
        self._others.add_requests(others, now_s)

    def evict_expired(self, now_s: float) -> None:
        self._sample.evict_expired(now_s)
        self._others.evict_expired(now_s)

    def find_by_token(self, token: bytes) -> list[AnsweredRequest]:
        """Return the request with `token`, or an empty list."""
        return self._others.find_by_token(token) or self._sample.find_by_token(token)

    def find_by_id(self, request_id: str) -> list[AnsweredRequest]:
        """Return the requests with `request_id` and `has_unique_id`, newest first."""
        return self._others.find_by_id(request_id) or self._sample.find_by_id(request_id)
