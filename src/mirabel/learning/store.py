"""A box's bounded in-memory store of labelled examples."""

import math

import numpy as np

from mirabel.learning.backbone import Array
from mirabel.learning.examples import Examples
from mirabel.learning.model import Model
from mirabel.learning.optimization import Batch

_CAPACITY_MIN = 64
_CAPACITY_MAX = 1 << 16


class ExampleStore:
    """Keeps the newest examples in a ring, and a sample of older ones that is uniform in time."""

    def __init__(self, model: Model, bytes_max: int, history_s: float) -> None:
        row_bytes = math.prod(model.spec.input_shape) * model.input_dtype.itemsize
        capacity = min(max(bytes_max // row_bytes, _CAPACITY_MIN), _CAPACITY_MAX)
        self._ring_capacity = capacity * 2 // 3
        self._history_capacity = capacity - self._ring_capacity
        self._history_interval_s = history_s / self._history_capacity
        self._history_due_s = -math.inf
        self._added_count = 0
        self._history_count = 0
        # Pages are resident only once written, so a quiet box uses a fraction of `bytes_max`.
        self._inputs = np.zeros((capacity, *model.spec.input_shape), model.input_dtype)
        self._labels = np.zeros(capacity, np.int16)
        self.task_indices = np.zeros(capacity, np.int16)
        self._times_s = np.full(capacity, -np.inf)

    def add_examples(self, examples: Examples, now_s: float) -> None:
        examples = examples.select_rows(slice(-self._ring_capacity, None))
        slots = (self._added_count + np.arange(len(examples))) % self._ring_capacity
        self._added_count += len(examples)
        self._write_rows(slots, examples, now_s)

        self._history_due_s = max(self._history_due_s, now_s - 10 * self._history_interval_s)
        count = min(len(examples), int((now_s - self._history_due_s) / self._history_interval_s))
        self._history_due_s += count * self._history_interval_s
        slots = (self._history_count + np.arange(count)) % self._history_capacity
        self._history_count += count
        self._write_rows(self._ring_capacity + slots, examples.select_rows(slice(count)), now_s)

    def find_recent_slots(self, since_s: float) -> Array:
        return np.flatnonzero(self._times_s[: self._ring_capacity] > since_s)

    def find_history_slots(self, since_s: float) -> Array:
        return self._ring_capacity + np.flatnonzero(self._times_s[self._ring_capacity :] > since_s)

    def get_batch(self, slots: Array) -> Batch:
        return Batch(self._inputs[slots], self.task_indices[slots], self._labels[slots])

    def _write_rows(self, slots: Array, examples: Examples, now_s: float) -> None:
        self._inputs[slots] = examples.inputs
        self._labels[slots] = examples.labels
        self.task_indices[slots] = examples.task_indices
        self._times_s[slots] = now_s
