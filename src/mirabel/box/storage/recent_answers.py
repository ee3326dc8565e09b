"""Answered requests that wait in memory for their labels."""

from collections import defaultdict, deque
from dataclasses import dataclass, field
from typing import Generic, TypeVar

from mirabel.learning.model.model import Model

T = TypeVar("T")

_GENERATION_COUNT = 8
_BATCH_OVERHEAD_BYTES = 800
_ENTRY_OVERHEAD_BYTES = 200
# By default the store holds two minutes at 20 frames a second, within these bounds.
_DEFAULT_ROW_COUNT = 2400
_DEFAULT_BYTES_MIN = 16 << 20
_DEFAULT_BYTES_MAX = 256 << 20


def compute_default_bytes(model: Model) -> int:
    row_bytes = model.spec.input_bytes
    return min(max(_DEFAULT_ROW_COUNT * row_bytes, _DEFAULT_BYTES_MIN), _DEFAULT_BYTES_MAX)


@dataclass(slots=True)
class _Generation(Generic[T]):
    started_at_s: float
    byte_count: int = 0
    # By task index, then by id. None marks an answer that was labelled or evicted.
    tables: defaultdict[int, dict[str, T | None]] = field(default_factory=lambda: defaultdict(dict))


class RecentAnswers(Generic[T]):
    """Eviction drops the oldest generation, so it costs nothing per request.

    The ids of the last evicted generation stay. Otherwise an id that was answered for two tasks,
    one on each side of that boundary, would look as if it had only one.
    """

    def __init__(self, bytes_max: int, timeout_s: float) -> None:
        self._bytes_max = bytes_max
        self._timeout_s = timeout_s
        self._generations: deque[_Generation[T]] = deque()  # newest first
        self._evicted: _Generation[T] = _Generation(0.0)
        self.byte_count = 0

    def get_newest_tables(self, now_s: float) -> defaultdict[int, dict[str, T | None]]:
        """Return where to add one batch's answers. Call `record_batch` after adding them."""
        generations = self._generations
        if (
            not generations
            or generations[0].byte_count * _GENERATION_COUNT >= self._bytes_max
            or (now_s - generations[0].started_at_s) * _GENERATION_COUNT >= self._timeout_s
        ):
            self.evict_expired(now_s)
            generations.appendleft(_Generation(now_s))
        return generations[0].tables

    def record_batch(self, entry_count: int, content_bytes: int) -> None:
        byte_count = _BATCH_OVERHEAD_BYTES + _ENTRY_OVERHEAD_BYTES * entry_count + content_bytes
        self._generations[0].byte_count += byte_count
        self.byte_count += byte_count
        while self.byte_count > self._bytes_max:
            self._evict_generation()

    def evict_expired(self, now_s: float) -> None:
        expired_before_s = now_s - self._timeout_s * (1 + 1 / _GENERATION_COUNT)
        while self._generations and self._generations[-1].started_at_s < expired_before_s:
            self._evict_generation()

    def find_answers(self, request_id: str) -> dict[int, T | None]:
        """Return the newest answer with `request_id` for each task that has one."""
        answers: dict[int, T | None] = {}
        for generation in (*self._generations, self._evicted):
            for task_index, table in generation.tables.items():
                if request_id in table:
                    answers.setdefault(task_index, table[request_id])
        return answers

    def take_answer(self, request_id: str, task_index: int, answer: T) -> bool:
        """Mark `answer` as labelled. Return False if it already is, or was evicted or replaced."""
        for generation in self._generations:
            table = generation.tables.get(task_index, {})
            if table.get(request_id) is answer:
                table[request_id] = None
                return True
        return False

    def _evict_generation(self) -> None:
        evicted = self._evicted = self._generations.pop()
        self.byte_count -= evicted.byte_count
        for task_index, table in evicted.tables.items():
            evicted.tables[task_index] = dict.fromkeys(table)
