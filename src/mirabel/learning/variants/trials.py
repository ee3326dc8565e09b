"""A trial: other models answer the labelled rows that the served model has answered."""

import math
from collections import defaultdict, deque
from collections.abc import Mapping
from statistics import fmean
from typing import NamedTuple

import numpy as np

from mirabel.common.structs import Message
from mirabel.learning.model.backbone import Array, Weights
from mirabel.learning.model.examples import Examples
from mirabel.learning.model.model import Model

TRIAL_ROW_COUNT = 32


class Trial(NamedTuple):
    version: int
    variants: tuple[int, ...]  # those with the most contributors first
    task_indices: tuple[int, ...]
    since_s: float  # it uses the newest labels of those tasks from this time on
    created_at_s: float


class TrialScore(NamedTuple):
    variant: int
    z_score: float  # against the served model
    error_rate: float


class TrialResult(Message, frozen=True, array_like=True, tag=1):
    trial: Trial
    scores: tuple[TrialScore, ...]


class LabelledRow(NamedTuple):
    time_s: float
    variant: int  # that answered it
    input: Array
    task_index: int
    label: int
    is_wrong: bool


class TrialRows:
    """The newest labelled rows of each task."""

    def __init__(self) -> None:
        self._rows = defaultdict[int, deque[LabelledRow]](lambda: deque(maxlen=TRIAL_ROW_COUNT))

    def add_examples(self, examples: Examples, now_s: float) -> None:
        columns = (examples.variants, examples.task_indices, examples.labels, examples.is_wrong)
        for row, variant, task, label, is_wrong in zip(
            examples.inputs, *(column.tolist() for column in columns), strict=True
        ):
            self._rows[task].append(LabelledRow(now_s, variant, row.copy(), task, label, is_wrong))

    def select_rows(self, trial: Trial, served_variant: int) -> list[LabelledRow]:
        rows = [
            row
            for task in trial.task_indices
            for row in self._rows[task]
            if row.time_s >= trial.since_s and row.variant == served_variant
        ]
        return sorted(rows, key=lambda row: row.time_s)[-TRIAL_ROW_COUNT:]


def score_models(
    model: Model, weights_by_variant: Mapping[int, Weights], rows: list[LabelledRow]
) -> tuple[TrialScore, ...]:
    if not rows:
        return ()
    _, _, inputs, tasks, labels, was_wrong = map(np.array, zip(*rows, strict=True))
    scores = []
    for variant, weights in weights_by_variant.items():
        with np.errstate(all="ignore"):
            probabilities = model.predict(weights, inputs, tasks).probabilities
        is_wrong = model.find_wrong(model.decide_labels(probabilities, tasks), labels, tasks)
        scores.append(TrialScore(variant, compute_z_score(was_wrong, is_wrong), fmean(is_wrong)))
    return tuple(scores)


def compute_z_score(was_wrong: Array, is_wrong: Array) -> float:
    """Return McNemar's paired statistic, which is positive if `is_wrong` has the fewer errors."""
    return (int(was_wrong.sum()) - int(is_wrong.sum())) / math.sqrt(
        (was_wrong != is_wrong).sum() or 1
    )
