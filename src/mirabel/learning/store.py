"""A box's bounded in-memory store of labelled examples, and the choice of training batches."""

import math

import numpy as np

from mirabel.learning.backbone import Array
from mirabel.learning.examples import Examples
from mirabel.learning.gradients import Batch
from mirabel.learning.model import Model
from mirabel.learning.settings import TrainingSettings

_RING_CAPACITY_MIN = 64
_CAPACITY_MAX = 1 << 14
_ADMISSION_BURST = 16


class ExampleStore:
    """Keeps the newest examples in a ring, and for replay a history that is uniform in time.

    Each task enters the history at a bounded rate, so a surge cannot displace what came before it.
    """

    def __init__(self, model: Model, settings: TrainingSettings, seed: int) -> None:
        self._settings = settings
        self._input_dtype, self._input_shape = model.input_dtype, model.spec.input_shape
        self._generator = np.random.default_rng(seed)
        capacity = min(settings.count_store_rows(model.spec.input_bytes), _CAPACITY_MAX)
        self._ring_capacity = max(capacity * 2 // 3, _RING_CAPACITY_MIN)
        self._history_capacity = self._ring_capacity // 2
        capacity = self._ring_capacity + self._history_capacity
        self._admission_due_s = [-math.inf] * model.task_count
        self._ring_count = self._history_count = 0
        # By slot. The ring's expired rows are dropped, so a quiet box uses a fraction of the limit.
        self._inputs: dict[int, bytes] = {}
        self._labels = np.zeros(capacity, np.int64)
        self._task_indices = np.zeros(capacity, np.int16)
        self._use_counts = np.zeros(capacity, np.float32)
        self._times_s = np.full(capacity, -np.inf)

    def add_examples(self, examples: Examples, now_s: float) -> None:
        self._drop_rows(self._times_s[: self._ring_capacity] <= now_s - self._settings.window_s)
        newest = examples.select_rows(slice(-self._ring_capacity, None))
        slots = (self._ring_count + np.arange(len(newest))) % self._ring_capacity
        self._ring_count += len(newest)
        self._write_rows(slots, newest, now_s)
        if self._settings.replay_fraction and (rows := self._admit_rows(newest, now_s)):
            slots = (self._history_count + np.arange(len(rows))) % self._history_capacity
            self._history_count += len(rows)
            self._write_rows(self._ring_capacity + slots, newest.select_rows(np.array(rows)), now_s)

    def discard_examples(self, task_index: int, before_s: float) -> None:
        self._drop_rows((self._task_indices == task_index) & (self._times_s < before_s))

    def find_recent_slots(self, now_s: float) -> Array:
        times_s = self._times_s[: min(self._ring_count, self._ring_capacity)]
        return np.flatnonzero(times_s > now_s - self._settings.window_s)

    def draw_batch(self, recent_slots: Array, task_priorities: Array, now_s: float) -> Batch:
        replay_slots = self._draw_replay_slots(now_s)
        count = self._settings.batch_size - len(replay_slots)
        slots = self._draw_recent_slots(recent_slots, task_priorities, count)
        slots = np.concatenate([slots, replay_slots])
        content = bytearray().join([self._inputs[slot] for slot in slots.tolist()])
        inputs = np.frombuffer(content, self._input_dtype).reshape(-1, *self._input_shape)
        return Batch(inputs, self._task_indices[slots], self._labels[slots])

    def _drop_rows(self, mask: Array) -> None:
        slots = np.flatnonzero(mask & (self._times_s[: len(mask)] > -np.inf))
        self._times_s[slots] = -np.inf
        for slot in slots.tolist():
            del self._inputs[slot]

    def _draw_recent_slots(self, slots: Array, task_priorities: Array, count: int) -> Array:
        """Take the examples that have been used least, in proportion to their task's priority."""
        if len(slots) > count:
            keys = self._use_counts[slots] + self._generator.random(len(slots), np.float32)
            keys /= task_priorities.take(self._task_indices[slots])
            slots = slots[keys.argpartition(count)[:count]]
        self._use_counts[slots] += 1
        return slots

    def _draw_replay_slots(self, now_s: float) -> Array:
        """Favour old examples, which are the likeliest to precede the current drift."""
        settings = self._settings
        start = self._ring_capacity
        times_s = self._times_s[start : start + min(self._history_count, self._history_capacity)]
        ages_s = np.clip(now_s - times_s, 0, settings.replay_window_s) + 1
        weights = np.square(ages_s) * (ages_s < settings.replay_window_s)
        cumulative = weights.cumsum()
        if len(cumulative) == 0 or cumulative[-1] == 0:
            return np.zeros(0, np.intp)
        count = int(settings.batch_size * settings.replay_fraction + self._generator.random())
        slots: Array = cumulative.searchsorted(self._generator.random(count) * cumulative[-1])
        return start + slots

    def _admit_rows(self, examples: Examples, now_s: float) -> list[int]:
        """Return the rows that enter the history, by a token bucket per task."""
        due_s = self._admission_due_s
        interval_s = self._settings.replay_window_s * len(due_s) / self._history_capacity
        rows = []
        for row, task_index in enumerate(examples.task_indices.tolist()):
            if due_s[task_index] <= now_s:
                earliest_s = now_s - _ADMISSION_BURST * interval_s
                due_s[task_index] = max(due_s[task_index], earliest_s) + interval_s
                rows.append(row)
        return rows

    def _write_rows(self, slots: Array, examples: Examples, now_s: float) -> None:
        rows = examples.inputs.astype(self._input_dtype, copy=False)
        self._inputs.update(zip(slots.tolist(), (row.tobytes() for row in rows), strict=True))
        self._labels[slots] = examples.labels
        self._task_indices[slots] = examples.task_indices
        self._use_counts[slots] = 0
        self._times_s[slots] = now_s
