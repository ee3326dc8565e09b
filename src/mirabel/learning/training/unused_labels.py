"""The labels that no counted update has used up. They are the weight of a box's next update."""

import numpy as np

from mirabel.learning.model.backbone import Array
from mirabel.learning.model.examples import Examples

# Bounds the memory during a long outage or freeze. Older labels are dropped.
_LABEL_COUNT_MAX = 1 << 18
_DTYPE = np.dtype([("position", np.int64), ("task_index", np.int16), ("is_wrong", np.bool)])


class UnusedLabels:
    """Holds no inputs. A label's position is an integer that increases with its arrival."""

    def __init__(self, task_count: int, used_position: int = 0) -> None:
        self._task_count = task_count
        self._rows = np.zeros(0, _DTYPE)
        self.used_position = used_position  # every label up to it is used up

    def __len__(self) -> int:
        return len(self._rows)

    def add_labels(self, examples: Examples, positions: Array) -> None:
        rows = np.zeros(len(examples), _DTYPE)
        rows["position"], rows["task_index"] = positions, examples.task_indices
        rows["is_wrong"] = examples.is_wrong
        rows = rows[positions > self.used_position]
        self._rows = np.concatenate([self._rows, rows])[-_LABEL_COUNT_MAX:]

    def use_labels(self, used_position: int) -> None:
        self.used_position = used_position
        self._rows = self._rows[self.count_labels(used_position) :]

    def count_labels(self, position_max: int) -> int:
        return int(self._rows["position"].searchsorted(position_max, "right"))

    def get_last_position(self, label_count: int) -> int:
        """Return the `used_position` after the oldest `label_count` labels are used up."""
        return int(self._rows["position"][label_count - 1]) if label_count else self.used_position

    def count_by_task(self, label_count: int) -> tuple[tuple[int, ...], tuple[int, ...]]:
        """Return the `example_counts` and `wrong_counts` of the oldest `label_count` labels."""
        rows = self._rows[:label_count]
        task_indices = rows["task_index"]
        return (
            tuple(np.bincount(task_indices, minlength=self._task_count).tolist()),
            tuple(np.bincount(task_indices[rows["is_wrong"]], minlength=self._task_count).tolist()),
        )
