"""A box's bounded in-memory store of labelled examples, and the choice of training batches."""

import hashlib
import math

import numpy as np

from mirabel.learning.exchange.variants import STABLE
from mirabel.learning.model.backbone import Array
from mirabel.learning.model.detections import narrow_labels
from mirabel.learning.model.examples import Examples
from mirabel.learning.model.model import Model
from mirabel.learning.model.spec import NO_LABEL
from mirabel.learning.policy.settings import TrainingSettings
from mirabel.learning.training.gradients import Batch
from mirabel.learning.training.operations import OperationCounter
from mirabel.learning.training.rebalancing import compute_frame_weights, draw_strata
from mirabel.learning.training.restyling import Restyler
from mirabel.learning.training.unused_labels import UsedLabels

_RING_CAPACITY_MIN = 64
_CAPACITY_MAX = 1 << 14
_ADMISSION_BURST = 16
# After this many uses an example is drawn at random. Otherwise a box with many epochs would train
# on its newest few examples alone, until they had caught up with the others.
_ORDERED_USE_COUNT = 3
_UNORDERED_SPREAD = 100

# A row whose largest value is this multiple of its task's recent median is a sensor fault.
_OUTLIER_RATIO = 100.0
_MAGNITUDE_ROW_COUNT = 63

# Restyled rows have half of their fraction of a batch once a task has this many recent examples.
_RESTYLING_HALF_ROW_COUNT = 30
_RESTYLING_ROW_COUNT_MIN = 4
_RESTYLING_ROW_COUNT_MAX = 64  # the statistics cover this many old and new rows


class ExampleStore:
    """Keeps the newest examples in a ring, and for replay a history that is uniform in time.

    An example that no counted update has used up stays recent until the ring replaces it.
    Each task enters the history at a bounded rate, so a surge cannot displace what came before it.
    The history's rows from before a task's drift are outdated: they are used only once restyled.
    """

    def __init__(
        self, model: Model, settings: TrainingSettings, counter: OperationCounter, seed: int
    ) -> None:
        self._counter = counter
        self._task_count = model.task_count
        self._tasks = model.spec.tasks
        self._groups_frames = model.anchoring is not None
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
        self._labels = np.zeros(capacity, model.label_dtype)
        self._frame_keys = np.zeros(capacity, np.int64)  # equal for the labels of one frame
        self._task_indices = np.zeros(capacity, np.int16)
        self._use_counts = np.zeros(capacity, np.float32)
        self._times_s = np.full(capacity, -np.inf)
        self._is_outdated = np.zeros(capacity, np.bool)
        self._is_stable = np.zeros(capacity, np.bool)  # whether the stable model answered
        self._onsets_s = np.full(model.task_count, -np.inf)  # by task: when it last drifted
        self._restylers: dict[int, Restyler] = {}  # by task, until it gets new examples
        self._magnitudes = np.zeros(capacity)  # of float inputs
        self._positions = np.zeros(self._ring_capacity, np.int64)  # as in `UnusedLabels`
        self._is_unused = np.zeros(self._ring_capacity, np.bool)
        self._is_undrawn = np.zeros(capacity, np.bool)  # unused, and in none of the round's steps
        self._used_labels = UsedLabels()
        self.drawn_positions: Array = np.zeros(0, np.int64)  # of the last batch's labels

    @property
    def ring_capacity(self) -> int:
        return self._ring_capacity

    def get_positions(self) -> Array:
        """Return the positions of the labels that the ring has not replaced."""
        return self._positions

    def use_labels(self, used_labels: UsedLabels) -> None:
        self._used_labels, self._is_unused = used_labels, used_labels.find_unused(self._positions)
        self.clear_marks()

    def clear_marks(self) -> None:
        """Call this when the round's steps are discarded."""
        self._is_undrawn[: self._ring_capacity] = self._is_unused

    def mark_drawn(self, positions: Array) -> None:
        """Call this when a step has run on the labels at `positions`."""
        slots = np.flatnonzero(self._is_undrawn)
        self._is_undrawn[slots[(positions[:, None] == self._positions[slots]).any(axis=0)]] = False

    def count_undrawn(self) -> int:
        return int(np.count_nonzero(self._times_s[self._is_undrawn] > -np.inf))

    def add_examples(
        self, examples: Examples, now_s: float, positions: Array | None = None
    ) -> Array:
        """Without `positions`, the examples are used up already.

        Return the positions of the labels that were dropped as outliers.
        """
        for task_index in set(examples.task_indices.tolist()):
            self._restylers.pop(task_index, None)
        self._drop_rows(~self._find_recent_ring_rows(now_s))
        newest = examples.select_rows(slice(-self._ring_capacity, None))
        slots = (self._ring_count + np.arange(len(newest))) % self._ring_capacity
        self._ring_count += len(newest)
        self._write_rows(slots, newest, now_s)
        self._positions[slots] = 0 if positions is None else positions[-self._ring_capacity :]
        self._is_unused[slots] = self._used_labels.find_unused(self._positions[slots])
        self._is_undrawn[slots] = self._is_unused[slots]
        has_history = self._settings.replay_fraction or self._settings.restyled_fraction
        if (has_history or self._groups_frames) and (rows := self._admit_rows(newest, now_s)):
            slots = (self._history_count + np.arange(len(rows))) % self._history_capacity
            self._history_count += len(rows)
            self._write_rows(self._ring_capacity + slots, newest.select_rows(np.array(rows)), now_s)
        if self._input_dtype.kind != "f":
            return self._positions[:0]
        times_s = self._times_s[: self._ring_capacity]
        was_stored = times_s > -np.inf
        for task_index in set(newest.task_indices.tolist()):
            self._drop_outliers(task_index)
        return np.compress(was_stored & (times_s == -np.inf), self._positions)

    def discard_examples(self, task_index: int, before_s: float) -> Array:
        """Return the positions of the recent examples that were dropped."""
        self._onsets_s[task_index] = before_s
        mask = (self._task_indices == task_index) & (self._times_s < before_s)
        # A drift outdates a frame for every task. Discarding all of a task's labels is no drift.
        if self._groups_frames and before_s < math.inf:
            mask |= np.isin(self._frame_keys, self._frame_keys[mask]) & (self._times_s < before_s)
        mask &= self._times_s > -np.inf
        positions: Array = self._positions[mask[: self._ring_capacity]]
        self._drop_rows(mask[: self._ring_capacity])
        mask[: self._ring_capacity] = False
        self._is_outdated |= mask
        return positions

    def drop_examples(self, positions: Array) -> bool:
        """Return whether any of them was recent."""
        mask = np.isin(self._positions, positions) & (
            self._times_s[: self._ring_capacity] > -np.inf
        )
        self._drop_rows(mask)
        return bool(mask.any())

    def find_drifted_tasks(self, now_s: float) -> Array:
        """Return, by task, whether it has drifted within the replay window."""
        ages_s = now_s - self._onsets_s
        is_drifted: Array = (ages_s >= 0) & (ages_s < self._settings.replay_window_s)
        return is_drifted

    def count_new_examples(self) -> Array:
        """Return, by task, how many examples were recent at the last addition."""
        ring = slice(self._ring_capacity)
        task_indices = self._task_indices[ring][self._times_s[ring] > -np.inf]
        return np.bincount(task_indices, minlength=self._task_count)

    def find_recent_slots(self, now_s: float) -> Array:
        """A drifted task's examples stay recent for as long as the history keeps them."""
        settings, start = self._settings, self._ring_capacity
        start_s = now_s - settings.window_s
        slots = np.flatnonzero(self._find_recent_ring_rows(now_s))
        if not (is_drifted := self.find_drifted_tasks(now_s)).any():
            return slots
        is_kept = is_drifted[self._task_indices[start:]]
        is_kept &= ~self._is_outdated[start:]
        is_kept &= (self._times_s[start:] <= start_s) & (self._times_s[start:] > -np.inf)
        return np.concatenate([slots, start + np.flatnonzero(is_kept)])

    def measure_change(self, recent_slots: Array, task_index: int) -> Restyler | None:
        """Compare a task's inputs with the last that the stable model answered before its drift."""
        is_task = self._task_indices == task_index
        old = np.flatnonzero(is_task & self._is_outdated & self._is_stable)
        old, new = old[self._times_s[old] > -np.inf], recent_slots[is_task[recent_slots]]
        if min(len(old), len(new)) < _RESTYLING_ROW_COUNT_MIN:
            return None
        return self._create_restyler(
            *(slots[(-self._times_s[slots]).argsort()] for slots in (old, new))
        )

    def read_other_inputs(self, recent_slots: Array, task_index: int) -> Array:
        slots = recent_slots[self._task_indices[recent_slots] != task_index]
        return self._read_inputs(slots[:_RESTYLING_ROW_COUNT_MAX])

    def draw_batch(
        self, recent_slots: Array, task_priorities: Array, now_s: float, is_finishing: bool = False
    ) -> Batch:
        """If `is_finishing`, undrawn labels precede all others, whatever their tasks' priority."""
        replay_slots = self._draw_replay_slots(self._settings.batch_size, now_s)
        old_slots = self._draw_outdated_slots(recent_slots, now_s)
        count = self._settings.batch_size - len(old_slots)
        if is_finishing and (undrawn_count := self.count_undrawn()) <= count:
            replay_slots = replay_slots[: count - undrawn_count]  # which saves a step
        count = max(count - len(replay_slots), 1)
        slots = self._draw_recent_slots(recent_slots, task_priorities, count, is_finishing)
        slots = np.concatenate([old_slots, slots, replay_slots])
        self._record_draw(slots)
        inputs, task_indices = self._read_inputs(slots), self._task_indices[slots]
        if count := len(old_slots):
            inputs[:count] = self._restylers[task_indices[0]].restyle_inputs(inputs[:count])
            self._counter.add_operations(0, 5 * inputs[:count].size, 15)
        return Batch(inputs, task_indices, self._labels[slots])

    def read_labels(self, slots: Array) -> tuple[Array, Array]:
        """Return the task indices and the labels."""
        return self._task_indices[slots], self._labels[slots]

    def count_frames(self, slots: Array) -> int:
        return len(np.unique(self._frame_keys[slots]))

    def count_streamed_frames(self, start_s: float) -> int:
        """Count the frames since `start_s`, unless their labels came in one or two batches."""
        slots = np.flatnonzero(self._times_s[: self._ring_capacity] > start_s)
        return self.count_frames(slots) if len(np.unique(self._times_s[slots])) > 2 else 0

    def draw_frames(
        self,
        recent_slots: Array,
        batch_size: int,
        task_weights: Array,
        anchor_labels: Array | None,
        now_s: float,
    ) -> Batch | None:
        """Return distinct frames with all of their labels, in the class mix of `anchor_labels`.

        Return `None` if there are too few frames for the batch's statistics.
        """
        if self.count_frames(recent_slots) < batch_size // 2:
            history_slots = self._find_history_slots(batch_size // 2, now_s)
            recent_slots = np.concatenate([recent_slots, history_slots])
        replay_slots = self._draw_replay_slots(batch_size, now_s)
        slots = np.concatenate([recent_slots, replay_slots])
        keys, first_indices, frames = np.unique(
            self._frame_keys[slots], return_index=True, return_inverse=True
        )
        labels = np.full((self._task_count, len(first_indices)), NO_LABEL, self._labels.dtype)
        labels[self._task_indices[slots], frames] = self._labels[slots]
        is_replayed = first_indices >= len(recent_slots)
        recent, replayed = np.flatnonzero(~is_replayed), np.flatnonzero(is_replayed)
        if len(recent) < batch_size // 2:
            return None
        weights, strata = np.ones(len(recent)), narrow_labels(labels[:, recent])
        if anchor_labels is not None:
            weights = compute_frame_weights(self._tasks, strata, anchor_labels)
        count = batch_size - len(replayed)
        is_undrawn = np.bincount(frames, self._is_undrawn[slots])[recent] > 0
        sample = draw_strata(self._tasks, strata, weights, count, self._generator, is_undrawn)
        frames = np.concatenate([recent[sample], replayed])
        self._record_draw(slots[np.isin(self._frame_keys[slots], keys[frames])])
        task_indices, rows = np.nonzero(labels[:, frames] >= 0)
        inputs = self._read_inputs(slots[first_indices[frames]])
        loss_weights = task_weights[task_indices] / task_weights[task_indices].mean()
        return Batch(inputs, task_indices, labels[task_indices, frames[rows]], rows, loss_weights)

    def read_frames(
        self, positions: Array, frame_count_max: int, task_weights: Array
    ) -> tuple[Batch, int] | None:
        """Return the first frames of the labels at `positions`, and the index of its last label."""
        ring_slots = np.flatnonzero(self._times_s[: self._ring_capacity] > -np.inf)
        _, matches, indices = np.intersect1d(
            self._positions[ring_slots], positions, return_indices=True
        )
        if len(indices) == 0:
            return None
        slots, indices = ring_slots[matches[indices.argsort()]], np.sort(indices)
        is_first = np.diff(self._frame_keys[slots], prepend=~self._frame_keys[slots[0]]) != 0
        rows = is_first.cumsum() - 1
        count = int(rows.searchsorted(frame_count_max))
        inputs, slots = self._read_inputs(slots[is_first][:frame_count_max]), slots[:count]
        self._record_draw(slots)
        task_indices = self._task_indices[slots].astype(np.intp)
        loss_weights = task_weights[task_indices] / task_weights[task_indices].mean()
        batch = Batch(inputs, task_indices, self._labels[slots], rows[:count], loss_weights)
        return batch, int(indices[count - 1])

    def _record_draw(self, slots: Array) -> None:
        self.drawn_positions = self._positions[slots[slots < self._ring_capacity]]

    def _find_recent_ring_rows(self, now_s: float) -> Array:
        times_s = self._times_s[: self._ring_capacity]
        is_recent: Array = self._is_unused & (times_s > -np.inf)
        is_recent |= times_s > now_s - self._settings.window_s
        return is_recent

    def _read_inputs(self, slots: Array) -> Array:
        content = bytearray().join([self._inputs[slot] for slot in slots.tolist()])
        return np.frombuffer(content, self._input_dtype).reshape(-1, *self._input_shape)

    def _drop_outliers(self, task_index: int) -> None:
        """Dropped rows stay in the median, so that a lasting change of scale is accepted."""
        count, capacity = self._ring_count, self._ring_capacity
        slots = np.arange(max(count - capacity, 0), count) % capacity
        is_task = self._task_indices == task_index
        newest = self._magnitudes[slots[is_task[slots]][-_MAGNITUDE_ROW_COUNT:]]
        if newest.any():
            magnitude_max = _OUTLIER_RATIO * np.median(newest[newest > 0])
            self._drop_rows(is_task & (self._magnitudes >= magnitude_max))

    def _find_history_slots(self, frame_count_min: int, now_s: float) -> Array:
        """Return the history's rows since the last drift. A batch must not mix conditions.

        Rows from before the replay window only complete the newest `frame_count_min` frames.
        """
        start, times_s = self._ring_capacity, self._times_s
        onset_s = self._onsets_s[self._onsets_s <= now_s].max(initial=-np.inf)
        slots: Array = start + np.flatnonzero(((times_s > onset_s) & ~self._is_outdated)[start:])
        keys = self._frame_keys[slots]
        newest_keys = list(dict.fromkeys(keys[(-times_s[slots]).argsort()].tolist()))
        is_used = times_s[slots] > now_s - self._settings.replay_window_s
        is_used |= np.isin(keys, newest_keys[:frame_count_min])
        return np.compress(is_used, slots)

    def _find_outdated_slots(self, now_s: float) -> Array:
        slots = np.flatnonzero(self._is_outdated)
        is_live = self._times_s[slots] > now_s - self._settings.replay_window_s
        live_slots: Array = slots[is_live]
        return live_slots

    def _draw_outdated_slots(self, recent_slots: Array, now_s: float) -> Array:
        """Return rows of one task that has a restyler. The fewer its recent rows, the more.

        They would teach less than real rows, so there are none while undrawn labels fill a batch.
        """
        settings, generator = self._settings, self._generator
        slots: Array = self._find_outdated_slots(now_s)
        if len(slots) == 0 or self.count_undrawn() >= settings.batch_size:
            return slots[:0]
        task_index = int(self._task_indices[slots[generator.integers(len(slots))]])
        slots = slots[self._task_indices[slots] == task_index]
        new_slots = recent_slots[self._task_indices[recent_slots] == task_index]
        fraction = settings.restyled_fraction / (1 + len(new_slots) / _RESTYLING_HALF_ROW_COUNT)
        count = int(settings.batch_size * fraction + generator.random())
        if count == 0 or min(len(slots), len(new_slots)) < _RESTYLING_ROW_COUNT_MIN:
            return np.zeros(0, np.intp)
        if task_index not in self._restylers:
            old, new = generator.permutation(slots), generator.permutation(new_slots)
            self._restylers[task_index] = self._create_restyler(old, new)
        return generator.choice(slots, count if self._restylers[task_index].has_shift else 0)

    def _create_restyler(self, old_slots: Array, new_slots: Array) -> Restyler:
        old, new = (
            self._read_inputs(slots[:_RESTYLING_ROW_COUNT_MAX]) for slots in (old_slots, new_slots)
        )
        self._counter.add_operations(0, 5 * (old.size + new.size), 30)
        return Restyler(old, new)

    def _drop_rows(self, mask: Array) -> None:
        slots = np.flatnonzero(mask & (self._times_s[: len(mask)] > -np.inf))
        self._times_s[slots] = -np.inf
        for slot in slots.tolist():
            del self._inputs[slot]

    def _draw_recent_slots(
        self, slots: Array, task_priorities: Array, count: int, is_finishing: bool
    ) -> Array:
        """Take the examples that have been used least, in proportion to their task's priority."""
        if len(slots) > count:
            is_undrawn = self._is_undrawn[slots]
            use_counts = np.maximum(self._use_counts[slots], 1) * ~is_undrawn
            spreads = np.where(use_counts < _ORDERED_USE_COUNT, 1, _UNORDERED_SPREAD)
            keys = np.minimum(use_counts, _ORDERED_USE_COUNT)
            keys += spreads * self._generator.random(len(slots), np.float32)
            keys /= task_priorities.take(self._task_indices[slots])
            if is_finishing:
                keys[is_undrawn] = -1 / (1 + keys[is_undrawn])
            slots = slots[keys.argpartition(count)[:count]]
        self._use_counts[slots] = self._use_counts[slots] * ~self._is_undrawn[slots] + 1
        return slots

    def _draw_replay_slots(self, batch_size: int, now_s: float) -> Array:
        """Favour old examples, which are the likeliest to precede the current drift."""
        settings = self._settings
        start = self._ring_capacity
        times_s = self._times_s[start : start + min(self._history_count, self._history_capacity)]
        ages_s = np.clip(now_s - times_s, 0, settings.replay_window_s) + 1
        weights = np.square(ages_s) * (ages_s < settings.replay_window_s)
        weights[self._is_outdated[start : start + len(weights)]] = 0
        cumulative = weights.cumsum()
        if len(cumulative) == 0 or cumulative[-1] == 0:
            return np.zeros(0, np.intp)
        count = int(batch_size * settings.replay_fraction + self._generator.random())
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
        contents: dict[bytes, bytes] = {}  # the labels of one frame share its bytes
        for slot, row in zip(slots.tolist(), rows, strict=True):
            content = row.tobytes()
            self._inputs[slot] = contents.setdefault(content, content)
        if self._groups_frames:
            digests = b"".join(hashlib.sha256(row.tobytes()).digest()[:8] for row in rows)
            self._frame_keys[slots] = np.frombuffer(digests, np.int64)
        self._labels[slots] = examples.labels
        self._task_indices[slots] = examples.task_indices
        self._use_counts[slots] = 0
        if self._input_dtype.kind == "f":
            magnitudes = np.abs(rows).reshape(len(rows), -1).max(axis=1)
            self._magnitudes[slots] = np.where(np.isnan(magnitudes), np.inf, magnitudes)
        self._is_outdated[slots] = False
        self._is_stable[slots] = examples.variants == STABLE
        self._times_s[slots] = now_s
