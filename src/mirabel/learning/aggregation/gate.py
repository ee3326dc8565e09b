"""The check that a candidate model passes before it is committed."""

import functools
import hashlib
import math
import threading
import time
from collections.abc import Collection, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from mirabel.common.files import compute_digest
from mirabel.learning.exchange.variants import GateReference
from mirabel.learning.model.backbone import Array, FloatArray, Weights
from mirabel.learning.model.class_mix import encode_class_mix
from mirabel.learning.model.detections import pack_labels
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.factories import create_probe_inputs
from mirabel.learning.model.model import Model
from mirabel.learning.model.spec import NO_LABEL
from mirabel.learning.variants.signatures import REFERENCE_FRAME_COUNT, create_input_reference
from mirabel.learning.variants.trials import compute_z_score

# Bounds the time that the gate adds to a commit. The standard error is at most 1.1 points.
ROWS_PER_TASK_MAX = 2000
_FEATURE_VALUE_COUNT_MAX = 50_000_000  # of the inputs of `compute_features`: 330 of 224 x 224 x 3
_BATCH_SIZE = 256
_BATCH_LOGIT_COUNT_MAX = 4_000_000  # each task of an input computes the logits of all tasks
_REMEMBERED_MODEL_COUNT = 3  # one for each length of a step
_PROBE_VALUE_COUNT = 250_000  # of the inputs of `draw_probes`: 9 of 96 x 96 x 3
_PROBE_COUNT_MIN = 9  # however slow the gate is
# A loss is noise unless it exceeds this many standard errors of McNemar's paired test.
_STANDARD_ERROR_COUNT = 2.0


class Verdict(NamedTuple):
    defect: str | None = None  # why the model must not be committed
    reference: GateReference | None = None  # the gate's next one, if this is the stable model
    may_be_noise: bool = False  # the defect is a loss that a paired test does not confirm
    is_harmless: bool = False  # as in `Variant`


class GateInterrupted(BaseException):
    """`ValidationGate.interruption` was set. Like a cancellation, it is no failure of a step."""


class ValidationGate:
    """Without `validation` it checks only that parameters and outputs are finite."""

    def __init__(
        self, model: Model, validation: LabelledData | None, thread_count: int | None = None
    ) -> None:
        self._model = model
        self._thread_count = thread_count
        self._outcomes: dict[str, list[Array]] = {}  # by a digest of the weights, oldest first
        self.interruption: threading.Event | None = None
        self.pass_duration_s = math.inf  # the shortest so far, since load can only lengthen it
        self._inputs = np.empty((0, *model.spec.input_shape), model.input_dtype)
        # One element per label: its row of `_inputs`, its task and its value, in order of row.
        self._rows = self._task_indices = self._labels = np.empty(0, np.int64)
        if validation is not None:
            self._select_labels(validation)
        digest = hashlib.sha256(bytes(model.task_count))
        for array in (self._inputs, self._rows, self._task_indices):
            digest.update(array.tobytes())
        digest.update(pack_labels(self._labels.tolist()))
        self._data_digest = digest.hexdigest()
        all_labels = [self._labels[self._task_indices == task] for task in range(model.task_count)]
        self._class_mix = encode_class_mix(model.spec.tasks, all_labels)

    def create_reference(self, weights: Weights, old: GateReference | None = None) -> GateReference:
        """Return `old` if it describes this data, and otherwise start again from `weights`."""
        # A reference that release 0.2.0 stored has no `outcomes`.
        if old and old.outcomes and old.data_digest == self._data_digest:
            return self._describe_inputs(old)
        return self._describe_outcomes(self._measure_outcomes(weights))

    @functools.cached_property
    def _input_reference(self) -> bytes:
        step = max(len(self._inputs) // REFERENCE_FRAME_COUNT, 1)
        inputs = self._inputs[::step]
        return create_input_reference(inputs) if len(inputs) else b""

    def _describe_inputs(self, reference: GateReference) -> GateReference:
        inputs, trains_scales = self._input_reference, self._model.trains_scales
        return replace(
            reference,
            input_reference=inputs,
            trains_scales=trains_scales,
            class_mix=self._class_mix,
        )

    def count_passes(self, duration_s: float) -> float:
        """Return how many passes fit in `duration_s`, or infinity before the first one."""
        return duration_s / self.pass_duration_s if self._outcomes else math.inf

    def get_data(self) -> LabelledData:
        """Return the rows that the gate measures."""
        labels = np.full((self._model.task_count, len(self._inputs)), NO_LABEL, self._labels.dtype)
        labels[self._task_indices, self._rows] = self._labels
        columns = (
            column if index in self._model.detectors else column.astype(np.int64)
            for index, column in enumerate(labels)
        )
        return LabelledData(self._inputs, tuple(columns))

    def compute_features(
        self, weights: Weights, tasks: Collection[int], row_fraction: float = 1.0
    ) -> dict[int, FloatArray]:
        """Return, by task, the features of a sample of its rows. Each input runs once."""
        count_max = max(_FEATURE_VALUE_COUNT_MAX // math.prod(self._model.spec.input_shape), 1)
        samples = {}
        for task in tasks:
            rows = self._rows[self._task_indices == task]
            count = min(count_max, math.ceil(row_fraction * len(rows)))
            samples[task] = _sample_rows(rows, len(self._inputs), count)
        rows = np.unique(np.concatenate([self._rows[:0], *samples.values()]))
        parts = [np.empty((0, width := self._model.feature_count), np.float32)]
        if len(rows):
            prepared = self._model.prepare(weights, self._thread_count)
        for start in range(0, len(rows), _BATCH_SIZE):
            inputs = self._inputs[rows[start : start + _BATCH_SIZE]]
            parts.append(prepared.compute_features(inputs)[:, :width])
        features = np.concatenate(parts)
        return {task: features[rows.searchsorted(sample)] for task, sample in samples.items()}

    def check_finite(self, weights: Weights) -> Verdict:
        model = self._model
        for name in model.parameter_shapes:
            if not np.isfinite(weights[name]).all():
                return Verdict(f"tensor {name} is not finite")
        inputs = self._draw_inputs(model.task_count, np.random.default_rng(0))
        with np.errstate(all="ignore"):
            prediction = model.predict(weights, inputs, np.arange(model.task_count))
        is_finite = np.isfinite(prediction.probabilities).all()
        return Verdict(None if is_finite else "the outputs are not finite")

    def draw_probes(self, seed: int, pass_count_max: float = math.inf) -> Array:
        """Return gate frames in which half of the rows are mixed with noise or inverted.

        No box knows them, and a drift's frames may be unlike the gate's. They are at most as many
        as the inputs of `pass_count_max` passes, or `_PROBE_COUNT_MIN`.
        """
        generator = np.random.default_rng([seed, int(self._data_digest[:8], 16)])
        count = _PROBE_VALUE_COUNT // math.prod(self._model.spec.input_shape)
        count_max = pass_count_max * len(self._inputs) if len(self._inputs) else math.inf
        count = int(min(max(count, 4), 128, max(count_max, _PROBE_COUNT_MIN)))
        inputs = self._draw_inputs(count, generator)
        rows = inputs[::2].astype(np.float32)
        gains = generator.uniform(-1, 1, (len(rows), *[1] * (rows.ndim - 1)))
        noise = generator.permuted(rows.ravel()).reshape(rows.shape)
        mixed = (
            rows.mean()
            + gains * (rows - rows.mean())
            + (1 - abs(gains)) * (noise - rows.mean()) / 2
        )
        inputs[::2] = mixed.clip(rows.min(), rows.max())
        return inputs

    def _draw_inputs(self, count: int, generator: np.random.Generator) -> Array:
        spec = self._model.spec
        if len(self._inputs):
            return self._inputs[generator.integers(len(self._inputs), size=count)]
        if spec.input_datatype == "UINT8":
            return generator.integers(256, size=(count, *spec.input_shape)).astype(np.uint8)
        return create_probe_inputs(spec, count)

    def check_accuracy(
        self, weights: Weights, reference: GateReference, tolerance: float
    ) -> Verdict:
        """Judge a stable model against the best one on each task, so that losses cannot add up.

        It fails if it loses more than `tolerance`, and one row, on a task.
        """
        outcomes = self._measure_outcomes(weights)
        actual, defect, may_be_noise = self._describe_outcomes(outcomes), None, True
        best = list(zip(actual.accuracies, actual.outcomes, strict=True))
        for task, is_right in enumerate(outcomes):
            packed = np.frombuffer(reference.best_outcomes[task], np.uint8)
            was_right = np.unpackbits(packed, count=len(is_right)).view(np.bool_)
            lost_count = was_right.sum() - is_right.sum()
            if lost_count > 0:
                best[task] = (reference.best_accuracies[task], reference.best_outcomes[task])
            if lost_count > tolerance * len(is_right) + 1:
                may_be_noise &= compute_z_score(~was_right, ~is_right) >= -_STANDARD_ERROR_COUNT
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
        self, weights: Weights, reference: GateReference, drifted: Sequence[int], tolerance: float
    ) -> bool:
        """Return whether each task outside `drifted` has rows, and loses at most `tolerance`."""
        if set(drifted) >= set(range(self._model.task_count)):
            return False  # nothing was measured
        pairs = zip(self.create_reference(weights).accuracies, reference.accuracies, strict=True)
        others = (pair for task, pair in enumerate(pairs) if task not in drifted)
        return all(actual and stable and actual >= stable - tolerance for actual, stable in others)

    def _measure_outcomes(self, weights: Weights) -> list[Array]:
        """Remember the last models, so that a close can repeat an earlier check at no cost."""
        key = " ".join(compute_digest(weights[name].tobytes()) for name in sorted(weights))
        if key not in self._outcomes:
            started_s = time.monotonic()
            self._outcomes[key] = self._run_pass(weights)
            self.pass_duration_s = min(self.pass_duration_s, time.monotonic() - started_s)
            self._outcomes = dict(list(self._outcomes.items())[-_REMEMBERED_MODEL_COUNT:])
        return self._outcomes[key]

    def _run_pass(self, weights: Weights) -> list[Array]:
        """Return, by task, whether each label is answered correctly. Each input runs once."""
        model, rows, task_indices = self._model, self._rows, self._task_indices
        is_right = np.zeros(len(rows), np.bool_)
        if len(rows):
            prepared = model.prepare(weights, self._thread_count)
        logit_count = model.task_count * sum(model.class_counts)
        batch_size = min(_BATCH_SIZE, math.ceil(_BATCH_LOGIT_COUNT_MAX / logit_count))
        for start in range(0, len(self._inputs), batch_size):
            if self.interruption is not None and self.interruption.is_set():
                raise GateInterrupted
            part = slice(*rows.searchsorted((start, start + batch_size)))
            inputs = self._inputs[start : start + batch_size]
            with np.errstate(all="ignore"):
                probabilities = prepared.predict(inputs, task_indices[part], rows[part] - start)
            answers = model.decide_labels(probabilities, task_indices[part])
            is_right[part] = ~model.find_wrong(answers, self._labels[part], task_indices[part])
        return [is_right[task_indices == task] for task in range(model.task_count)]

    def _describe_outcomes(self, outcomes: Sequence[Array]) -> GateReference:
        accuracies = tuple(float(item.mean()) if len(item) else None for item in outcomes)
        bits = tuple(np.packbits(item).tobytes() for item in outcomes)
        reference = GateReference(self._data_digest, accuracies, accuracies, bits, bits)
        return self._describe_inputs(reference)

    def _select_labels(self, validation: LabelledData) -> None:
        dtype = self._model.label_dtype
        parts: list[Array] = [np.empty((3, 0), dtype)]
        for task_index, labels in enumerate(validation.labels[: self._model.task_count]):
            rows = np.flatnonzero(self._model.can_train(labels, np.full(len(labels), task_index)))
            rows = _sample_rows(rows, len(labels), ROWS_PER_TASK_MAX)
            parts.append(np.array([rows, np.full(len(rows), task_index), labels[rows]], dtype))
        columns = np.concatenate(parts, axis=1)
        columns = columns[:, columns[0].argsort(kind="stable")]
        (rows, self._task_indices), self._labels = columns[:2].astype(np.int64), columns[2]
        distinct_rows, self._rows = np.unique(rows, return_inverse=True)
        self._inputs = validation.inputs[distinct_rows]


def _sample_rows(rows: Array, total_row_count: int, count_max: int) -> Array:
    """Return a sorted random sample. All tasks rank rows alike, so their samples overlap."""
    ranks = np.random.default_rng(0).permutation(total_row_count)
    return np.sort(rows[ranks[rows].argsort()[:count_max]])
