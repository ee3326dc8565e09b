"""A box's learner, as the selector directs it. The caller owns the clock and charges each step."""

import math
from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from mirabel.learning.exchange.variants import STABLE
from mirabel.learning.model.backbone import Array, Weights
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

# The agent and the trainer read the clock separately for one group of labels.
_CLOCK_ERROR_S = 0.02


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
        self._used_position = 0
        self._focus = TrainingFocus()
        self._label_fractions: tuple[float, ...] = ()

    @property
    def is_awaiting_alignment(self) -> bool:
        return self._learner.is_awaiting_alignment

    def start_round(
        self, base_weights: Weights, version: int, variant: int, used_position: int | None = None
    ) -> None:
        """Train the model that the box now serves. Call this again after a switch."""
        self._variant, self._used_position = variant, used_position or 0
        self._learner.start_round(base_weights, version, used_position, variant == STABLE)
        if self._adapter is not None:
            self._adapter.start_model(base_weights, version, variant)

    def add_examples(
        self, examples: Examples, now_s: float, positions: Array | None = None
    ) -> None:
        """`positions` is as in `LocalLearner`."""
        if self._adapter is not None and (positions is None or positions[-1] > self._used_position):
            self._adapter.add_examples(examples)
        rows = self._model.can_train(examples.labels, examples.task_indices)
        if self._is_enabled:
            self._trial_rows.add_examples(examples.select_rows(rows), now_s)
        rows &= ~np.isin(examples.task_indices, self._list_excluded_tasks())
        rows &= self._focus.label_filter.select_rows(examples)
        positions = None if positions is None else positions[rows]
        self._learner.add_examples(examples.select_rows(rows), now_s, positions)

    def add_frames(self, frames: Array) -> None:
        """Take the unlabelled frames of the focus's `drifted_cameras`, oldest first."""
        self._learner.add_frames(frames)

    def count_untrained_examples(self) -> None:
        """Keep the weight of a box that serving leaves no compute, or quiet boxes would take it."""
        if self._is_weighted_by_requests():
            self._learner.count_untrained_examples()

    def set_focus(self, focus: TrainingFocus) -> None:
        """Drop the labels from before a drift, which would teach what the box no longer sees."""
        if not self._is_enabled:
            return
        self._focus = focus
        self._learner.set_input_drift(focus.drifted_cameras, focus.is_alarmed)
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

    def plan_trial(self, trial: Trial, weights: Mapping[int, Weights]) -> TrialStep:
        costs, rows = self._costs, self._trial_rows.select_rows(trial, self._variant)
        units = len(weights) * (costs.batch_overhead_units + costs.inference_units * len(rows))
        return TrialStep(units, trial, weights, rows)

    def plan_step(self, now_s: float, has_training: bool = True) -> Step | AdaptationStep | None:
        """Without `has_training`, return only steps whose result outlasts the round."""
        if self._adapter is not None and (step := self._adapter.plan_step(now_s)):
            return step
        return (self._learner.plan_step if has_training else self._learner.plan_alignment)(now_s)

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
            is_late=self._focus.is_late,
        )
        return progress._replace(record=record)

    def build_update(self) -> bytes | None:
        progress = self.get_progress()
        return None if progress is None else self._learner.encode_progress(progress)

    def _is_weighted_by_requests(self) -> bool:
        """A drifted box's weight also depends on its steps; see `compute_score`."""
        return self._is_enabled and self._variant == STABLE and not self._focus.is_alarmed

    def _list_excluded_tasks(self) -> tuple[int, ...]:
        """Scales fit the statistics of a batch, which must therefore not mix conditions."""
        return self._focus.clean_task_indices if self._model.trains_scales else ()
