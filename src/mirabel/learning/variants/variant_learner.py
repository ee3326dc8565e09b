"""A box's learner with the choice of a variant. The caller owns the clock and charges each step."""

import math
from dataclasses import dataclass

import numpy as np

from mirabel.learning.exchange.updates import replace_record
from mirabel.learning.exchange.variants import STABLE, VariantRequest, VersionOffer
from mirabel.learning.model.backbone import Weights
from mirabel.learning.model.examples import Examples
from mirabel.learning.model.model import Model
from mirabel.learning.policy.policies import Policy
from mirabel.learning.training.adaptation import (
    AdaptationStep,
    AdaptedHeads,
    HeadAdapter,
    can_adapt_heads,
)
from mirabel.learning.training.learner import LocalLearner, Step
from mirabel.learning.variants.selection import TRIAL_ROW_COUNT, LabelledRow, Trial, VariantSelector
from mirabel.scheduling.costs import ComputeCosts
from mirabel.scheduling.demand import TaskGuidance
from mirabel.scheduling.detection import ALARM_SCORE, SUSPECTED_SCORE

_KEPT_ROW_COUNT_MIN = 12  # per task, however large an input is


@dataclass(frozen=True, slots=True)
class TrialStep:
    units: float
    trial: Trial


AnyStep = Step | TrialStep | AdaptationStep


class VariantLearner:
    """Has the interface of `LocalLearner`. A trial of another variant is a step like any other."""

    def __init__(self, model: Model, policy: Policy, costs: ComputeCosts, seed: int) -> None:
        self._model = model
        self._costs = costs
        self._is_enabled = policy.training.enabled and policy.variants.enabled
        self._learner = LocalLearner(model, policy, costs, seed)
        is_adapting = policy.adaptation.enabled and can_adapt_heads(model)
        self._adapter = HeadAdapter(model, costs) if is_adapting else None
        row_count = policy.training.count_store_rows(model.spec.input_bytes) // model.task_count
        row_count = min(max(row_count, _KEPT_ROW_COUNT_MIN), TRIAL_ROW_COUNT)
        self._selector = VariantSelector(model.task_count, row_count)
        self._label_fractions: tuple[float, ...] = ()
        self._first_version = math.inf  # in which the box served its present variant

    def start_round(self, base_weights: Weights, offer: VersionOffer, variant: int) -> None:
        """Train the model that the box now serves. Call this again after a switch.

        The selector may keep `base_weights`, so they must stay valid while they are referenced.
        """
        selector = self._selector
        if variant != selector.variant or offer.version < self._first_version:
            self._first_version = offer.version
        if variant == STABLE:
            for task_index in selector.drifted_tasks:
                self._learner.discard_examples(task_index, selector.return_onset_s)
        if variant != selector.variant:
            self._discard_outdated_examples(SUSPECTED_SCORE)
        selector.start_model(base_weights, offer, variant)
        self._learner.start_round(base_weights, offer.version)
        if self._adapter is not None:
            self._adapter.start_model(base_weights, offer.version, variant)

    def add_examples(self, examples: Examples, now_s: float, *, is_counted: bool = True) -> None:
        """Without `is_counted`, the examples are only trained on, as in `LocalLearner`."""
        self._learner.add_examples(examples, now_s, is_counted=is_counted)
        if self._adapter is not None and is_counted:
            self._adapter.add_examples(examples)
        if not (self._is_enabled and is_counted):
            return
        model = self._model
        # A label may arrive long after its answer, which another variant may have given.
        is_served = examples.variants == self._selector.variant
        is_served &= model.can_train(examples.labels, examples.task_indices)
        examples = examples.select_rows(is_served & (examples.versions >= self._first_version))
        columns = (examples.task_indices, examples.labels, examples.is_wrong)
        for row, task_index, label, wrong in zip(
            examples.inputs, *(column.tolist() for column in columns), strict=True
        ):
            self._selector.observe_row(LabelledRow(now_s, task_index, row.copy(), label, wrong))
        self._discard_outdated_examples(ALARM_SCORE)

    def set_guidance(self, guidance: TaskGuidance) -> None:
        self._learner.set_guidance(guidance)
        self._label_fractions = guidance.label_fractions[: self._model.task_count]

    def get_request(self, now_s: float) -> VariantRequest | None:
        """Return what the agent should do now. It stands until `add_candidate` or `start_round`."""
        return self._selector.get_request(now_s) if self._is_enabled else None

    def add_candidate(self, variant: int, weights: Weights) -> None:
        """Answer a request to try `variant`. `weights` must stay valid while it is referenced."""
        self._selector.add_candidate(variant, weights)

    def plan_step(self, now_s: float, trials_only: bool = False) -> AnyStep | None:
        """With `trials_only`, return only steps that do not change the update."""
        if self._is_enabled and (trial := self._selector.plan_trial(now_s)):
            costs = self._costs
            units = costs.batch_overhead_units + costs.inference_units * len(trial.rows)
            return TrialStep(units, trial)
        if self._adapter is not None and (step := self._adapter.plan_step(now_s)):
            return step
        return None if trials_only else self._learner.plan_step(now_s)

    def run_step(self, step: AnyStep) -> None:
        if isinstance(step, Step):
            self._learner.run_step(step)
            return
        if isinstance(step, AdaptationStep):
            if self._adapter is not None:
                self._adapter.run_step(step)
            return
        model, trial = self._model, step.trial
        _, tasks, inputs, labels, _ = map(np.array, zip(*trial.rows, strict=True))
        with np.errstate(all="ignore"):
            probabilities = model.predict(trial.weights, inputs, tasks).probabilities
        is_wrong = model.find_wrong(model.decide_labels(probabilities, tasks), labels, tasks)
        self._selector.record_trial(trial, is_wrong.tolist())

    def take_adapted_heads(self) -> AdaptedHeads | None:
        """Return the heads that the server should answer with, if they have changed."""
        return None if self._adapter is None else self._adapter.take_heads()

    def build_update(self) -> bytes | None:
        """Return `LocalLearner.build_update`, with the variant and its drift in the record."""
        payload = self._learner.build_update()
        if payload is None:
            return None
        detectors = self._selector.detectors if self._is_enabled else []
        return replace_record(
            payload,
            variant=self._selector.variant,
            drift_scores=tuple(int(detector.score) for detector in detectors),
            label_fractions=self._label_fractions,
        )

    def _discard_outdated_examples(self, score_min: float) -> None:
        """The labels from before a drift would teach the model what the box no longer sees."""
        for task_index, detector in enumerate(self._selector.detectors):
            if detector.score >= score_min:
                self._learner.discard_examples(task_index, detector.onset_s)
