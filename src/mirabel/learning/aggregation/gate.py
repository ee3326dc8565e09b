"""The check that a candidate model passes before it is committed."""

import hashlib
import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from mirabel.learning.exchange.variants import GateReference
from mirabel.learning.model.backbone import Array, FloatArray, Weights
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.model import Model
from mirabel.learning.model.spec import NO_LABEL

# Bounds the time that the gate adds to a commit. The standard error is at most 1.1 points.
ROWS_PER_TASK_MAX = 2000
_BATCH_SIZE = 256
# A loss is noise unless it exceeds this many standard errors of McNemar's paired test.
_STANDARD_ERROR_COUNT = 2.0
# Boxes are told the error on the label values below this count. Each is shrunk toward the task's
# mean, which counts as this many rows.
_CLASS_COUNT_MAX = 32
_CLASS_PRIOR_ROW_COUNT = 4

Accuracies = tuple[float | None, ...]  # by task; `None` if the task has no rows


class Verdict(NamedTuple):
    defect: str | None  # why the model must not be committed
    reference: GateReference | None = None  # the gate's next one, if this is the stable model
    may_be_noise: bool = False  # the defect is a loss that a paired test does not confirm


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
        if previous is not None and self._is_current(previous):
            return previous
        return self._describe_outcomes(self._measure_outcomes(weights))

    def measure_accuracies(self, weights: Weights) -> Accuracies:
        return self._describe_outcomes(self._measure_outcomes(weights)).accuracies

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

    def check_accuracy(
        self, weights: Weights, reference: GateReference, tolerance: float
    ) -> Verdict:
        """Judge a stable model against the best one on each task, so that losses cannot add up.

        It fails if it loses more than `tolerance`, and one row, on a task.
        """
        if (verdict := self.check_finite(weights)).defect is not None:
            return verdict
        outcomes = self._measure_outcomes(weights)
        actual, defect, may_be_noise = self._describe_outcomes(outcomes), None, True
        best = list(zip(actual.accuracies, actual.outcomes, strict=True))
        for task, is_right in enumerate(outcomes):
            expected = reference.best_outcomes[task]
            lost_count, gained_count = _count_changes(expected, is_right)
            if lost_count > gained_count:
                best[task] = (reference.best_accuracies[task], expected)
            if lost_count - gained_count > tolerance * len(is_right) + 1:
                noise = _STANDARD_ERROR_COUNT * math.sqrt(lost_count + gained_count)
                may_be_noise &= lost_count - gained_count <= noise
                defect = defect or (
                    f"the accuracy of {self._model.spec.task_names[task]} is "
                    f"{actual.accuracies[task]:.3f}, more than {tolerance} below the reference's "
                    f"{reference.best_accuracies[task]:.3f}"
                )
        accuracies, bits = zip(*best, strict=True)
        return Verdict(
            defect, replace(actual, best_accuracies=accuracies, best_outcomes=bits), may_be_noise
        )

    def is_harmless(
        self, weights: Weights, reference: GateReference, tasks: Sequence[int], tolerance: float
    ) -> bool:
        """Return whether each of `tasks` has rows, and loses at most `tolerance`."""
        if not self._row_counts[list(tasks)].all():
            return False
        outcomes = self._measure_outcomes(weights, tasks)
        changes = {task: _count_changes(reference.outcomes[task], outcomes[task]) for task in tasks}
        return all(
            lost_count - gained_count <= tolerance * len(outcomes[task])
            for task, (lost_count, gained_count) in changes.items()
        )

    def _is_current(self, reference: GateReference) -> bool:
        """A reference that release 0.2.0 stored has no outcomes."""
        has_outcomes = len(reference.outcomes) == self._model.task_count
        return has_outcomes and reference.data_digest == self._data_digest

    def _measure_outcomes(
        self, weights: Weights, tasks: Sequence[int] | None = None
    ) -> list[Array]:
        """Return, by task, whether each label is answered correctly. Each input runs once."""
        model = self._model
        selected = np.isin(self._task_indices, range(model.task_count) if tasks is None else tasks)
        task_indices, labels = self._task_indices[selected], self._labels[selected]
        input_rows, rows = np.unique(self._rows[selected], return_inverse=True)
        is_right = np.zeros(len(rows), np.bool_)
        if len(rows):
            prepared = model.prepare(weights, self._thread_count)
        for start in range(0, len(input_rows), _BATCH_SIZE):
            part = slice(*rows.searchsorted((start, start + _BATCH_SIZE)))
            inputs = self._inputs[input_rows[start : start + _BATCH_SIZE]]
            with np.errstate(all="ignore"):
                probabilities = prepared.predict(inputs, task_indices[part], rows[part] - start)
            answers = model.decide_labels(probabilities, task_indices[part])
            is_right[part] = ~model.find_wrong(answers, labels[part], task_indices[part])
        return [is_right[task_indices == task] for task in range(model.task_count)]

    def _describe_outcomes(self, outcomes: Sequence[Array]) -> GateReference:
        accuracies = tuple(float(item.mean()) if len(item) else None for item in outcomes)
        bits = tuple(np.packbits(item).tobytes() for item in outcomes)
        class_error_rates = tuple(
            _encode_class_errors(self._labels[self._task_indices == task], ~is_right)
            for task, is_right in enumerate(outcomes)
        )
        return GateReference(
            self._data_digest, accuracies, accuracies, bits, bits, class_error_rates
        )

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


def _count_changes(previous_bits: bytes, is_right: Array) -> tuple[int, int]:
    """Return how many rows were right and are now wrong, and the reverse."""
    was_right = np.unpackbits(np.frombuffer(previous_bits, np.uint8), count=len(is_right))
    return int((was_right > is_right).sum()), int((is_right > was_right).sum())


def _encode_class_errors(labels: Array, is_wrong: Array) -> bytes:
    is_listed = labels < _CLASS_COUNT_MAX
    if not is_listed.any():
        return b""
    wrong_counts = np.bincount(labels[is_listed], is_wrong[is_listed])
    wrong_counts += _CLASS_PRIOR_ROW_COUNT * is_wrong.mean()
    rates = wrong_counts / (np.bincount(labels[is_listed]) + _CLASS_PRIOR_ROW_COUNT)
    return bytes(np.rint(255 * rates).astype(np.uint8))
