"""Labels for frames of a drift that no camera sees any more, such as last night's.

Each label is placed by its own frame's statistics, so one label is enough, however late it comes.
The label log is the queue: a drift is left once the log has no unused label of it.
"""

import math
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from mirabel.learning.exchange.variants import STABLE
from mirabel.learning.model.backbone import Array
from mirabel.learning.model.examples import Examples
from mirabel.learning.training.unused_labels import UsedLabels
from mirabel.learning.variants.signatures import (
    DRIFT_DISTANCE,
    SCENE_DISTANCE,
    SignatureSpace,
    compute_noise,
    decode_signature,
    describe_frames,
    encode_signature,
    find_near_rows,
    is_same_drift,
    is_separable,
    measure_distance,
)

# A frame belongs to other conditions if its squared distance from them is smaller by this much.
# The trainer defers its label at the second, since a drift's hardest frames may look normal.
_MARGIN, _FILTER_MARGIN = 8.0, 16.0
_GROUP_ROW_COUNT_MIN = 8
_ROW_COUNT_MAX = 512
_DRIFT_COUNT_MAX = 8  # bounds the size of a `LabelFilter`; other drifts wait
# A box turns to late labels once they are this share of its recent labels, or this many wait.
# So a few frames that only resemble a drift do not take it away from the others.
_START_FRACTION, _START_ROW_COUNT = 0.1, 32
_TIME_CONSTANT_S = 600.0
_REVIEW_INTERVAL_S = 600.0  # while deferred labels are too few for that
_TIMEOUT_S = 86_400.0  # then labels that no round counts wait for further ones


class LabelRows(NamedTuple):
    statistics: Array  # of their frames
    task_indices: Array


class LateDrift(NamedTuple):
    statistics: Array  # the mean of its frames
    task_indices: frozenset[int]
    row_count: int

    def find_variant(self, space: SignatureSpace, positions: Mapping[int, Array]) -> int:
        """Return the variant that its labels are for, or `STABLE` if they have to found one."""
        own, noise = space.locate_statistics(self.statistics), SCENE_DISTANCE**2 / self.row_count
        matches = [
            key
            for key, x in positions.items()
            if space.has_one_drift(own, x, noise, self.row_count)
        ]
        return min(matches, key=lambda key: measure_distance(own, positions[key]), default=STABLE)

    def is_large(self, label_count: float) -> bool:
        return self.row_count >= min(_START_FRACTION * label_count, _START_ROW_COUNT)


class LabelFilter(NamedTuple):
    """Keeps labels out of a model that is for other conditions than their frames'."""

    # One for each known condition: the encoded linear function of a frame's statistics that gives
    # its squared distance, up to a term that all share.
    functions: tuple[bytes, ...] = ()
    indices_by_task: tuple[tuple[int, ...], ...] = ()  # of the conditions that the box is learning

    def select_rows(self, examples: Examples, is_strict: bool = False) -> Array:
        """If `is_strict`, a frame belongs to its nearest conditions only."""
        is_selected = np.ones(len(examples), np.bool_)
        if self.functions and len(examples):
            functions = np.array([decode_signature(item) for item in self.functions])
            with np.errstate(all="ignore"):
                squares = describe_frames(examples.inputs).statistics @ functions[:, :-1].T
                squares += functions[:, -1]
                margin = 0.0 if is_strict else _FILTER_MARGIN
                is_far = squares > squares.min(axis=1, keepdims=True) + margin
            for task, indices in enumerate(self.indices_by_task):
                is_selected &= (examples.task_indices != task) | ~is_far[:, indices].all(axis=1)
        return is_selected


def encode_distance_function(space: SignatureSpace, position: Array) -> bytes:
    """Return an element of `LabelFilter.functions`."""
    weights = space.whitening @ (-2 * position)
    return encode_signature(np.append(weights, position @ position - space.mean @ weights))


def describe_unused_labels(log: Iterable[tuple[Examples, Array]], used: UsedLabels) -> LabelRows:
    """`log` yields labels and their positions."""
    parts = [
        LabelRows(describe_frames(examples.inputs[rows]).statistics, examples.task_indices[rows])
        for examples, positions in log
        if (rows := used.find_unused(positions)).any()
    ]
    return _join_rows(parts)


class LateLabels:
    """The ended drifts that have unused labels, and the one that the box trains in this round."""

    def __init__(self) -> None:
        self._late_count = self._label_count = 0.0  # they decay
        self._counted_at_s = self._changed_at_s = self._reviewed_at_s = -math.inf
        self._reviewed_round = self._reviewed_row_count = 0
        self.drifts: list[LateDrift] = []
        self.current: LateDrift | None = None
        # The mean statistics of ended drifts whose labels came while the box had one of its own.
        self.other_conditions: list[Array] = []
        self.switch_count = 0  # of `current`, or the labels' first division into drifts
        self.clear_drifts()

    def clear_drifts(self) -> None:
        """Their labels stay in the log, where the next review finds them."""
        self.switch_count += self.current is not None
        self.drifts, self.current, self.is_reviewed = [], None, False
        self._rows = self._new_rows = _join_rows([])

    def count_labels(self, late_count: int, label_count: int, now_s: float) -> None:
        decay = math.exp((self._counted_at_s - now_s) / _TIME_CONSTANT_S)
        self._late_count = decay * self._late_count + late_count
        self._label_count, self._counted_at_s = decay * self._label_count + label_count, now_s

    def add_labels(
        self,
        space: SignatureSpace,
        rows: LabelRows,
        present: Sequence[Array],
        known: Sequence[Array],
        now_s: float,
    ) -> Array:
        """Mark the late rows. `present` has the cameras' positions, and `known` the variants'."""
        is_late = find_late_rows(locate_rows(space, rows), present, known)
        self.count_labels(late_count := int(np.count_nonzero(is_late)), len(is_late), now_s)
        if late_count and self._late_count >= _START_FRACTION * self._label_count:
            rows, self._changed_at_s = _select_rows(rows, is_late), now_s
            self._rows, self._new_rows = (
                _select_rows(_join_rows([earlier, rows]), slice(-_ROW_COUNT_MAX, None))
                for earlier in (self._rows, self._new_rows)
            )
            drifts = group_rows(space, self._rows)
            same = (item for item in drifts if _is_same_group(space, item, self.current))
            self._set_drifts(space, drifts, next(same, drifts[0] if drifts else None))
        return is_late

    def add_other_conditions(
        self, space: SignatureSpace, rows: LabelRows, is_late: Array, known: Sequence[Array]
    ) -> None:
        """Record the drifts of `rows` that have none of the positions `known`.

        A `LabelFilter` keeps a frame that is nearest to the present drift, however far that is.
        """
        known = [np.zeros(len(space.mean)), *known]
        known += map(space.locate_statistics, self.other_conditions)
        positions = locate_rows(space, rows)
        is_near = find_near_rows(positions, np.array(known)[:, None]).any(axis=0)
        if not np.count_nonzero(is_late | ~is_near):
            return
        for drift in group_rows(space, _select_rows(rows, is_late | ~is_near)):
            if drift.find_variant(space, dict(enumerate(known))) == STABLE:
                self.other_conditions.append(drift.statistics)
        del self.other_conditions[:-_DRIFT_COUNT_MAX]

    def begin_review(self, round_number: int, has_deferred: bool, now_s: float) -> bool:
        """Return whether `finish_review` should get the unused labels that the log has now."""
        is_due = has_deferred and now_s > self._reviewed_at_s + _REVIEW_INTERVAL_S
        is_due = round_number != self._reviewed_round and (is_due or bool(self.drifts))
        if is_due := is_due or not self.is_reviewed:
            self._new_rows = _join_rows([])
        return is_due

    def finish_review(
        self,
        space: SignatureSpace,
        rows: LabelRows,
        present: Sequence[Array],
        known: Sequence[Array],
        round_number: int,
        now_s: float,
    ) -> None:
        """The drifts and the other labels take turns, so that one that is rejected blocks none.

        The round's number decides, so that boxes with labels of one drift train it together.
        """
        self.is_reviewed, self._reviewed_round, self._reviewed_at_s = True, round_number, now_s
        self.count_labels(0, 0, now_s)
        label_count, has_others = len(rows.task_indices), False
        if label_count:
            is_late = find_late_rows(locate_rows(space, rows), present, known)
            rows, has_others = _select_rows(rows, is_late), not is_late.all()
        if len(rows.task_indices) != self._reviewed_row_count:
            self._reviewed_row_count, self._changed_at_s = len(rows.task_indices), now_s
        rows = _join_rows([rows, self._new_rows])
        drifts = group_rows(space, rows)
        due = [item for item in drifts if item.is_large(max(self._label_count, label_count))]
        self._rows = _select_rows(rows, slice(None if due else 0))
        is_active = now_s < self._changed_at_s + _TIMEOUT_S and not (
            has_others and round_number % 2
        )
        current = choose_drift(space, due, round_number) if due and is_active else None
        self._set_drifts(space, drifts if due else [], current)

    def find_variant(self, space: SignatureSpace, positions: Mapping[int, Array]) -> int:
        return STABLE if self.current is None else self.current.find_variant(space, positions)

    def _set_drifts(
        self, space: SignatureSpace, drifts: list[LateDrift], current: LateDrift | None
    ) -> None:
        is_same = current is self.current or _is_same_group(space, current, self.current)
        self.switch_count += not is_same or len(drifts) > len(self.drifts)
        self.drifts, self.current = drifts, current


def _join_rows(parts: Sequence[LabelRows]) -> LabelRows:
    parts = [part for part in parts if len(part.task_indices)]
    if not parts:
        return LabelRows(np.zeros((0, 0)), np.zeros(0, np.int64))
    return LabelRows(*map(np.concatenate, zip(*parts, strict=True)))


def _select_rows(rows: LabelRows, selection: Array | slice) -> LabelRows:
    return LabelRows(rows.statistics[selection], rows.task_indices[selection])


def locate_rows(space: SignatureSpace, rows: LabelRows) -> Array:
    positions = space.locate_statistics(rows.statistics)
    positions[~np.isfinite(positions)] = 0
    return positions


def _is_same_group(
    space: SignatureSpace, first: LateDrift | None, second: LateDrift | None
) -> bool:
    if first is None or second is None:
        return False
    positions = space.locate_statistics(np.array([first.statistics, second.statistics]))
    return bool(find_near_rows(positions[:1], positions[1])[0])


def choose_drift(space: SignatureSpace, drifts: list[LateDrift], round_number: int) -> LateDrift:
    """Return the drift nearest to a random direction, which all boxes draw alike."""
    direction = np.random.default_rng(round_number).standard_normal(len(space.mean))
    positions = space.locate_statistics(np.array([item.statistics for item in drifts]))
    return drifts[int((positions @ direction / np.linalg.norm(positions, axis=1)).argmax())]


def group_rows(space: SignatureSpace, rows: LabelRows) -> list[LateDrift]:
    """Return the largest drift first. A row that is nearer to the normal frames is in none."""
    drifts: list[LateDrift] = []
    for _ in range(_DRIFT_COUNT_MAX):
        if len(rows.task_indices) == 0:
            break
        positions = locate_rows(space, rows)
        seed = np.linalg.norm(positions - np.median(positions, axis=0), axis=1).argmin()
        center = positions[seed]
        for _ in range(3):
            is_near = find_near_rows(positions, center)
            is_near[seed] = True
            center = np.median(positions[is_near], axis=0)
        distances = np.linalg.norm(positions - center, axis=1)
        if (is_member := is_near & (distances < np.linalg.norm(positions, axis=1))).any():
            statistics, task_indices = _select_rows(rows, is_member)
            tasks = frozenset(task_indices.tolist())
            drifts.append(LateDrift(statistics.mean(axis=0), tasks, len(statistics)))
        rows = _select_rows(rows, ~is_near)
    return sorted(drifts, key=lambda item: -item.row_count)


def find_late_rows(positions: Array, present: Sequence[Array], known: Sequence[Array]) -> Array:
    count = 1 + len(present)
    centers = np.array([np.zeros(positions.shape[1]), *present, *known])
    offsets = positions[:, None] - centers
    all_squares = np.vecdot(offsets, offsets)
    nearest = np.arange(len(positions)), all_squares[:, :count].argmin(axis=1)
    squares = all_squares[nearest]
    # A strong drift also spreads its frames more widely.
    limits = np.maximum(SCENE_DISTANCE**2, np.vecdot(centers, centers))
    is_late: Array = squares > limits[nearest[1]]
    for position, is_nearer in zip(known, all_squares.T[count:] + _MARGIN < squares, strict=True):
        is_candidate = np.count_nonzero(is_nearer) and is_separable(position)
        if is_candidate and not any(is_same_drift(item, position) for item in present):
            is_late |= is_nearer
    # Frames of a mild drift with no variant show only together.
    if len(positions) - np.count_nonzero(is_late) >= _GROUP_ROW_COUNT_MIN:
        others = offsets[nearest][~is_late]
        excess = measure_distance(np.add.reduce(others) / len(others)) ** 2 - DRIFT_DISTANCE**2
        if excess > 0 and excess > compute_noise(others):
            is_late[:] = True
    return is_late
