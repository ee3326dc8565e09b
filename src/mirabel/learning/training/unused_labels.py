"""The labels that no counted update has trained on.

A label's position is an integer that increases with its arrival. A label is deferred while the box
trains a model for other conditions than its frame's. It is then in no update, and stays unused.
"""

import zlib
from typing import NamedTuple, Self

import numpy as np

from mirabel.learning.model.backbone import Array
from mirabel.learning.model.examples import Examples
from mirabel.learning.training.position_ranges import (
    POSITION_MAX,
    Ranges,
    find_in_ranges,
    find_in_sorted,
    intersect_ranges,
    merge_ranges,
    subtract_ranges,
)

# Bounds the memory during a long outage or freeze. Older labels keep only their positions.
_LABEL_COUNT_MAX = 1 << 18
# Bounds a `UsedLabels` to about 30 kB. The default label log holds no more.
_EXCEPTION_COUNT_MAX = 1 << 13
_DTYPE = np.dtype(
    [
        ("position", np.int64),
        ("sequence", np.int64),  # increases in the order in which training gets the labels
        ("time_s", np.float64),
        ("task_index", np.int16),
        ("variant", np.int8),  # that answered
        ("is_wrong", np.bool),
        ("is_trained", np.bool),  # by this round's steps
        ("is_outlier", np.bool),  # no step draws it, and the update that passes it drops it
    ]
)


class UsedLabels(NamedTuple):
    """Every label up to `position`, except those in `exceptions` and `gaps`.

    A label leaves the unused ones only by `advance_position`, if it was read, or by `drop_labels`.
    """

    position: int = 0
    exceptions: bytes = b""  # the compressed differences between their positions
    dropped_count: int = 0  # of the oldest unused labels, which `create` had no room for
    gaps: Ranges = ()  # of the log, in which every label is unused, since none could be read
    outlier_count: int = 0  # of the labels that the last update passed as sensor faults

    @classmethod
    def create(cls, position: int, unused_positions: Array, gaps: Ranges = ()) -> Self:
        positions = np.sort(unused_positions[unused_positions <= position])
        dropped_count = max(len(positions) - _EXCEPTION_COUNT_MAX, 0)
        differences = positions[dropped_count:].astype("<i8")
        differences[1:] -= positions[dropped_count:-1]
        exceptions = zlib.compress(differences.data, 1) if len(differences) else b""
        return cls(position, exceptions, dropped_count, intersect_ranges(gaps, ((0, position),)))

    @property
    def has_waiting_labels(self) -> bool:
        """Whether a label that a counted update has passed may be unused."""
        return bool(self.exceptions or self.gaps)

    def advance_position(self, position: int, unused_positions: Array, unread: Ranges) -> Self:
        """Use up the labels to `position`, except `unused_positions` and those in `unread`.

        `unused_positions` must have every exception, and every label read, that no step drew.
        """
        gaps, position = self.find_unused_ranges(unread), max(position, self.position)
        return self.create(position, unused_positions, gaps)

    def drop_labels(self, end_position: int, ranges: Ranges = ()) -> Self:
        """Take the labels before `end_position`, and the waiting ones in `ranges`, as used."""
        if not self.has_waiting_labels:
            return type(self)(max(self.position, end_position))
        ranges, exceptions = merge_ranges([(0, end_position), *ranges]), self.list_exceptions()
        return self.create(
            max(self.position, end_position),
            exceptions[~find_in_ranges(ranges, exceptions)],
            subtract_ranges(self.gaps, ranges),
        )

    def list_exceptions(self) -> Array:
        """Raise `zlib.error` if `exceptions` is corrupt."""
        return np.frombuffer(self.exceptions and zlib.decompress(self.exceptions), "<i8").cumsum()

    def get_first_unused_position(self) -> int:
        position = self.gaps[0][0] if self.gaps else self.position
        if not self.exceptions:
            return position + 1
        return int(self.list_exceptions().min(initial=position + 1))

    def find_unused(self, positions: Array) -> Array:
        is_unused: Array = positions > self.position
        if self.exceptions and not is_unused.all():
            is_unused |= find_in_sorted(self.list_exceptions(), positions)
        if self.gaps:
            is_unused |= find_in_ranges(self.gaps, positions)
        return is_unused

    def find_unused_ranges(self, ranges: Ranges) -> Ranges:
        """Return the parts of `ranges` in which every label is unused."""
        return intersect_ranges(ranges, merge_ranges([*self.gaps, (self.position, POSITION_MAX)]))

    def may_have_unused(self, start: int, stop: int) -> bool:
        """Return whether the range `(start, stop)` can hold an unused label."""
        ranges = ((start, stop),)
        has_exception = self.exceptions and find_in_ranges(ranges, self.list_exceptions()).any()
        return bool(has_exception or self.find_unused_ranges(ranges))


class UnusedLabels:
    """Holds no inputs. Its length and its counts omit the deferred labels."""

    def __init__(self, task_count: int) -> None:
        self._task_count = task_count
        self._rows = np.zeros(0, _DTYPE)
        self.deferred = np.zeros(0, _DTYPE)
        self.used = UsedLabels()
        self.positions: Array = np.zeros(0, np.int64)  # sorted; also of the labels with no row
        self.unread: Ranges = ()  # the parts of the log whose labels `positions` may lack
        self.sequence = 0  # of the newest label

    def __len__(self) -> int:
        return len(self._rows)

    def track_labels(self, positions: Array) -> None:
        """Keep these unused until a step trains on them, even if `add_labels` never gets them."""
        known, positions = self.positions, positions[self.used.find_unused(positions)]
        is_new = ~find_in_sorted(known, positions)
        if is_new.any():
            self.positions = np.sort(np.concatenate([known, positions[is_new]]), kind="stable")

    def add_labels(
        self, examples: Examples, positions: Array, time_s: float, is_deferred: bool = False
    ) -> None:
        """Used labels are ignored. A deferred label may be added again, which restores it."""
        self.track_labels(positions)
        rows = np.zeros(len(examples), _DTYPE)
        rows["position"], rows["task_index"] = positions, examples.task_indices
        rows["is_wrong"], rows["variant"] = examples.is_wrong, examples.variants
        rows["time_s"], rows["sequence"] = time_s, self.sequence + 1 + np.arange(len(rows))
        self.sequence += len(rows)
        rows = rows[self.used.find_unused(positions)]
        if is_deferred:
            self._add_deferred_rows(rows)
            return
        self._rows = np.concatenate([self._rows, rows])[-_LABEL_COUNT_MAX:]
        if len(self.deferred) and positions[0] <= self.deferred["position"][-1]:
            self.deferred = self.deferred[~np.isin(self.deferred["position"], positions)]

    def defer_labels(self, task_index: int, before_s: float, positions: Array) -> None:
        """Defer the task's labels from before `before_s`, and those at `positions`."""
        is_deferred = (self._rows["task_index"] == task_index) & (self._rows["time_s"] < before_s)
        if len(positions):
            is_deferred |= np.isin(self._rows["position"], positions)
        if is_deferred.any():
            self._add_deferred_rows(self._rows[is_deferred])
            self._rows = self._rows[~is_deferred]

    def defer_restored_labels(self, positions: Array) -> None:
        """They precede every onset."""
        is_deferred = np.isin(self._rows["position"], positions)
        self._rows["time_s"][is_deferred] = -np.inf
        self._add_deferred_rows(self._rows[is_deferred])
        self._rows = self._rows[~is_deferred]

    def defer_absent_labels(self, stored_positions: Array) -> bool:
        """Defer the labels that the store has replaced, and return whether there were any."""
        is_stored = find_in_sorted(np.sort(stored_positions), self._rows["position"])
        self._add_deferred_rows(self._rows[~is_stored])
        self._rows = self._rows[is_stored]
        return not is_stored.all()

    def mark_trained(self, positions: Array, sequence_max: int) -> None:
        rows = self._rows[: self.count_labels(sequence_max)]
        rows["is_trained"] |= find_in_sorted(np.sort(positions), rows["position"])

    def mark_outliers(self, positions: Array) -> None:
        if len(positions):
            self._rows["is_outlier"] |= np.isin(self._rows["position"], positions)

    def clear_marks(self) -> None:
        self._rows["is_trained"] = False

    def use_labels(self, used: UsedLabels) -> None:
        self.used, self.positions = used, self.positions[used.find_unused(self.positions)]
        self._rows = self._rows[used.find_unused(self._rows["position"])]
        self._add_deferred_rows(self._rows[:0])
        self.track_labels(used.list_exceptions())

    def count_labels(self, sequence_max: int) -> int:
        return int(self._rows["sequence"].searchsorted(sequence_max, "right"))

    def list_labels(self, sequence: int) -> tuple[Array, Array]:
        """Return the positions and the sequences of the labels after `sequence`."""
        rows = self._rows[self.count_labels(sequence) :]
        return rows["position"], rows["sequence"]

    def compute_used_labels(self, label_count: int) -> UsedLabels:
        """Return `used` after an update that counts the first `label_count` labels.

        Those that it has not trained on stay unused.
        """
        if label_count == 0:
            return self.used
        positions, is_trained, is_outlier = (
            self._rows[name][:label_count] for name in ("position", "is_trained", "is_outlier")
        )
        is_unused = np.ones(len(self.positions), np.bool)
        is_unused[self.positions.searchsorted(positions[is_trained | is_outlier])] = False
        unused = self.positions[is_unused]
        used = self.used.advance_position(int(positions.max()), unused, self.unread)
        return used._replace(outlier_count=int(np.count_nonzero(is_outlier & ~is_trained)))

    def count_by_task(
        self, label_count: int, is_trained: bool = False
    ) -> tuple[tuple[int, ...], tuple[int, ...]]:
        """Count the first `label_count` labels, or their trained ones, and their wrong answers."""
        rows = self._rows[:label_count]
        mask = rows["is_trained"] | (not is_trained)
        return self._count_rows(mask), self._count_rows(mask & rows["is_wrong"])

    def count_arrivals(self, label_count: int) -> tuple[int, ...]:
        """Count those of the first `label_count` labels that no counted update has passed."""
        rows = self._rows[:label_count]
        mask = rows["is_trained"] | ~rows["is_outlier"]
        return self._count_rows(mask & (rows["position"] > self.used.position))

    def _count_rows(self, mask: Array) -> tuple[int, ...]:
        """`mask` is of the first rows. Selecting whole rows would take several times as long."""
        task_indices = self._rows["task_index"][: len(mask)][mask]
        return tuple(np.bincount(task_indices, minlength=self._task_count).tolist())

    def _add_deferred_rows(self, rows: Array) -> None:
        rows = np.concatenate([self.deferred, rows])
        rows = rows[self.used.find_unused(rows["position"])]
        # A counted update has passed these, so they precede every onset, even a forgotten one.
        rows["time_s"][rows["position"] <= self.used.position] = -np.inf
        self.deferred = rows[rows["position"].argsort(kind="stable")][-_LABEL_COUNT_MAX:]
