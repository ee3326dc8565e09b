"""The check that a candidate model passes before it is committed."""

import hashlib
from typing import NamedTuple

import numpy as np

from mirabel.learning.exchange.variants import GateReference
from mirabel.learning.model.backbone import Array, FloatArray, Weights
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.model import Model
from mirabel.learning.model.spec import NO_LABEL

# Bounds the time that the gate adds to a commit. The standard error is at most 1.1 points.
ROWS_PER_TASK_MAX = 2000
_BATCH_SIZE = 256

Accuracies = tuple[float | None, ...]  # by task; `None` if the task has no rows


class Verdict(NamedTuple):
    defect: str | None  # why the model must not be committed
    accuracies: Accuracies | None = None


class ValidationGate:
    """Without `validation` it checks only that parameters and outputs are finite."""

    def __init__(
        self, model: Model, validation: LabelledData | None, thread_count: int | None = None
    ) -> None:
        self._model = model
        self._thread_count = thread_count
        self._inputs = np.empty((0, *model.spec.input_shape), model.input_dtype)
        # One element per label: its row of `_inputs`, its task and its value, in order of row.
        self._rows = self._task_indices = self._labels = np.empty(0, np.int64)
        if validation is not None:
            self._select_labels(validation)
        self._row_counts = np.bincount(self._task_indices, minlength=model.task_count)
        digest = hashlib.sha256()
        for array in (self._inputs, self._rows, self._task_indices, self._labels):
            digest.update(array.tobytes())
        self._data_digest = digest.hexdigest()

    def create_reference(self, weights: Weights, previous: GateReference | None) -> GateReference:
        """Return `previous` if it describes this data, and otherwise start again from `weights`."""
        if previous is not None and previous.data_digest == self._data_digest:
            return previous
        accuracies = self.measure_accuracies(weights)
        return GateReference(self._data_digest, accuracies, accuracies)

    def measure_accuracies(self, weights: Weights) -> Accuracies:
        """Run the backbone once per input, whatever the number of its labels."""
        model, is_right = self._model, np.zeros(len(self._rows), np.bool_)
        if len(self._rows):
            prepared = model.prepare(weights, self._thread_count)
        for start in range(0, len(self._inputs), _BATCH_SIZE):
            part = slice(*self._rows.searchsorted((start, start + _BATCH_SIZE)))
            inputs, tasks = self._inputs[start : start + _BATCH_SIZE], self._task_indices[part]
            with np.errstate(all="ignore"):
                probabilities = prepared.predict(inputs, tasks, self._rows[part] - start)
            answers = model.decide_labels(probabilities, tasks)
            is_right[part] = ~model.find_wrong(answers, self._labels[part], tasks)
        right_counts = np.bincount(self._task_indices[is_right], minlength=model.task_count)
        pairs = zip(right_counts.tolist(), self._row_counts.tolist(), strict=True)
        return tuple(right / count if count else None for right, count in pairs)

    def get_data(self) -> LabelledData:
        """Return the rows that the gate measures."""
        labels = np.full((self._model.task_count, len(self._inputs)), NO_LABEL)
        labels[self._task_indices, self._rows] = self._labels
        return LabelledData(self._inputs, tuple(labels))

    def get_rows(self, task_index: int) -> Array:
        """Return the ascending indices of the inputs that have a label for the task."""
        rows: Array = self._rows[self._task_indices == task_index]
        return rows

    def compute_features(self, weights: Weights, rows: Array) -> FloatArray:
        prepared = self._model.prepare(weights, self._thread_count)
        batches = np.split(rows, range(_BATCH_SIZE, len(rows), _BATCH_SIZE))
        with np.errstate(all="ignore"):
            return np.concatenate([prepared.compute_features(self._inputs[b]) for b in batches])

    def check_finite(self, weights: Weights) -> Verdict:
        model = self._model
        for name in model.parameter_shapes:
            if not np.isfinite(weights[name]).all():
                return Verdict(f"tensor {name} is not finite")
        shape = (model.task_count, *model.spec.input_shape)
        inputs = np.random.default_rng(0).integers(256, size=shape).astype(model.input_dtype)
        with np.errstate(all="ignore"):
            prediction = model.predict(weights, inputs, np.arange(model.task_count))
        is_finite = np.isfinite(prediction.probabilities).all()
        return Verdict(None if is_finite else "the outputs are not finite")

    def check_accuracy(self, weights: Weights, reference: Accuracies, tolerance: float) -> Verdict:
        """Accept finite weights that are on no task more than `tolerance` below `reference`.

        One row more is allowed, which matters only if a task has few.
        """
        if (verdict := self.check_finite(weights)).defect is not None:
            return verdict
        accuracies = self.measure_accuracies(weights)
        for task, (actual, expected) in enumerate(zip(accuracies, reference, strict=False)):
            if actual is None or expected is None:
                continue
            if round((expected - tolerance - actual) * self._row_counts[task], 6) > 1:
                defect = (
                    f"the accuracy of {self._model.spec.task_names[task]} is {actual:.3f}, "
                    f"more than {tolerance} below the reference's {expected:.3f}"
                )
                return Verdict(defect, accuracies)
        return Verdict(None, accuracies)

    def _select_labels(self, validation: LabelledData) -> None:
        parts: list[Array] = [np.empty((3, 0), np.int64)]
        for task_index, labels in enumerate(validation.labels[: self._model.task_count]):
            rows = np.flatnonzero(self._model.can_train(labels, np.full(len(labels), task_index)))
            # Evenly spaced rows stay representative if the file is sorted by class.
            count = min(len(rows), ROWS_PER_TASK_MAX)
            rows = rows[np.arange(count) * len(rows) // max(count, 1)]
            parts.append(np.array([rows, np.full(count, task_index), labels[rows]], np.int64))
        columns = np.concatenate(parts, axis=1)
        rows, self._task_indices, self._labels = columns[:, columns[0].argsort(kind="stable")]
        distinct_rows, self._rows = np.unique(rows, return_inverse=True)
        self._inputs = validation.inputs[distinct_rows]


def advance_reference(reference: GateReference, accuracies: Accuracies) -> GateReference:
    """Return the reference once a stable model with `accuracies` is committed."""
    best = [*reference.best_accuracies, *[None] * len(accuracies)]
    best_accuracies = tuple(
        max((value for value in pair if value is not None), default=None)
        for pair in zip(accuracies, best, strict=False)
    )
    return GateReference(reference.data_digest, accuracies, best_accuracies)
