"""Corrects the served model's heads from one box's own labels, between commits.

A task's logits become `z + strength * log(label counts) + [features, 1] @ residual`. The residual
is fitted by recursive least squares on the loss's gradient, and starts again with each model. The
counts and their strength carry over. See journal/adaptation.md.
"""

import logging
import math
from collections import deque
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from mirabel.learning.model.backbone import Array, FloatArray, Weights
from mirabel.learning.model.examples import Examples
from mirabel.learning.model.heads import HEAD_BIAS, HEAD_WEIGHT
from mirabel.learning.model.model import Model
from mirabel.learning.model.spec import TaskSpec
from mirabel.scheduling.costs import ComputeCosts

logger = logging.getLogger(__name__)

# The residual reads this many features at most. Its covariance is quadratic in them.
FEATURE_COUNT_MAX = 1024
# Larger heads are not adapted, because the server copies them between two batches.
HEAD_BYTES_MAX = 2 << 20

# A label costs a forward pass that training loses, so a token bucket limits how many are fitted.
_ROW_RATE_PER_S = 2.0
_ROW_BURST = 200.0
_STEP_ROW_COUNT_MIN = 4
_STEP_ROW_COUNT_MAX = 32
_FIT_PASSES_PER_ROW = 0.1  # in forward passes, for the arithmetic of `fit_rows`

_PRIOR_PRECISION = 0.7  # of a residual weight, over the mean squared norm of the features
_BIAS_VARIANCE = 0.2
_CURVATURES = {"classification": 0.25, "multi_label": 0.25, "count": 1.0}
_RESIDUAL_MEMORY_ROW_COUNT = 500.0
_COUNT_MEMORY_ROW_COUNT = 100.0
_PSEUDO_COUNT = 2.0
_STRENGTH_PRECISION_MIN = 10.0
_STRENGTH_MAX = 3.0
_OUTLIER_ENERGY_RATIO = 1e4


class AdaptedHeads(NamedTuple):
    """Replacements for the head tensors of one model."""

    version: int
    variant: int
    weight: FloatArray
    bias: FloatArray

    def get_tensors(self) -> Weights:
        return {HEAD_WEIGHT: self.weight, HEAD_BIAS: self.bias}


@dataclass(frozen=True, slots=True)
class AdaptationStep:
    units: float
    rows: list[tuple[Array, int, int]]  # input, task and label


class _TaskCorrection:
    def __init__(self, task: TaskSpec) -> None:
        self._curvature = _CURVATURES[task.kind]
        self._has_prior = task.kind == "classification"
        self._counts = np.zeros(task.class_count)
        # Learned, because the model may already assume this box's class mix, or any other.
        self._strength, self._strength_precision = 1.0, _STRENGTH_PRECISION_MIN
        self.reset_residual()

    def reset_residual(self) -> None:
        self._variances: Array = np.zeros(0)
        self._covariance: Array = np.zeros((0, 0))
        self.residual: Array | None = None  # its last row is the bias

    def compute_offsets(self) -> Array:
        return self._strength * self._compute_log_counts()

    def count_label(self, label: int) -> None:
        if self._has_prior:
            self._counts *= 1 - 1 / _COUNT_MEMORY_ROW_COUNT
            self._counts[label] += 1

    def fit_rows(self, features: FloatArray, probabilities: FloatArray, errors: FloatArray) -> None:
        """`probabilities` and `errors` are those of the corrected head."""
        rows = np.column_stack([features[:, :FEATURE_COUNT_MAX], np.ones(len(features))])
        if self.residual is None:
            energy = float(np.median(np.square(rows[:, :-1]).sum(axis=1))) or 1.0
            self._variances = np.append(
                np.full(len(rows.T) - 1, 1 / _PRIOR_PRECISION / energy), _BIAS_VARIANCE
            )
            self._covariance = np.diag(self._variances)
            self.residual = np.zeros((len(rows.T), errors.shape[1]))
        forgotten = len(rows) / _RESIDUAL_MEMORY_ROW_COUNT
        self._covariance *= 1 - forgotten
        self._covariance[np.diag_indices(len(rows.T))] += forgotten * self._variances
        projected = rows @ self._covariance
        innovation = np.eye(len(rows)) / self._curvature + projected @ rows.T
        gains = np.linalg.solve(innovation, projected)
        self._covariance -= projected.T @ gains
        self.residual -= gains.T @ errors / self._curvature
        if self._has_prior:
            self._fit_strength(probabilities, errors)

    def _compute_log_counts(self) -> Array:
        logarithms: Array = np.log(self._counts + _PSEUDO_COUNT)
        centered: Array = logarithms - logarithms.mean()
        return centered

    def _fit_strength(self, probabilities: FloatArray, errors: FloatArray) -> None:
        """Take one step of the online Newton method."""
        logarithms = self._compute_log_counts()
        variances = probabilities @ logarithms**2 - (probabilities @ logarithms) ** 2
        precision = self._strength_precision * (1 - len(errors) / _RESIDUAL_MEMORY_ROW_COUNT)
        self._strength_precision = max(precision, _STRENGTH_PRECISION_MIN) + float(variances.sum())
        self._strength -= float((errors @ logarithms).sum()) / self._strength_precision
        self._strength = min(max(self._strength, 0.0), _STRENGTH_MAX)


def can_adapt_heads(model: Model) -> bool:
    if model.detectors:
        logger.warning("adaptation_disabled", extra={"reason": "the model has a detection task"})
        return False
    byte_count = 4 * (model.feature_count + 1) * sum(model.class_counts)
    if byte_count > HEAD_BYTES_MAX:
        logger.warning("adaptation_disabled", extra={"bytes": byte_count, "limit": HEAD_BYTES_MAX})
    return byte_count <= HEAD_BYTES_MAX


class HeadAdapter:
    """The caller owns the clock and charges each step's units."""

    def __init__(self, model: Model, costs: ComputeCosts) -> None:
        self._model = model
        self._costs = costs
        self._corrections = [_TaskCorrection(task) for task in model.spec.tasks]
        self._waiting: deque[tuple[Array, int, int]] = deque(maxlen=2 * _STEP_ROW_COUNT_MAX)
        self._row_credit, self._credit_time_s = _ROW_BURST, math.inf
        self._model_key = (0, 0)
        self._weights: Weights = {}
        self._new_heads: AdaptedHeads | None = None

    def start_model(self, weights: Weights, version: int, variant: int) -> None:
        """Adapt this model from now on. `weights` must stay valid until the next call."""
        self._weights = weights
        if self._model_key != (version, variant):
            self._model_key, self._row_credit = (version, variant), _ROW_BURST
            for correction in self._corrections:
                correction.reset_residual()
            self._new_heads = self._build_heads()

    def add_examples(self, examples: Examples) -> None:
        examples = examples.select_rows(
            self._model.can_train(examples.labels, examples.task_indices)
        )
        columns = (examples.task_indices.tolist(), examples.labels.tolist())
        for row, task_index, label in zip(examples.inputs, *columns, strict=True):
            if len(self._waiting) == self._waiting.maxlen:
                self._count_labels([self._waiting.popleft()])
            self._waiting.append((row.copy(), task_index, label))

    def plan_step(self, now_s: float) -> AdaptationStep | None:
        elapsed_s, self._credit_time_s = max(now_s - self._credit_time_s, 0.0), now_s
        self._row_credit = min(self._row_credit + _ROW_RATE_PER_S * elapsed_s, _ROW_BURST)
        count = min(len(self._waiting), int(self._row_credit), _STEP_ROW_COUNT_MAX)
        if count < _STEP_ROW_COUNT_MIN:
            return None
        self._row_credit -= count
        costs = self._costs
        row_units = costs.inference_units * (1 + _FIT_PASSES_PER_ROW)
        rows = [self._waiting.pop() for _ in range(count)]
        return AdaptationStep(costs.batch_overhead_units + row_units * count, rows)

    def run_step(self, step: AdaptationStep) -> None:
        model = self._model
        inputs, tasks, labels = map(np.array, zip(*step.rows, strict=True))
        with np.errstate(all="ignore"):
            features = model.compute_features(self._weights, inputs)
            heads = self._build_heads().get_tensors()
            probabilities = model.classify_features(heads, features, tasks)
            errors = model.compute_errors(probabilities, labels, tasks)
            energies = np.square(features).sum(axis=1)
            is_usable = np.isfinite(energies) & np.isfinite(errors).all(axis=1)
        if is_usable.any():
            is_usable &= energies / _OUTLIER_ENERGY_RATIO <= np.median(energies[is_usable])
        for task_index in np.unique(tasks[is_usable]).tolist():
            rows, columns = is_usable & (tasks == task_index), model.class_counts[task_index]
            self._corrections[task_index].fit_rows(
                features[rows], probabilities[rows, :columns], errors[rows, :columns]
            )
        # A label is counted only now, so that the strength is not fitted to counts that hold it.
        self._count_labels(step.rows)
        self._new_heads = self._build_heads()

    def take_heads(self) -> AdaptedHeads | None:
        """Return the heads if they are new since the last call and differ from the model's."""
        heads, self._new_heads = self._new_heads, None
        if heads is None or np.array_equal(heads.bias, self._weights[HEAD_BIAS]):
            return None
        return heads

    def _count_labels(self, rows: list[tuple[Array, int, int]]) -> None:
        for _, task_index, label in rows:
            self._corrections[task_index].count_label(label)

    def _build_heads(self) -> AdaptedHeads:
        weight, bias = self._weights[HEAD_WEIGHT].copy(), self._weights[HEAD_BIAS].copy()
        for correction, columns in zip(self._corrections, self._model.head_slices, strict=True):
            bias[columns] += correction.compute_offsets()
            if correction.residual is not None:
                weight[:FEATURE_COUNT_MAX, columns] += correction.residual[:-1]
                bias[columns] += correction.residual[-1]
        return AdaptedHeads(*self._model_key, weight, bias)
