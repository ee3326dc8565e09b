"""Every fourth round belongs to the labels that the box's own training would not take.

They train the model that they are for, whichever one the box serves. The round's number decides
among several models, so that boxes with labels for one of them train it together.
"""

import math
from collections.abc import Callable, Collection, Iterable
from typing import NamedTuple

import numpy as np

from mirabel.learning.exchange.variants import STABLE, VARIANT_COUNT_MAX
from mirabel.learning.model.backbone import Array
from mirabel.learning.model.examples import Examples
from mirabel.learning.training.unused_labels import UsedLabels
from mirabel.learning.variants.late_labels import (
    LabelRows,
    LateDrift,
    choose_drift,
    find_late_rows,
    group_rows,
    locate_rows,
)
from mirabel.learning.variants.selection import TrainingFocus, VariantSelector
from mirabel.learning.variants.signatures import (
    describe_frames,
    encode_signature,
    find_near_rows,
    is_separable,
)
from mirabel.scheduling.detection import SCORE_MAX

ROUND_INTERVAL = 4
# A drift has the box to itself for this many round periods.
_DRIFT_PERIOD_COUNT = 2
_LABEL_COUNT_MAX = 1024  # of one turn, oldest first; it bounds the size of a job
# This many labels are of a drift if the stable model's error on them has this excess.
_DRIFT_LABEL_COUNT_MIN, _DRIFT_EXCESS_MIN = 16, 0.3
# From this many contributors on, half of a variant's boxes take their turns two rounds later.
_STAGGERED_BOX_COUNT_MIN = 8
_FOUNDING = VARIANT_COUNT_MAX + 1  # in place of a variant's number


class LabelTurn(NamedTuple):
    variant: int  # its base
    focus: TrainingFocus
    positions: bytes
    onset_max_s: float  # a drift that begins later ends the turn

    def list_positions(self) -> Array:
        return np.frombuffer(self.positions, np.int64)


class WaitingLabels(NamedTuple):
    positions: Array
    variants: Array  # that answered
    is_wrong: Array
    rows: LabelRows


def has_recent_drift(selector: VariantSelector, onset_max_s: float) -> bool:
    onset_s = max(selector.get_focus().onsets_s, default=-math.inf)
    return selector.has_drift and selector.has_own_drift and onset_s > onset_max_s


def get_onset_max_s(now_s: float, round_period_s: float) -> float:
    return now_s - _DRIFT_PERIOD_COUNT * round_period_s


class TurnSchedule:
    """The boxes of one drift all have waiting labels, and must not all leave their variant."""

    def __init__(self, draw_fraction: Callable[[], float]) -> None:
        self._draw_fraction = draw_fraction
        self._round_number, self._offset = -ROUND_INTERVAL, 1
        self._label_count = 0  # `drift_label_count` at the round's start
        self._round_label_count = 0  # of the box's drift, in the previous round
        self._postponed_position, self._postponement_count = -1, 0

    def is_turn_round(self, selector: VariantSelector, round_number: int) -> bool:
        """It is odd, since a box with no drift gives the even rounds to late labels already."""
        if round_number // ROUND_INTERVAL != self._round_number // ROUND_INTERVAL:
            # A new draw for each interval lets any three boxes meet.
            is_staggered = selector.count_variant_peers() >= _STAGGERED_BOX_COUNT_MIN
            self._offset = 3 if is_staggered and self._draw_fraction() < 0.5 else 1
        if round_number != self._round_number:
            count = selector.drift_label_count
            self._round_label_count, self._label_count = count - self._label_count, count
            self._round_number = round_number
        return round_number % ROUND_INTERVAL == self._offset

    def admit_turn(self, selector: VariantSelector, turn: LabelTurn) -> bool:
        """Postpone a turn of the stable model that has fewer labels than a round of the drift.

        Each postponement doubles the weight of its labels, which bounds their wait.
        """
        if turn.focus.variant_task_indices or not selector.task_indices:
            return True
        positions = turn.list_positions()
        if positions[0] != self._postponed_position:
            self._postponed_position, self._postponement_count = int(positions[0]), 0
        is_admitted = len(positions) << self._postponement_count >= self._round_label_count
        self._postponement_count += not is_admitted
        return is_admitted


def find_waiting_labels(
    log: Iterable[tuple[Examples, Array]],
    used: UsedLabels,
    focus: TrainingFocus,
    trains_scales: bool,
    idle_position: int,
) -> WaitingLabels | None:
    """Return the unused labels of `log` that a trainer with `focus` defers, if there are any.

    It has had those up to `idle_position` and found nothing to train on, whatever the reason.
    """
    parts = []
    for examples, positions in log:
        if not (rows := used.find_unused(positions)).any():
            continue
        examples, positions = examples.remove_rows(~rows), positions[rows]
        is_own = (positions > used.position) | np.isin(examples.variants, focus.earlier_variants)
        is_own &= positions > idle_position
        is_own &= ~np.isin(examples.task_indices, focus.clean_task_indices * trains_scales)
        is_own[is_own] = focus.label_filter.select_rows(
            examples.remove_rows(~is_own), focus.is_late
        )
        if examples := examples.remove_rows(is_own):
            statistics = describe_frames(examples.inputs).statistics
            outcomes = (positions[~is_own], examples.variants, examples.is_wrong)
            parts.append((*outcomes, statistics, examples.task_indices))
    if not parts:
        return None
    positions, variants, is_wrong, *columns = map(np.concatenate, zip(*parts, strict=True))
    return WaitingLabels(positions, variants, is_wrong, LabelRows(*columns))


def choose_turn(
    labels: WaitingLabels,
    selector: VariantSelector,
    variants: Collection[int],
    round_number: int,
    onset_max_s: float,
) -> LabelTurn:
    """`variants` are those that the box may train."""
    targets, drift = _assign_targets(labels, selector, variants, round_number)
    targets[_find_drift_rows(labels, targets == STABLE, selector, variants)] = selector.variant
    priorities = np.random.default_rng(round_number).random(_FOUNDING + 1)
    target = int(targets[priorities[targets].argmax()])
    rows = np.flatnonzero(targets == target)[:_LABEL_COUNT_MAX]
    tasks = tuple(np.unique(labels.rows.task_indices[rows]).tolist())
    focus = TrainingFocus(variant_task_indices=() if target == STABLE else tasks, is_late=True)
    if target == _FOUNDING and drift is not None:
        scores = tuple(int(SCORE_MAX) * (task in tasks) for task in range(max(tasks) + 1))
        focus = focus._replace(drift_scores=scores, signature=encode_signature(drift.statistics))
    base = STABLE if target == _FOUNDING else target
    return LabelTurn(base, focus, labels.positions[rows].astype(np.int64).tobytes(), onset_max_s)


def _find_drift_rows(
    labels: WaitingLabels, is_normal: Array, selector: VariantSelector, variants: Collection[int]
) -> Array:
    """Mark the labels that look normal, but are of the box's drift, which only labels show."""
    is_normal = is_normal & np.isin(labels.rows.task_indices, [*selector.task_indices])
    is_drift: Array = is_normal & ~np.isin(labels.variants, [*variants])  # of a removed variant
    if (rows := is_normal & ~is_drift).sum() >= _DRIFT_LABEL_COUNT_MIN:
        rate_max = selector.alarms.predict_stable_error(selector.task_indices) + _DRIFT_EXCESS_MIN
        is_drift |= rows & (labels.is_wrong[rows].mean() > rate_max)
    return is_drift


def _assign_targets(
    labels: WaitingLabels, selector: VariantSelector, variants: Collection[int], round_number: int
) -> tuple[Array, LateDrift | None]:
    """Return each label's model, or -1 if it waits, and the drift of those that found one."""
    inputs, space = selector.inputs, selector.inputs.label_space
    known = {key: x for key, x in inputs.positions.items() if space and key in variants}
    # Without a signature, only the model that answered shows which drift a label is of.
    unsigned = [key for key in variants if key not in known or not is_separable(known[key])]
    targets = np.where(np.isin(labels.variants, unsigned), labels.variants, STABLE).astype(int)
    if space is None:
        return targets, None
    drifted = dict(selector.get_focus().drifted_cameras)
    views = [camera.normal_view for camera in inputs.cameras.values()] + [
        camera.view
        for key, camera in inputs.cameras.items()
        if key not in drifted and selector.get_camera_model(key) == STABLE
    ]
    positions = locate_rows(space, labels.rows)
    normal = [view.position for view in views if view]
    is_late = find_late_rows(positions, normal, list(known.values()))
    founders = []
    for drift in group_rows(space, LabelRows(*(column[is_late] for column in labels.rows))):
        is_member = is_late & find_near_rows(positions, space.locate_statistics(drift.statistics))
        is_late &= ~is_member
        if (variant := drift.find_variant(space, known)) != STABLE:
            targets[is_member] = variant
        elif drift.is_large(len(targets)) and is_member.any():  # else they are only unusual frames
            founders.append((drift, is_member))
    chosen = choose_drift(space, [item for item, _ in founders], round_number) if founders else None
    for drift, is_member in founders:
        targets[is_member] = _FOUNDING if drift is chosen else -1
    return targets, chosen
