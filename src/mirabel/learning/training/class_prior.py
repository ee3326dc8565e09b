"""Keeps a box's own class mix out of its steps, so that they lose no class that it does not see.

The loss compares each label with the model's outputs under the class mix of the recent batches,
by Bayes' rule, and the model itself keeps the mix of the gate's data. A class that the box does
not see gets no gradient, so labels of one class give none. See journal/bug-one-class-labels.md.
"""

import math
from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from mirabel.learning.model import class_mix
from mirabel.learning.model.backbone import Array, FloatArray, Weights
from mirabel.learning.model.class_mix import ClassMix
from mirabel.learning.model.model import Model
from mirabel.learning.model.scales import ANCHOR_LABELS
from mirabel.learning.model.spec import TaskSpec

_WINDOW_LABEL_COUNT = 128  # by task: the drawn labels whose mix is used
_REUSE_DIVISOR = 4  # a mix of `n` labels serves for `n` over this more, which saves time
# A category with no label is masked once this fraction of the mix's deviation is not chance.
# Adam would scale a small gradient up to a whole step.
_MASKING_RELIABILITY_MIN = 0.5
_ROOT_DEVIATION = 0.35  # of a count's estimate, between square roots
_PROBABILITY_MIN = 1e-30
# Drawing frames by weight raises a category's share in a batch by up to about this factor.
_REBALANCING_RATIO_MAX = 4.0
_COVERAGE_MIN = 0.85
# From this mean error on, a step repairs more than it overfits, so the update is not shortened.
_FULL_UPDATE_ERROR = 0.25
# With no reference, this many equal labels of a task that is no classification give no gradient.
_CONSTANT_LABEL_COUNT_MIN = 8
_FIT_DECAY = 1 - 1 / _WINDOW_LABEL_COUNT  # for each label
_FIT_PROBABILITY_MIN = 0.02  # bounds the evidence of one confidently wrong answer

# Has the arguments and the result of `TaskHeads.compute_errors`.
ErrorFunction = Callable[[FloatArray, Array, Array], FloatArray]


class _Mixes(NamedTuple):
    """Each is `[distributions, outcomes]`: one row of categories, or a row for each category."""

    own: Array
    reference: Array


@dataclass(slots=True)
class _Correction:
    ratios: Array  # the box's shares over `reference`; both are as in `_Mixes`
    reference: Array
    coverage: float
    is_needed: bool
    is_one_class: bool
    unmasked_labels: set[int] | None  # `None` if no category is masked
    reuse_count: int  # of further labels

    def can_reuse(self, labels: list[int]) -> bool:
        is_known = self.unmasked_labels is None or self.unmasked_labels.issuperset(labels)
        return is_known and len(labels) <= self.reuse_count


class ClassPrior:
    """Before `start_round`, it changes nothing for a task whose mix in the gate's data is unknown.

    Afterwards such a classification is assumed to have equal shares, unless the model's own outputs
    fit the labels better than the corrected ones. The model then has the box's mix already.
    """

    def __init__(self, model: Model) -> None:
        self._model = model
        self._mix: ClassMix = ()
        self._references: dict[int, Array] = {}  # by task: as `measure_shares`
        self._corrections: dict[int, _Correction] = {}
        self._windows = [deque[int](maxlen=_WINDOW_LABEL_COUNT) for _ in model.spec.tasks]
        # By task: the labels since its last drift. A window may repeat each of them many times.
        self._label_counts = np.zeros(model.task_count, np.int64)
        # By task with an assumed reference: how much the correction raises the log likelihood.
        self._likelihood_gains: dict[int, float] = {}
        self._unreferenced_tasks: set[int] = set()  # of the other kinds
        self._coverage_sum, self._row_count = 0.0, 0  # over the round's labels with a gradient
        self._error_sum = 0.0

    @property
    def update_fraction(self) -> float:
        """Steps overfit the few labels of classes that a box rarely sees, so they count in part."""
        if self._row_count == 0:
            return 1.0
        severity = min(self._error_sum / self._row_count / _FULL_UPDATE_ERROR, 1.0)
        return math.pow(self._coverage_sum / self._row_count, 2 * (1 - severity))

    def set_reference(self, mix: ClassMix) -> None:
        if mix and mix != self._mix:
            self._corrections.clear()
            self._mix, pairs = mix, enumerate(zip(self._model.spec.tasks, mix, strict=False))
            self._references = {i: class_mix.decode_shares(task, x) for i, (task, x) in pairs if x}
            self._assume_references()

    def start_round(self, weights: Weights) -> None:
        """Until `set_reference` gives the mix, use that of the anchors, which lack the boxes."""
        self._coverage_sum, self._row_count, self._error_sum = 0.0, 0, 0.0
        if ANCHOR_LABELS in weights and not self._mix:
            pairs = enumerate(zip(self._model.spec.tasks, weights[ANCHOR_LABELS], strict=True))
            self._references = {
                index: class_mix.measure_shares(task, labels[labels >= 0])
                for index, (task, labels) in pairs
                if task.kind != "detection" and labels.max() >= 0
            }
        elif not self._references and not self._unreferenced_tasks:
            self._assume_references()

    def _assume_references(self) -> None:
        """Cover the tasks that `_references` lacks. Scales keep to the classes of their anchors."""
        self._likelihood_gains, self._unreferenced_tasks = {}, set()
        for index, task in enumerate(self._model.spec.tasks):
            if index in self._references or self._model.anchoring is not None:
                continue
            if task.kind == "classification":
                self._references[index] = np.full(task.class_count, 1 / task.class_count)
                self._likelihood_gains[index] = 0.0
            else:
                self._unreferenced_tasks.add(index)

    def count_labels(self, task_indices: Array) -> None:
        self._label_counts += np.bincount(task_indices, minlength=len(self._windows))

    def restart_mix(self, label_counts: Array) -> None:
        """Forget the drawn labels. `label_counts` remain, by task, from after a drift's onset."""
        self._label_counts[:] = label_counts
        self._corrections.clear()
        for window in self._windows:
            window.clear()

    def covers_classes(self, task_indices: Array, labels: Array) -> bool:
        """Return whether batches of these labels can have about the gate's mix, for every task."""
        for index, reference in self._references.items():
            if len(own := labels[task_indices == index]):
                mixes = _estimate_mixes(self._model.spec.tasks[index], own, len(own), reference)
                if _measure_coverage(mixes) < 1:
                    return False
        return True

    def compute_errors(
        self, function: ErrorFunction, outputs: FloatArray, labels: Array, task_indices: Array
    ) -> FloatArray:
        """Add a batch's labels to the mix, and return `function` of the outputs under that mix."""
        outputs, masked_rows = outputs.copy(), []
        rows_by_task, all_labels = defaultdict[int, list[int]](list), labels.tolist()
        for row, index in enumerate(task_indices.tolist()):
            rows_by_task[index].append(row)
        for index in self._references.keys() & rows_by_task:
            rows = rows_by_task[index]
            correction = self._update_correction(index, [all_labels[row] for row in rows])
            if correction.is_one_class:
                masked_rows += rows
                continue
            coverage = correction.coverage
            if correction.is_needed:
                ratios, reference = correction.ratios, correction.reference
                adjusted = self._adjust_outputs(index, outputs.take(rows, 0), ratios, reference)
                if self._is_assumption_refuted(index, outputs, adjusted, rows, labels):
                    adjusted = self._adjust_outputs(index, outputs[rows], ratios > 0, reference)
                    coverage = 1.0
                outputs[rows] = adjusted
            self._coverage_sum += len(rows) * coverage
            self._row_count += len(rows)
        for index in self._unreferenced_tasks & rows_by_task.keys():
            window = self._windows[index]
            window.extend(all_labels[row] for row in rows_by_task[index])
            if window.count(window[0]) == len(window) >= _CONSTANT_LABEL_COUNT_MIN:
                masked_rows += rows_by_task[index]
        errors = function(outputs, labels, task_indices)
        if masked_rows:
            errors[masked_rows] = 0
        self._error_sum += float(np.abs(errors).sum()) / 2
        return errors

    def _is_assumption_refuted(
        self, index: int, outputs: Array, adjusted: Array, rows: list[int], labels: Array
    ) -> bool:
        """Add the evidence of the task's `rows` of a batch. `adjusted` has only those rows."""
        if index not in self._likelihood_gains:
            return False
        classes = labels[rows].astype(np.intp)
        before = outputs[rows, classes] + _FIT_PROBABILITY_MIN
        after = adjusted[np.arange(len(rows)), classes] + _FIT_PROBABILITY_MIN
        if math.isfinite(gain := float(np.log(after / before).sum())):
            self._likelihood_gains[index] *= _FIT_DECAY ** len(rows)
            self._likelihood_gains[index] += gain
        return self._likelihood_gains[index] < 0

    def _update_correction(self, index: int, labels: list[int]) -> _Correction:
        """Return the task's correction, in which no category of `labels` is masked."""
        window, correction = self._windows[index], self._corrections.get(index)
        if correction and correction.can_reuse(labels):
            correction.reuse_count -= len(labels)
            window.extend(labels)
            return correction
        drawn, task = [*window, *labels], self._model.spec.tasks[index]
        window.extend(labels)
        label_count = min(len(drawn), max(int(self._label_counts[index]), 1))
        values = np.array(drawn, self._model.label_dtype)
        own, reference = mixes = _estimate_mixes(task, values, label_count, self._references[index])
        ratios = np.divide(own, reference, out=np.ones_like(own), where=reference > 0)
        self._corrections[index] = _Correction(
            ratios,
            reference,
            _measure_coverage(mixes),
            is_needed=bool((ratios != 1).any()),
            is_one_class=len(own) == np.count_nonzero(own) == 1 and not ratios.all(),
            unmasked_labels=None if ratios.all() else set(drawn),
            reuse_count=label_count // _REUSE_DIVISOR,
        )
        return self._corrections[index]

    def _adjust_outputs(self, index: int, outputs: Array, ratios: Array, reference: Array) -> Array:
        """Change and return `outputs`. `ratios` are the box's shares over those of `reference`."""
        task = self._model.spec.tasks[index]
        if task.kind == "classification":
            values = outputs[:, : task.class_count]
            products = (values.astype(float) + _PROBABILITY_MIN) * ratios
            values[:] = products / products.sum(axis=1, keepdims=True)
        elif task.kind == "count":
            outputs[:, 0] = _adjust_counts(outputs[:, 0], ratios[0], reference[0] > 0)
        elif task.kind == "multi_label":
            values = outputs[:, : task.class_count]
            values[:] = _adjust_flags(values, *ratios.T)
        else:  # most cells have no object, however many frames have one
            head = self._model.detectors[index]
            cells = outputs[:, : head.output_count].reshape(len(outputs), head.cell_count, -1)
            cells[..., :-4] = _adjust_flags(cells[..., :-4], ratios[:, 0], np.ones(len(ratios)))
            outputs[:, : head.output_count] = cells.reshape(len(outputs), -1)
        return outputs


def _estimate_mixes(task: TaskSpec, labels: Array, label_count: int, reference: Array) -> _Mixes:
    """Shrink the mix of `labels`, of which `label_count` are distinct, toward `reference`.

    This is James and Stein's estimate, so a deviation that chance explains is ignored.
    """
    own = class_mix.measure_shares(task, labels)
    if class_mix.has_exclusive_categories(task):
        own, reference = own[None], reference[None]
    else:
        own, reference = (np.stack([shares, 1 - shares], axis=1) for shares in (own, reference))
    # A class that the gate lacks, such as a new one, may have up to an equal share.
    equal_shares = 1 / (np.count_nonzero(reference, axis=1, keepdims=True) + 1)
    reference = np.where(reference > 0, reference, np.minimum(own, equal_shares))
    reference /= reference.sum(axis=1, keepdims=True)
    noise = (1 - np.square(reference).sum(axis=1, keepdims=True)) / label_count
    deviation = np.square(own - reference).sum(axis=1, keepdims=True)
    reliability = np.maximum(1 - noise / (deviation + _PROBABILITY_MIN), 0)
    shrunk = reference + reliability * (own - reference)
    shrunk[(own == 0) & (reliability > _MASKING_RELIABILITY_MIN)] = 0
    return _Mixes(shrunk, reference)


def _measure_coverage(mixes: _Mixes) -> float:
    """Return the part of the reference that the box's labels represent, or 1 if it is enough."""
    shares = np.minimum(mixes.reference, _REBALANCING_RATIO_MAX * mixes.own)
    return min(float(shares.sum()) / len(shares) / _COVERAGE_MIN, 1.0)


def _adjust_flags(probabilities: Array, present_ratios: Array, absent_ratios: Array) -> Array:
    values = probabilities.astype(float)
    present = (values + _PROBABILITY_MIN) * present_ratios
    adjusted: Array = present / (present + (1 - values + _PROBABILITY_MIN) * absent_ratios)
    return adjusted


def _adjust_counts(estimates: Array, ratios: Array, is_known: Array) -> Array:
    """Move each estimate by as much as `ratios` move the mean of its posterior."""
    centres, roots = np.sqrt(np.exp2(np.flatnonzero(is_known) / 2) - 1), np.sqrt(estimates)
    exponents = -0.5 * np.square((roots[:, None] - centres) / _ROOT_DEVIATION)
    likelihoods = np.exp(exponents - exponents.max(axis=1, keepdims=True)) + _PROBABILITY_MIN
    before, after = (x @ centres / x.sum(1) for x in (likelihoods, likelihoods * ratios[is_known]))
    adjusted: Array = np.square(np.maximum(roots + after - before, 0))
    return adjusted
