"""Sums of a round's updates that are built as they arrive, so that the close reads few of them.

An update's coefficients are unknown until the round closes. But apart from clipping they are a
linear function, the same for every box, of per-task scores that are known on arrival:

    c_i = M s_i + r_i        so        sum_i c_i u_i = M (sum_i s_i u_i) + sum_i r_i u_i

A replica keeps `sum_i s_i u_i`, one vector per task. At the close it fits `M`, and reads from disk
only the updates whose residual `r_i` is not zero. The identity holds for any `M`, so a change of
the weighting can make this slower but not wrong. See journal/running-sums.md.
"""

import threading
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from mirabel.coordinator.protocol.messages import SumTerm
from mirabel.learning.backbone import Array, FloatArray

# A residual below this fraction of the coefficients is less than float32's rounding error.
RESIDUAL_RATIO_MIN = 1e-8
# Subtracting an update loses precision in proportion to its size. Above this multiple of the
# result's size, the running sums are not used.
CANCELLATION_RATIO_MAX = 100.0
FIT_ITERATION_COUNT = 4
# One matrix product over a batch moves a third of the bytes that separate additions do.
BATCH_SIZE = 8


class Reduction(NamedTuple):
    vectors: list[tuple[FloatArray, Array]]  # each with its coefficients
    terms: list[SumTerm]  # what must still be read


class _Member(NamedTuple):
    scores: Array
    norm: float


class RunningSums:
    """The sums of one round. Every method is thread-safe."""

    def __init__(self, task_count: int, parameter_count: int) -> None:
        self.round = 0
        self._lock = threading.Lock()
        self._sums = np.zeros((task_count, parameter_count), np.float32)
        self._product = np.empty_like(self._sums)
        self._batch = np.empty((BATCH_SIZE, parameter_count), np.float32)
        self._batch_scores: list[Array] = []
        self._members: dict[tuple[str, str], _Member] = {}  # by box and digest

    def list_box_ids(self) -> tuple[str, ...]:
        return tuple(box_id for box_id, _ in list(self._members))

    def add_update(
        self, round_number: int, key: tuple[str, str], delta: FloatArray, scores: Array, norm: float
    ) -> None:
        """An update of a later round empties the sums first. One of an earlier round is ignored."""
        with self._lock:
            if round_number > self.round:
                self._start_round(round_number)
            if round_number < self.round or key in self._members:
                return
            self._batch[len(self._batch_scores)] = delta
            self._batch_scores.append(scores)
            self._members[key] = _Member(scores, norm)
            if len(self._batch_scores) == BATCH_SIZE:
                self._add_batch()

    def reduce_terms(self, round_number: int, terms: Sequence[SumTerm]) -> Reduction | None:
        """Return a shorter way to sum `terms`, or `None` if there is none that is accurate."""
        with self._lock:
            if round_number != self.round:
                return None
            self._add_batch()
            members, sums = dict(self._members), self._sums.copy()
        by_key = {(term.box_id, term.digest): term for term in terms}
        is_requested = np.array([key in by_key for key in members])
        if not is_requested.any() or not np.isfinite(sums).all():
            return None
        zeros = (0.0,) * len(terms[0].coefficients)
        coefficients = np.array(
            [by_key[key].coefficients if key in by_key else zeros for key in members]
        )
        scores = np.array([member.scores for member in members.values()])
        norms = np.array([member.norm for member in members.values()])

        matrix = _fit_matrix(scores[is_requested], coefficients[is_requested], norms[is_requested])
        residuals = coefficients - scores @ matrix
        sizes = np.abs(coefficients).sum(axis=1)
        has_residual = np.abs(residuals).sum(axis=1) > RESIDUAL_RATIO_MIN * sizes
        remaining = [term for key, term in by_key.items() if key not in members] + [
            SumTerm(*key, tuple(residual.tolist()))
            for key, residual, is_needed in zip(members, residuals, has_residual, strict=True)
            if is_needed
        ]
        gross_size = (scores @ np.abs(matrix)).sum(axis=1) @ norms
        if len(remaining) >= len(terms) or gross_size > CANCELLATION_RATIO_MAX * (sizes @ norms):
            return None
        return Reduction(list(zip(sums, matrix, strict=True)), remaining)

    def _start_round(self, round_number: int) -> None:
        """The arrays are kept, because malloc would retain the freed ones."""
        self.round = round_number
        self._sums.fill(0)
        self._batch_scores.clear()
        self._members = {}

    def _add_batch(self) -> None:
        if self._batch_scores:
            scores = np.array(self._batch_scores, np.float32)
            with np.errstate(over="ignore", invalid="ignore"):
                self._sums += np.dot(scores.T, self._batch[: len(scores)], out=self._product)
            self._batch_scores.clear()


def _fit_matrix(scores: Array, coefficients: Array, norms: Array) -> Array:
    """Fit `M` to the boxes that were not clipped.

    Those with the smaller norms were not. One whose score was clipped fits worst, and is dropped.
    """
    scale = np.maximum(scores.sum(axis=1, keepdims=True), np.finfo(float).tiny)
    scores, coefficients = scores / scale, coefficients / scale
    selected = norms <= np.median(norms)
    for _ in range(FIT_ITERATION_COUNT):
        matrix: Array = np.linalg.lstsq(scores[selected], coefficients[selected], rcond=1e-9)[0]
        errors = np.abs(coefficients - scores @ matrix).sum(axis=1)
        selected &= errors <= np.quantile(errors[selected], 0.9)
    return matrix
