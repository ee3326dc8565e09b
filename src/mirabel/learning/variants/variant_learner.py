"""A box's learner, as the selector directs it. The caller owns the clock and charges each step."""

import math
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from mirabel.learning.exchange.variants import STABLE
from mirabel.learning.model.backbone import Array, Weights
from mirabel.learning.model.class_mix import ClassMix
from mirabel.learning.model.examples import Examples
from mirabel.learning.model.model import Model
from mirabel.learning.policy.policies import Policy
from mirabel.learning.training.adaptation import (
    AdaptationStep,
    AdaptedHeads,
    HeadAdapter,
    can_adapt_heads,
)
from mirabel.learning.training.learner import LocalLearner, Progress, Step
from mirabel.learning.training.position_ranges import Ranges
from mirabel.learning.training.unused_labels import UsedLabels
from mirabel.learning.variants.label_turns import LabelTurn
from mirabel.learning.variants.selection import TrainingFocus
from mirabel.learning.variants.trials import (
    LabelledRow,
    Trial,
    TrialResult,
    TrialRows,
    score_models,
)
from mirabel.scheduling.costs import ComputeCosts
from mirabel.scheduling.demand import TaskGuidance
from mirabel.scheduling.detection import ALARM_SCORE, CERTAIN_SCORE

# The agent and the trainer read the clock separately for one group of labels.
_CLOCK_ERROR_S = 0.02
_RESTORED_AGE_S = 600.0  # of a restored label, if there was no onset
# This many labels from before an onset are of the drift, if they err at this share of its rate.
_DRIFT_LABEL_COUNT_MIN, _DRIFT_ERROR_RATIO_MIN = 8, 0.75

# Yields the labels of the log with their positions, from at most the given position on.
LogReader = Callable[[int], Iterable[tuple[Examples, Array]]]


@dataclass(frozen=True, slots=True)
class TrialStep:
    units: float
    trial: Trial
    weights: Mapping[int, Weights]  # by variant
    rows: list[LabelledRow]


AnyStep = Step | TrialStep | AdaptationStep


class VariantLearner:
    """Has the interface of `LocalLearner`. A trial of other models is a step like any other."""

    def __init__(self, model: Model, policy: Policy, costs: ComputeCosts, seed: int) -> None:
        self._model = model
        self._costs = costs
        self._is_enabled = policy.training.enabled and policy.variants.enabled
        self._learner = LocalLearner(model, policy, costs, seed)
        is_adapting = policy.adaptation.enabled and can_adapt_heads(model)
        self._adapter = HeadAdapter(model, costs) if is_adapting else None
        self._trial_rows = TrialRows()
        self._variant = STABLE
        self._restored_state: tuple[object, ...] = ()  # for which no deferred label is left
        self._earlier_positions: list[int] = []  # restored because of `earlier_variants`
        self._focus = TrainingFocus()
        self._label_fractions: tuple[float, ...] = ()

    @property
    def is_awaiting_alignment(self) -> bool:
        return self._learner.is_awaiting_alignment

    @property
    def adapts_heads(self) -> bool:
        return self._adapter is not None

    @property
    def unused_positions(self) -> Array:
        return self._learner.labels.positions

    def start_round(
        self,
        base_weights: Weights,
        version: int,
        variant: int,
        used_labels: UsedLabels | None = None,
    ) -> None:
        """Train the model that the box now serves. Call this again after a switch."""
        self._variant = variant
        self._learner.start_round(base_weights, version, used_labels, variant == STABLE)
        positions = np.array(self._earlier_positions, np.int64)
        self._earlier_positions = positions[
            self._learner.labels.used.find_unused(positions)
        ].tolist()
        if self._adapter is not None:
            self._adapter.start_model(base_weights, version, variant)

    def add_examples(
        self, examples: Examples, now_s: float, positions: Array | None = None
    ) -> None:
        """`positions` is as in `LocalLearner`."""
        labels = self._learner.labels
        if positions is None:
            positions = labels.sequence + 1 + np.arange(len(examples))
        if self._adapter is not None and positions[-1] > labels.used.position:
            self._adapter.add_examples(examples)
        rows = self._model.can_train(examples.labels, examples.task_indices)
        examples, positions = examples.select_rows(rows), positions[rows]
        if self._is_enabled:
            self._trial_rows.add_examples(examples, now_s)
            rows = self._focus.label_filter.select_rows(examples)
            for task_index in self._list_excluded_tasks():
                rows &= examples.task_indices != task_index
            rows &= (positions > labels.used.position) | ~labels.used.find_unused(positions)
            if not rows.all():
                deferred = examples.select_rows(~rows)
                labels.add_labels(deferred, positions[~rows], now_s, is_deferred=True)
                if positions[~rows][0] <= labels.used.position:  # the focus may take them
                    self._restored_state = ()
                examples, positions = examples.select_rows(rows), positions[rows]
        self._learner.add_examples(examples, now_s, positions)

    def track_labels(self, positions: Array) -> None:
        """As in `UnusedLabels`."""
        self._learner.labels.track_labels(positions)

    def set_unread_ranges(self, ranges: Ranges) -> None:
        """As in `UnusedLabels`."""
        self._learner.labels.unread = ranges

    def restore_labels(self, read_log: LogReader, now_s: float) -> None:
        """Train on the deferred labels that suit the focus. It reads only after a change."""
        learner, focus = self._learner, self._focus
        if len(learner.labels.deferred) == 0:
            return
        conditions = (len(focus.label_filter.functions), focus.label_filter.indices_by_task)
        selection = (focus.onsets_s, focus.clean_task_indices, focus.earlier_variants)
        state = (self._variant, conditions, selection, learner.overflow_count)
        if state == self._restored_state or learner.free_row_count == 0:
            return
        candidates = self._select_candidates()
        time_s = max((*focus.onsets_s, now_s - _RESTORED_AGE_S))
        for examples, positions in read_log(int(candidates[0])) if len(candidates) else ():
            rows = np.flatnonzero(np.isin(positions, candidates))
            is_selected = focus.label_filter.select_rows(examples.select_rows(rows), focus.is_late)
            if len(rows := rows[is_selected][: learner.free_row_count]):
                learner.add_examples(examples.select_rows(rows), now_s, positions[rows], time_s)
                learner.earn_first_step()
                self._earlier_positions += (
                    positions[rows].tolist() if focus.earlier_variants else []
                )
            if learner.free_row_count == 0:
                return
        self._restored_state = state

    def load_turn(self, turn: LabelTurn, read_log: LogReader, now_s: float) -> None:
        """Take the labels of `turn` alone. Call this once, after `track_labels`."""
        learner, selected = self._learner, turn.list_positions()
        onset_s = now_s if turn.focus.variant_task_indices else -math.inf
        self.set_focus(turn.focus._replace(onsets_s=(onset_s,) * self._model.task_count))
        for examples, positions in read_log(learner.labels.used.get_first_unused_position()):
            rows = np.isin(positions, selected)
            learner.add_examples(examples.select_rows(rows), now_s, positions[rows])
        learner.earn_first_step()

    def add_frames(self, frames: Array, task_masks: Sequence[int] = ()) -> None:
        """Take the unlabelled frames of the focus's `drifted_cameras`, oldest first."""
        self._learner.add_frames(frames, task_masks)

    def count_untrained_examples(self) -> None:
        """Keep the weight of a box that serving leaves no compute, or quiet boxes would take it."""
        if self._is_weighted_by_requests():
            self._learner.count_untrained_examples()

    def set_focus(self, focus: TrainingFocus) -> None:
        """Defer the labels from before a drift, which would teach what the box no longer sees."""
        if not self._is_enabled:
            return
        self._focus = focus
        if self._earlier_positions and not focus.earlier_variants:
            self._learner.defer_restored_examples(np.array(self._earlier_positions))
            self._earlier_positions = []
        alarmed = (task for task, score in enumerate(focus.drift_scores) if score >= CERTAIN_SCORE)
        tasks = frozenset((*alarmed, *focus.variant_task_indices))
        self._learner.set_input_drift(focus.drifted_cameras, tasks, focus.is_alarmed)
        self._learner.is_founding = max(focus.drift_scores, default=0) >= CERTAIN_SCORE
        self._learner.is_late = focus.is_late
        self._learner.preserved_task_indices = frozenset(focus.preserved_task_indices)
        for task, onset_s in enumerate(focus.onsets_s[: self._model.task_count]):
            if task in self._list_excluded_tasks():
                self._learner.discard_examples(task, math.inf)
            elif onset_s > -math.inf:
                self._learner.discard_examples(task, onset_s - _CLOCK_ERROR_S)
        # A variant may already have learned the drift that its alarm reports.
        is_new = focus.is_alarmed and self._variant == STABLE
        self._learner.new_drift_task_index = int(np.argmax(focus.drift_scores)) if is_new else None

    def set_guidance(self, guidance: TaskGuidance) -> None:
        self._learner.set_guidance(guidance)
        self._label_fractions = guidance.label_fractions[: self._model.task_count]

    def set_class_mix(self, mix: ClassMix) -> None:
        self._learner.set_class_mix(mix)

    def plan_trial(self, trial: Trial, weights: Mapping[int, Weights]) -> TrialStep:
        costs, rows = self._costs, self._trial_rows.select_rows(trial, self._variant)
        units = len(weights) * (costs.batch_overhead_units + costs.inference_units * len(rows))
        return TrialStep(units, trial, weights, rows)

    def plan_step(self, now_s: float, has_training: bool = True) -> Step | AdaptationStep | None:
        """Without `has_training`, return only steps whose result outlasts the round."""
        if self._adapter is not None and (step := self._adapter.plan_step(now_s)):
            return step
        return (self._learner.plan_step if has_training else self._learner.plan_alignment)(now_s)

    def has_due_step(self, now_s: float) -> bool:
        """As in `LocalLearner`. Trials and adaptation are no part of an update."""
        return self._learner.has_due_step(now_s)

    def run_step(self, step: AnyStep) -> TrialResult | None:
        if isinstance(step, TrialStep):
            return TrialResult(step.trial, score_models(self._model, step.weights, step.rows))
        if isinstance(step, Step):
            self._learner.run_step(step)
        elif self._adapter is not None:
            self._adapter.run_step(step)
        return None

    def take_adapted_heads(self) -> AdaptedHeads | None:
        """Return the heads that the server should answer with, if they have changed."""
        return None if self._adapter is None else self._adapter.take_heads()

    def get_progress(self) -> Progress | None:
        """Return `LocalLearner.get_progress`, with the variant and its drift in the record."""
        progress, task_count = self._learner.get_progress(), self._model.task_count
        if progress is None or not (progress.record.step_count or self._is_weighted_by_requests()):
            return None
        scores = self._focus.drift_scores
        record = replace(
            progress.record,
            variant=self._variant,
            drift_scores=scores and (*scores, *[0] * task_count)[:task_count],
            variant_task_indices=self._focus.variant_task_indices,
            label_fractions=self._label_fractions,
            signature=self._focus.signature,
            revoked_variant=self._focus.revoked_variant,
            is_late=self._focus.is_late,
        )
        return progress._replace(record=record)

    def build_update(self) -> bytes | None:
        progress = self.get_progress()
        return None if progress is None else self.encode_progress(progress)

    def encode_progress(self, progress: Progress) -> bytes:
        return self._learner.encode_progress(progress)

    def _select_candidates(self) -> Array:
        """Return the positions of the deferred labels that only the label filter may yet reject."""
        rows, task_count = self._learner.labels.deferred, self._model.task_count
        onsets_s = np.array((*self._focus.onsets_s, *[-math.inf] * task_count))
        is_candidate = rows["time_s"] > onsets_s[rows["task_index"]] - _CLOCK_ERROR_S
        is_candidate |= np.isin(rows["variant"], self._focus.earlier_variants)
        is_candidate |= self._find_drift_rows(rows) | (not self._is_enabled)
        is_candidate &= ~np.isin(rows["task_index"], self._list_excluded_tasks())
        positions: Array = rows["position"][is_candidate]
        return positions

    def _find_drift_rows(self, rows: Array) -> Array:
        """A restarted agent dates a drift that only labels show by the first label that it saw."""
        labels, is_drift = self._learner.labels, np.zeros(len(rows), np.bool)
        counts, wrong_counts = labels.count_by_task(len(labels))
        scores = (
            () if self._focus.drifted_cameras or self._focus.is_late else self._focus.drift_scores
        )
        for task, (score, count) in enumerate(zip(scores, counts, strict=False)):
            is_own = (rows["task_index"] == task) & (rows["time_s"] > -math.inf)
            if score >= ALARM_SCORE and count and is_own.sum() >= _DRIFT_LABEL_COUNT_MIN:
                rate_min = _DRIFT_ERROR_RATIO_MIN * wrong_counts[task] / count
                is_drift |= is_own & (rows["is_wrong"][is_own].mean() >= rate_min)
        return is_drift

    def _is_weighted_by_requests(self) -> bool:
        """A drifted box's weight also depends on its steps; see `compute_score`."""
        return self._is_enabled and self._variant == STABLE and not self._focus.is_alarmed

    def _list_excluded_tasks(self) -> tuple[int, ...]:
        """Scales fit the statistics of a batch, which must therefore not mix conditions."""
        return self._focus.clean_task_indices if self._model.trains_scales else ()
