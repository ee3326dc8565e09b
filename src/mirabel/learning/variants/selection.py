"""Which variant a box should serve, from its own labels. docs/variants.md describes the rules.

The selector has no clock and runs no model: it asks for weights, and plans trials that its caller
runs and pays for.
"""

import math
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from mirabel.learning.exchange.variants import STABLE, VariantOffer, VariantRequest, VersionOffer
from mirabel.learning.model.backbone import Array, Weights
from mirabel.scheduling.detection import (
    ALARM_SCORE,
    SUSPECTED_SCORE,
    ErrorDetector,
    compute_evidence,
)

TRIAL_ROW_COUNT = 32
_TRIAL_ROW_COUNT_MIN = 5
# A model's offered error rate counts as this many labels. Without one, the prior is as follows.
_PRIOR_LABEL_COUNT = 20.0
_UNKNOWN_PRIOR = (0.5, 6.0)
# A download may be a whole model, so it takes more evidence than a trial of weights that are held.
_DOWNLOAD_SCORE = 5.0
# Two models differ if their wrong counts on the same rows are this many standard errors apart.
_DIFFERENCE_Z_SCORE = 2.2
# After an alarm, a variant for that task is likely to fit. It need only avoid this many wrong
# answers, and this share of them.
_AVOIDED_COUNT_MIN = 3
_AVOIDED_SHARE_MIN = 0.3
# A new variant may be too young to win a trial. A box that does worse than the others on its own
# variant tries it again this many versions later.
_RETRY_VERSION_COUNT = 2
# A box whose serving leaves no compute for a trial moves without one, at this score and delay.
_UNTESTED_SWITCH_SCORE = 10.0
_TRIAL_TIMEOUT_S = 6.0
# A box on a variant tries the stable model on a few labels, and more often once it looks good.
_RETURN_ROW_COUNT = 12
_RETURN_INTERVAL_S = 30.0
_RETURN_FAST_INTERVAL_S = 4.0
_RETURN_RISE = 0.25
_RETURN_SCORE = 5.0


class LabelledRow(NamedTuple):
    time_s: float
    task_index: int
    input: Array
    label: int
    is_wrong: bool  # the served model's answer


class Trial(NamedTuple):
    version: int
    variant: int
    weights: Weights
    rows: Sequence[LabelledRow]


@dataclass(slots=True)
class _Candidate:
    offer: VariantOffer
    weights: Weights | None = None  # possibly of an earlier version
    is_due: bool = False  # compare it with the served model, even without an alarm
    is_refuted: bool = False  # it was no better, so only an alarm tries it again
    is_promising: bool = False  # it was better, but that may have been chance
    tried_row_count: int = 0  # in its last trial of this version and alarm


@dataclass(slots=True)
class _ReturnEvidence:
    """For the stable model being back at its old error, since `score` last left zero."""

    score: float = 0.0
    extra_wrong_count: int = 0  # the stable model's wrong answers less the served variant's
    onset_s: float = 0.0
    tried_at_s: float | None = None


class VariantSelector:
    def __init__(self, task_count: int, row_count_max: int = TRIAL_ROW_COUNT) -> None:
        self._task_count = task_count
        self._rows = [deque[LabelledRow](maxlen=row_count_max) for _ in range(task_count)]
        self._row_count_max = row_count_max
        self._offer = VersionOffer(0)
        self._served: VariantOffer | None = None  # `None` is the stable model
        self._stable_weights: Weights | None = None
        self._stable_detectors: list[ErrorDetector] = []
        self.detectors: list[ErrorDetector] = []  # by task, for the served model
        self._candidates: dict[tuple[int, int], _Candidate] = {}
        self._return = _ReturnEvidence()
        self._switch_variant: int | None = None
        self._trial_due_since_s: float | None = None

    @property
    def variant(self) -> int:
        return STABLE if self._served is None else self._served.variant

    @property
    def drifted_tasks(self) -> tuple[int, ...]:
        """The tasks for which the box is on its variant."""
        tasks = () if self._served is None else self._served.task_indices
        return tuple(task for task in tasks if task < self._task_count)

    @property
    def return_onset_s(self) -> float:
        """When the labels began on which the stable model looks good again."""
        return self._return.onset_s

    def start_model(self, weights: Weights, offer: VersionOffer, variant: int) -> None:
        """Record that the box now serves `variant` of `offer`, which has `weights`."""
        served = offer.find_variant(variant)
        is_switch = _get_identity(served) != _get_identity(self._served)
        if not is_switch and offer.version == self._offer.version:
            return
        if not self._stable_detectors:
            self.detectors = self._stable_detectors = self._create_detectors(offer.error_rates)
        self._offer, self._served = offer, served
        self._switch_variant = self._trial_due_since_s = None
        if served is None:
            self._stable_weights = weights
        if is_switch:
            self._restart_detection()
        # A box whose error stays far above that of the model's other boxes has a drift of its own.
        for detector, rate in zip(self.detectors, (served or offer).error_rates, strict=False):
            detector.prior_error_rate = detector.prior_error_rate if rate is None else rate
        if is_switch or served is not None:
            for rows in self._rows:
                rows.clear()  # another model answered them
        self._update_candidates(is_switch)

    def observe_row(self, row: LabelledRow) -> None:
        """Take a label for an answer of the served variant."""
        self.detectors[row.task_index].observe_label(row.is_wrong, row.time_s)
        self._rows[row.task_index].append(row)

    def add_candidate(self, variant: int, weights: Weights) -> None:
        if variant == STABLE:
            self._stable_weights = weights
        elif candidate := self._candidates.get(_get_identity(self._offer.find_variant(variant))):
            candidate.weights = weights

    def get_request(self, now_s: float) -> VariantRequest | None:
        version = self._offer.version
        if self._switch_variant is None:
            self._switch_variant = self._find_untested_switch(now_s)
        if self._switch_variant is not None:
            return VariantRequest("switch", version, self._switch_variant)
        is_alarmed = bool(self._list_tasks(_DOWNLOAD_SCORE))
        for candidate in self._list_due_candidates():
            if candidate.weights is None and (is_alarmed or candidate.is_due):
                return VariantRequest("try", version, candidate.offer.variant)
        if self._served is not None and self._stable_weights is None:
            return VariantRequest("try", version, STABLE)
        return None

    def plan_trial(self, now_s: float) -> Trial | None:
        if self._switch_variant is not None:
            return None
        if trial := self._plan_candidate_trial():
            return trial
        if self._served is None or self._stable_weights is None:
            return None
        evidence = self._return
        if evidence.tried_at_s is None:
            evidence.tried_at_s = now_s
        is_urgent = evidence.score > 0 or self._list_tasks(SUSPECTED_SCORE)
        interval_s = _RETURN_FAST_INTERVAL_S if is_urgent else _RETURN_INTERVAL_S
        if now_s < evidence.tried_at_s + interval_s:
            return None
        since_s = math.nextafter(evidence.tried_at_s, math.inf)
        rows = self._select_rows(dict.fromkeys(self.drifted_tasks, since_s))[-_RETURN_ROW_COUNT:]
        if len(rows) < _TRIAL_ROW_COUNT_MIN:
            return None
        return Trial(self._offer.version, STABLE, self._stable_weights, rows)

    def record_trial(self, trial: Trial, is_wrong: Sequence[bool]) -> None:
        """Take whether the tried model answers each of `trial.rows` wrongly."""
        if trial.version != self._offer.version or trial.variant == self.variant:
            return
        if trial.variant == STABLE:
            self._record_stable_trial(trial.rows, is_wrong)
            return
        self._trial_due_since_s = None
        candidate = self._candidates[_get_identity(self._offer.find_variant(trial.variant))]
        candidate.tried_row_count = len(trial.rows)
        gains = np.subtract([row.is_wrong for row in trial.rows], is_wrong, dtype=int)
        z_score = gains.sum() / math.sqrt(np.count_nonzero(gains) or 1)
        is_complete = len(trial.rows) >= self._row_count_max
        # Of two equal variants, the one with more contributors learns faster.
        is_merge = is_complete and z_score >= 0 and self._is_larger_sibling(candidate.offer)
        wrong_count = sum(row.is_wrong for row in trial.rows)
        gain_min = max(_AVOIDED_COUNT_MIN, _AVOIDED_SHARE_MIN * wrong_count)
        is_remedy = gains.sum() >= gain_min and self._list_tasks(ALARM_SCORE)
        if is_merge or is_remedy or z_score >= _DIFFERENCE_Z_SCORE:
            self._switch_variant = trial.variant
        candidate.is_promising = z_score > 0
        if is_complete or z_score <= -_DIFFERENCE_Z_SCORE:
            candidate.is_due, candidate.is_refuted = False, not candidate.is_promising

    def _record_stable_trial(self, rows: Sequence[LabelledRow], is_wrong: Sequence[bool]) -> None:
        """Return only if the stable model is as good as before the drift, and as the variant.

        Merely beating a young variant is not enough: the box would then train the stable model on
        its drift.
        """
        evidence = self._return
        evidence.tried_at_s = rows[-1].time_s
        for row, is_stable_wrong in zip(rows, is_wrong, strict=True):
            if evidence.score == 0:
                evidence.extra_wrong_count, evidence.onset_s = 0, row.time_s
            level = self._stable_detectors[row.task_index].level
            score = evidence.score - compute_evidence(is_stable_wrong, level, _RETURN_RISE)
            evidence.score = max(score, 0.0)
            evidence.extra_wrong_count += is_stable_wrong - row.is_wrong
        if evidence.score >= _RETURN_SCORE:
            if evidence.extra_wrong_count <= 0:
                self._switch_variant = STABLE
            else:
                evidence.score = 0.0

    def _plan_candidate_trial(self) -> Trial | None:
        suspected = {
            task: self.detectors[task].onset_s for task in self._list_tasks(SUSPECTED_SCORE)
        }
        for candidate in self._list_due_candidates():
            since_s = {
                task: suspected.get(task, -math.inf)
                for task in candidate.offer.task_indices
                if task in suspected or (candidate.is_due and task < self._task_count)
            }
            rows = self._select_rows(since_s)[-self._row_count_max :]
            # Each trial has half as many rows again as the last, which bounds their total cost.
            row_count_min = max(_TRIAL_ROW_COUNT_MIN, 1.5 * candidate.tried_row_count)
            if not suspected:
                row_count_min = max(row_count_min, _RETURN_ROW_COUNT)
            if candidate.weights and len(rows) >= min(row_count_min, self._row_count_max):
                return Trial(self._offer.version, candidate.offer.variant, candidate.weights, rows)
        return None

    def _find_untested_switch(self, now_s: float) -> int | None:
        is_alarmed = self._served is None and self._list_tasks(_UNTESTED_SWITCH_SCORE)
        trial = self._plan_candidate_trial() if is_alarmed else None
        if trial is None or self._trial_due_since_s is None:
            self._trial_due_since_s = None if trial is None else now_s
            return None
        return trial.variant if now_s - self._trial_due_since_s >= _TRIAL_TIMEOUT_S else None

    def _list_due_candidates(self) -> list[_Candidate]:
        """Return the variants that may suit this box, those with the most contributors first."""
        suspected = set(self._list_tasks(SUSPECTED_SCORE))
        due = []
        for candidate in self._candidates.values():
            if not (candidate.is_due or suspected):
                candidate.tried_row_count = 0
            elif candidate.tried_row_count < self._row_count_max and (
                candidate.is_due or suspected.intersection(candidate.offer.task_indices)
            ):
                due.append(candidate)
        return sorted(due, key=lambda candidate: -candidate.offer.contributor_count)

    def _update_candidates(self, is_switch: bool) -> None:
        previous, self._candidates = self._candidates, {}
        elevated_tasks = {task for task, item in enumerate(self.detectors) if item.is_elevated}
        relevant_tasks = elevated_tasks.union(self.drifted_tasks)
        misfit_tasks = elevated_tasks.intersection(self.drifted_tasks)
        for offer in self._offer.variants:
            if offer.variant == self.variant:
                continue
            old = previous.get(_get_identity(offer), _Candidate(offer))
            candidate = _Candidate(offer, is_refuted=old.is_refuted and not is_switch)
            if not (candidate.is_refuted or relevant_tasks.isdisjoint(offer.task_indices)):
                # A new variant is a small delta from its parent. A later try needs the whole model.
                is_new = offer.created_version == self._offer.version
                is_promising = old.is_promising and not is_switch
                candidate.is_due = is_new or is_promising or self._is_larger_sibling(offer)
            if self._offer.version == offer.created_version + _RETRY_VERSION_COUNT:
                candidate.is_due |= not misfit_tasks.isdisjoint(offer.task_indices)
            if not candidate.is_due and self._list_tasks(SUSPECTED_SCORE):
                candidate.weights = old.weights
            self._candidates[_get_identity(offer)] = candidate

    def _restart_detection(self) -> None:
        for detector in self._stable_detectors:
            detector.reset_scores()
        self.detectors = self._stable_detectors
        if self._served is not None:
            self.detectors = self._create_detectors(self._served.error_rates)
            self._return = _ReturnEvidence()

    def _create_detectors(self, error_rates: Sequence[float | None]) -> list[ErrorDetector]:
        rates = (*error_rates, *[None] * self._task_count)[: self._task_count]
        return [
            ErrorDetector(*(_UNKNOWN_PRIOR if rate is None else (rate, _PRIOR_LABEL_COUNT)))
            for rate in rates
        ]

    def _is_larger_sibling(self, offer: VariantOffer) -> bool:
        return self._served is not None and offer.contributor_count > self._served.contributor_count

    def _list_tasks(self, score_min: float) -> list[int]:
        return [task for task, item in enumerate(self.detectors) if item.score >= score_min]

    def _select_rows(self, since_s: dict[int, float]) -> list[LabelledRow]:
        """Return each task's rows from its time on, oldest first."""
        rows = [row for task in since_s for row in self._rows[task] if row.time_s >= since_s[task]]
        return sorted(rows, key=lambda row: row.time_s)


def _get_identity(offer: VariantOffer | None) -> tuple[int, int]:
    return (STABLE, 0) if offer is None else (offer.variant, offer.created_version)
