"""Answered requests that wait in memory for their labels."""

import itertools
import math
import zlib
from collections import deque
from dataclasses import dataclass, field

import msgspec

from mirabel.learning.model.model import Model
from mirabel.learning.variants.cameras import UNKNOWN_CAMERA

# Bounds the work of one label. An id with so many answers is ambiguous.
ANSWER_COUNT_MAX_PER_ID = 256

_GENERATION_COUNT = 8
_REQUEST_OVERHEAD_BYTES = 384
# One in so many evicted frames waits longer. Up to the second count do, if labels need no longer.
_SAMPLE_INTERVAL, _SAMPLE_COUNT_MAX = 24, 16
# The sample's share of the bytes. It gets the second if no label comes before the eviction.
_SAMPLE_BYTES_FRACTION, _LATE_SAMPLE_BYTES_FRACTION = 1 / 8, 3 / 4
# By default the store holds the default `label_timeout_s` of a surge of 250 frames a second, within
# these bounds. The sample and the generation that is evicted take a quarter of the rows.
_DEFAULT_ROW_COUNT = 40_000
_DEFAULT_ID_AND_ANSWER_BYTES = 64
_DEFAULT_BYTES_MIN = 16 << 20
_DEFAULT_BYTES_MAX = 256 << 20
_DELAY_FACTOR = 1.5  # the sample should last for this multiple of the longest delay of a label


class AnsweredRequest(msgspec.Struct, gc=False):
    token: bytes
    id: str
    has_unique_id: bool  # a label may name the request by `id`
    task_indices: tuple[int, ...]
    inputs: bytes | bytearray
    answers: list[int]  # by task, then by row
    version: int
    variant: int
    camera: int = UNKNOWN_CAMERA
    labelled_tasks: int = 0  # a bitmask
    answered_at_s: float = 0.0  # set by `RecentAnswers`

    @property
    def row_count(self) -> int:
        return len(self.answers) // len(self.task_indices)

    def get_answers(self, task_index: int) -> list[int]:
        if len(self.task_indices) == 1:
            return self.answers
        start = self.task_indices.index(task_index) * self.row_count
        return self.answers[start : start + self.row_count]


def _compute_default_bytes(model: Model) -> int:
    row_bytes = model.spec.input_bytes + _REQUEST_OVERHEAD_BYTES + _DEFAULT_ID_AND_ANSWER_BYTES
    return min(max(_DEFAULT_ROW_COUNT * row_bytes, _DEFAULT_BYTES_MIN), _DEFAULT_BYTES_MAX)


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
    """Eviction drops the oldest generation.

    If labels come later than the memory lasts, those of a sample of the frames still match. A
    unique id decides whether a request is in the sample, so all requests for its frame are alike.
    """

    def __init__(self, bytes_max: int, timeout_s: float) -> None:
        self._now_s = 0.0
        self._delay_min_s, self._delay_max_s = math.inf, -math.inf  # of the labels that matched
        self._bytes_max = bytes_max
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
        self._now_s = now_s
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
        if requests:
            delay_s = self._now_s - requests[-1].answered_at_s
            self._delay_min_s = min(self._delay_min_s, delay_s)
            self._delay_max_s = max(self._delay_max_s, delay_s)
        return requests

    def _limit_bytes(self) -> None:
        """Evict what exceeds the limits, and find how far the newest generation may grow."""
        generations, needed_s = self._generations, _DELAY_FACTOR * self._delay_max_s
        while (free_bytes := self._bytes_max - self.byte_count) < 0:
            self._evict_oldest(needed_s)
        generation_bytes = self._bytes_max * (1 - _SAMPLE_BYTES_FRACTION) / _GENERATION_COUNT
        self._open_bytes = min(self._newest.byte_count + free_bytes, generation_bytes)
        if self._newest.byte_count >= generation_bytes or not generations:
            self._newest, self._open_until_s = _Generation(-math.inf), -math.inf

    def _evict_oldest(self, needed_s: float) -> None:
        """Drop the oldest sample, or reduce a generation to one that can last for `needed_s`."""
        generations, samples = self._generations, self._samples
        age_s = max(self._now_s - generations[-1].started_at_s, 1e-3) if generations else 1.0
        bytes_per_s = _count_bytes(generations) / age_s
        is_late = self._bytes_max < bytes_per_s * self._delay_min_s < math.inf
        fraction = _LATE_SAMPLE_BYTES_FRACTION if is_late else _SAMPLE_BYTES_FRACTION
        if _count_bytes(samples) > (sample_bytes := fraction * self._bytes_max) or not generations:
            samples.pop()
            return
        needed_bytes = bytes_per_s * needed_s - (self._bytes_max - sample_bytes)
        count = int(_SAMPLE_INTERVAL * sample_bytes / needed_bytes) if needed_bytes > 0 else 1
        count, evicted = min(max(count, 1), _SAMPLE_COUNT_MAX), generations.pop()
        sample = _Generation(evicted.started_at_s)
        sample.add_requests([x for x in evicted.by_token.values() if _get_sample_rank(x) < count])
        if sample.byte_count:
            samples.appendleft(sample)


def create_recent_answers(model: Model, bytes_max: int | None, timeout_s: float) -> RecentAnswers:
    """Without `bytes_max`, the size follows the model's input."""
    return RecentAnswers(bytes_max or _compute_default_bytes(model), timeout_s)


def _count_bytes(generations: deque[_Generation]) -> int:
    return sum([generation.byte_count for generation in generations])


def _get_sample_rank(request: AnsweredRequest) -> int:
    key = request.id.encode() if request.has_unique_id else request.token
    return zlib.crc32(key) % _SAMPLE_INTERVAL
