"""Recognises, with no labels, the conditions in which a camera has used a model before.

A signature is the mean of a few statistics over a camera's latest frames. It is compared only with
that camera's own earlier signatures, since two views differ as much as day and night. Signatures
never leave the box.
"""

import functools
import math
from collections import deque
from collections.abc import Collection

import numpy as np

from mirabel.learning.exchange.variants import STABLE
from mirabel.learning.model.backbone import Array

FRAME_INTERVAL_S = 0.1  # at most one frame of a camera is sampled in this time
WINDOW_FRAME_COUNT = 24
SAMPLE_VALUE_COUNT = 768

_BAND_COUNT = 8
_PROJECTION_COUNT = 16
_CHANNEL_COUNT_MAX = 4
_RIDGE = 0.02
_COVARIANCE_FRAME_COUNT = 2000
# A model's reference is the median of its latest signatures, once it has a few.
_RECORD_INTERVAL_S = 5.0
_RECORD_COUNT_MIN, _RECORD_COUNT_MAX = 4, 120
# A signature matches a reference if it is at most this fraction as far from it as from another.
_DISTANCE_RATIO_MAX = 0.5
# It has left a reference if it is this many times as far as nine in ten of the earlier ones were.
_DEPARTURE_RATIO_MIN = 3.0


@functools.lru_cache(maxsize=1)
def list_sample_indices(input_shape: tuple[int, ...]) -> Array:
    """Return the flat indices that represent an input: scattered values, then their neighbours."""
    size = math.prod(input_shape)
    count = SAMPLE_VALUE_COUNT // 2
    offsets = np.arange(count) + np.random.default_rng(0).random(count)
    indices = (offsets * size / count).astype(np.intp)
    step = input_shape[-1] if input_shape[-1] <= _CHANNEL_COUNT_MAX else 1
    return np.concatenate([indices, (indices + step) % size])


def _compute_statistics(samples: Array) -> Array:
    """Return the brightness, contrast and sharpness of each band, and random projections."""
    # This runs with cold caches, where the number of calls and of bytes decides its cost.
    values = samples.astype(np.float32)
    first, second = values.reshape(len(values), 2, _BAND_COUNT, -1).swapaxes(0, 1)
    weights = np.full(first.shape[-1], 1 / first.shape[-1], np.float32)
    with np.errstate(all="ignore"):
        means = first @ weights
        deviations = first - means[..., None]
        contrasts = np.sqrt((deviations * deviations) @ weights)
        pair_sums = (first + second).reshape(len(values), -1, _PROJECTION_COUNT)
        projections = np.einsum("nij,ij->nj", pair_sums, _get_projection_weights())
        parts = (means, contrasts, np.abs(first - second) @ weights, projections)
        statistics = np.concatenate(parts, axis=1, dtype=np.float64)
    finite: Array = statistics[np.isfinite(statistics).all(axis=1)]
    return finite


@functools.cache
def _get_projection_weights() -> Array:
    signs = np.random.default_rng(1).choice((-1, 1), SAMPLE_VALUE_COUNT // 2)
    weights: Array = (signs * _PROJECTION_COUNT / SAMPLE_VALUE_COUNT).astype(np.float32)
    return weights.reshape(-1, _PROJECTION_COUNT)


class SignatureMemory:
    """One camera's latest frames, and a reference for each model that has answered it well."""

    def __init__(self) -> None:
        size = 3 * _BAND_COUNT + _PROJECTION_COUNT
        self._window: Array = np.empty((0, size))
        # Of the differences between consecutive frames, which a drift's onset does not inflate.
        self._covariance: Array = np.zeros((size, size))
        self._whitening: Array = np.eye(size)
        self._records: dict[int, deque[Array]] = {}
        self._references: dict[int, Array] = {}
        self._distances: dict[int, float] = {}
        self._recorded_at_s = -math.inf
        self._labelled: Array = np.empty((0, size))  # the frames behind a suspected drift

    def add_frames(self, samples: Array) -> None:
        """Each row of `samples` has the values at `list_sample_indices` of one frame."""
        statistics = _compute_statistics(samples)
        differences = np.diff(np.concatenate([self._window[-1:], statistics]), axis=0)
        self._covariance *= math.exp(-len(differences) / _COVARIANCE_FRAME_COUNT)
        self._covariance += differences.T @ differences
        self._window = np.concatenate([self._window, statistics])[-WINDOW_FRAME_COUNT:]
        self._distances = {}
        if self._references.keys() - {STABLE}:
            self._update_whitening()
            signature = self._window.mean(axis=0)
            self._distances = {
                model: float(self._measure_distances(signature - reference))
                for model, reference in self._references.items()
            }

    def add_labelled_frames(self, samples: Array) -> None:
        """`samples` is as in `add_frames`. A label may arrive long after its frame."""
        statistics = _compute_statistics(samples[-WINDOW_FRAME_COUNT:])
        self._labelled = np.concatenate([self._labelled, statistics])[-WINDOW_FRAME_COUNT:]

    def clear_labelled_frames(self) -> None:
        self._labelled = self._labelled[:0]

    def record_ended_drift(self, model: int) -> bool:
        """If the labelled frames' conditions have ended, make them the reference of `model`."""
        if (signature := self._find_ended_drift()) is None:
            return False
        offset = signature - self._references[STABLE]
        records = (record + offset for record in self._records[STABLE])
        self._records[model], self._references[model] = deque(records, _RECORD_COUNT_MAX), signature
        return True

    def has_model_for_ended_drift(self) -> bool:
        """Return whether the labelled frames are those of a variant whose drift has ended."""
        if len(self._references) < 2 or (signature := self._find_ended_drift()) is None:
            return False
        distances = {
            model: float(self._measure_distances(signature - reference))
            for model, reference in self._references.items()
        }
        return min(distances.values()) < _DISTANCE_RATIO_MAX * distances[STABLE]

    def record_signature(self, model: int, now_s: float) -> None:
        """Note that `model` suits the latest frames."""
        is_due = now_s >= self._recorded_at_s + _RECORD_INTERVAL_S
        if is_due and len(self._window) == WINDOW_FRAME_COUNT:
            self._recorded_at_s = now_s
            records = self._records.setdefault(model, deque(maxlen=_RECORD_COUNT_MAX))
            records.append(self._window.mean(axis=0))
            if len(records) >= _RECORD_COUNT_MIN:
                self._references[model] = np.sort(records, axis=0)[len(records) // 2]

    def retain_models(self, models: Collection[int]) -> None:
        for model in self._records.keys() - models:
            for table in (self._records, self._references, self._distances):
                table.pop(model, None)

    def prefers_model(self, model: int, other: int) -> bool:
        """Return whether the latest frames are clearly those of `model`, and not of `other`."""
        distances = self._distances
        return distances.get(model, math.inf) < _DISTANCE_RATIO_MAX * distances.get(other, 0.0)

    def find_match(self, current: int) -> int:
        """Return the model that the latest frames belong to: `current`, unless they clearly differ.

        Conditions that are new to this camera belong to the stable model.
        """
        nearest = min(self._distances, key=self._distances.__getitem__, default=current)
        match = nearest if self.prefers_model(nearest, current) else current
        if match == STABLE or match not in self._distances:
            return match
        offsets = np.array(self._records[match]) - self._references[match]
        distances = np.sort(self._measure_distances(offsets))
        distance_max = _DEPARTURE_RATIO_MIN * distances[len(distances) * 9 // 10]
        return STABLE if self._distances[match] > distance_max else match

    def _find_ended_drift(self) -> Array | None:
        """Return the labelled frames' signature, if the camera has since returned to normal."""
        if STABLE not in self._references or len(self._labelled) == 0:
            return None
        self._update_whitening()
        signature, latest = self._labelled.mean(axis=0), self._window.mean(axis=0)
        distance = self._measure_distances(signature - latest)
        # The stable model's records include the drift's frames, since no label had shown it yet.
        noise = np.median(self._measure_distances(np.diff(self._records[STABLE], axis=0)))
        noise *= math.sqrt((1 + WINDOW_FRAME_COUNT / len(self._labelled)) / 2)
        stable_distance = self._measure_distances(latest - self._references[STABLE])
        is_ended = max(stable_distance, noise) < _DISTANCE_RATIO_MAX * distance
        return signature if is_ended else None

    def _update_whitening(self) -> None:
        metric = self._covariance + np.diag(_RIDGE * self._covariance.diagonal() + 1e-12)
        self._whitening = np.linalg.inv(np.linalg.cholesky(metric)).T

    def _measure_distances(self, offsets: Array) -> Array:
        distances: Array = np.linalg.norm(offsets @ self._whitening, axis=-1)
        return distances
