"""Labels for frames of a drift that no camera sees any more, such as last night's.

Each label is placed by its own frame's statistics, so one label is enough, however late it comes.
"""

import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from mirabel.learning.exchange.variants import STABLE
from mirabel.learning.model.backbone import Array
from mirabel.learning.model.examples import Examples
from mirabel.learning.variants.signatures import (
    DRIFT_DISTANCE,
    SCENE_DISTANCE,
    SignatureSpace,
    compute_noise,
    decode_signature,
    describe_frames,
    encode_signature,
    is_same_drift,
    is_separable,
    measure_distance,
)

# A frame belongs to other conditions if its squared distance from them is smaller by this much.
# The trainer drops its label at the second, since a drift's hardest frames may look normal.
_MARGIN, _FILTER_MARGIN = 8.0, 16.0
_GROUP_ROW_COUNT_MIN = 8
_ROW_COUNT_MAX = 256
# A box turns to late labels once they are the first share of its recent labels, until the second.
# So a few frames that only resemble a drift do not take it away from the others.
_START_FRACTION, _END_FRACTION = 0.1, 0.03
_TIME_CONSTANT_S = 600.0
# It trains them until their variant has had this many steps, or for this long.
_STEP_COUNT, _TIMEOUT_S = 3, 86_400.0


class LabelFilter(NamedTuple):
    """Keeps labels out of a model that is for other conditions than their frames'."""

    # One for each known condition: the encoded linear function of a frame's statistics that gives
    # its squared distance, up to a term that all share.
    functions: tuple[bytes, ...] = ()
    indices_by_task: tuple[tuple[int, ...], ...] = ()  # of the conditions that the box is learning

    def select_rows(self, examples: Examples) -> Array:
        is_selected = np.ones(len(examples), np.bool_)
        if self.functions and len(examples):
            functions = np.array([decode_signature(item) for item in self.functions])
            with np.errstate(all="ignore"):
                squares = describe_frames(examples.inputs).statistics @ functions[:, :-1].T
                squares += functions[:, -1]
                is_far = squares > squares.min(axis=1, keepdims=True) + _FILTER_MARGIN
            for task, indices in enumerate(self.indices_by_task):
                is_selected &= (examples.task_indices != task) | ~is_far[:, indices].all(axis=1)
        return is_selected


def encode_distance_function(space: SignatureSpace, position: Array) -> bytes:
    """Return an element of `LabelFilter.functions`."""
    weights = space.whitening @ (-2 * position)
    return encode_signature(np.append(weights, position @ position - space.mean @ weights))


class LateLabels:
    """The one ended drift whose labels the box has yet to train."""

    def __init__(self) -> None:
        self._late_count = self._label_count = 0.0  # they decay
        self._counted_at_s = self._late_at_s = -math.inf
        self.clear_drift()

    def clear_drift(self) -> None:
        self.statistics: Array | None = None  # the mean of its frames, while there is one
        self.task_indices = frozenset[int]()
        self._rows: list[Array] = []
        self._digests = set[str]()

    def count_labels(self, late_count: int, label_count: int, now_s: float) -> None:
        decay = math.exp((self._counted_at_s - now_s) / _TIME_CONSTANT_S)
        self._late_count = decay * self._late_count + late_count
        self._label_count, self._counted_at_s = decay * self._label_count + label_count, now_s

    def add_labels(
        self,
        space: SignatureSpace,
        statistics: Array,
        task_indices: Array,
        present: Sequence[Array],
        known: Sequence[Array],
        now_s: float,
    ) -> Array:
        """Mark the late rows. `present` has the cameras' positions, and `known` the variants'."""
        positions = np.nan_to_num(space.locate_statistics(statistics), posinf=0, neginf=0)
        is_late = _find_late_rows(positions, present, known)
        self.count_labels(int(is_late.sum()), len(is_late), now_s)
        if self._late_count < _END_FRACTION * self._label_count:
            self.clear_drift()
        elif is_late.any() and self._late_count >= _START_FRACTION * self._label_count:
            center = np.median(positions[is_late], axis=0)
            if self.statistics is not None:
                center = space.locate_statistics(self.statistics)
            distances = np.linalg.norm(positions - center, axis=1)
            if (rows := is_late & (distances < np.linalg.norm(positions, axis=1))).any():
                self._rows = [*self._rows, *statistics[rows]][-_ROW_COUNT_MAX:]
                self.statistics = np.mean(self._rows, axis=0)
                self.task_indices |= {*task_indices[rows].tolist()}
                self._digests, self._late_at_s = set(), now_s
        return is_late

    def find_variant(self, space: SignatureSpace, positions: Mapping[int, Array]) -> int:
        """Return the variant that the labels are for, or `STABLE` if they have to found one."""
        if self.statistics is None:
            return STABLE
        own, noise = space.locate_statistics(self.statistics), SCENE_DISTANCE**2 / len(self._rows)
        matches = [key for key, item in positions.items() if is_same_drift(own, item, noise)]
        return min(matches, key=lambda key: measure_distance(own, positions[key]), default=STABLE)

    def record_model(self, digest: str | None, now_s: float) -> None:
        """`digest` is that of the labels' variant, if the box is training it."""
        if digest is not None:
            self._digests.add(digest)
        if len(self._digests) > _STEP_COUNT or now_s > self._late_at_s + _TIMEOUT_S:
            self.clear_drift()


def _find_late_rows(positions: Array, present: Sequence[Array], known: Sequence[Array]) -> Array:
    offsets = positions[:, None] - np.array([np.zeros(positions.shape[1]), *present])
    residuals = offsets[np.arange(len(offsets)), np.square(offsets).sum(axis=2).argmin(axis=1)]
    squares = np.square(residuals).sum(axis=1)
    # A strong drift also spreads its frames more widely.
    limits = np.maximum(SCENE_DISTANCE**2, np.square(positions - residuals).sum(axis=1))
    is_late: Array = squares > limits
    for position in known:
        if is_separable(position) and not any(is_same_drift(item, position) for item in present):
            is_late |= np.square(positions - position).sum(axis=1) + _MARGIN < squares
    # Frames of a mild drift with no variant show only together.
    if len(others := residuals[~is_late]) >= _GROUP_ROW_COUNT_MIN:
        is_late |= measure_distance(others.mean(axis=0)) ** 2 > DRIFT_DISTANCE**2 + compute_noise(
            others
        )
    return is_late
