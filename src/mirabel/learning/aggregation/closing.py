"""The close of a round in two pure steps, so that the sums between them run where the bytes are.

`RoundCloser.plan_round` needs only summaries. The caller then computes one `sum_updates` for each
target variant, and `RoundCloser.finish_round` turns the totals into the next version.
"""

import functools
import math
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from mirabel.common.structs import Message
from mirabel.learning.aggregation.aggregation import apply_step, propose_steps
from mirabel.learning.aggregation.gate import ValidationGate, Verdict, advance_reference
from mirabel.learning.aggregation.head_refitting import HeadRefitter
from mirabel.learning.aggregation.weighting import (
    average_error_rates,
    average_task_weights,
    compute_score,
    weight_updates,
)
from mirabel.learning.exchange.sketches import encode_sketch, find_input_layer
from mirabel.learning.exchange.updates import TrainingRecord, UpdateSummary
from mirabel.learning.exchange.variants import (
    PUBLIC_CONTRIBUTOR_COUNT_MIN,
    STABLE,
    GateReference,
    Variant,
    VariantTable,
)
from mirabel.learning.model.backbone import FloatArray, Weights
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.model import Model
from mirabel.learning.policy.policies import Policy
from mirabel.learning.variants.forking import route_updates

# A refused step is attributed to an update that makes up this share of it, and this multiple of
# the next.
_DOMINANT_SHARE_MIN = 0.3
_DOMINANT_RATIO_MIN = 2.0
# A task counts as undrifted while its error on a variant's boxes is within this of the gate's, or
# of the stable model's boxes'.
_UNDRIFTED_EXCESS_MAX = 0.12
# A variant that no box trained for this many versions is dropped. A private one can evict no other,
# so it must find a number free.
_UNUSED_VERSION_COUNT_MAX = 720
_PRIVATE_UNUSED_VERSION_COUNT_MAX = 5


class BaseVersion(NamedTuple):
    version: int
    table: VariantTable
    weights: Mapping[int, Weights]  # by variant; one that no update names need not be loaded


class Contribution(Message, frozen=True):
    variant: int
    weight: float  # before norm clipping; a variant's weights sum to 1 unless all are 0
    note: str | None = None


class TargetPlan(Message, frozen=True):
    """One model of the next version: its parent plus a step along the sum of its updates."""

    parent: int  # a variant of the base version
    coefficients: dict[str, float]  # by box
    error_rate: float = 0.0
    effective_count: float = 1.0
    founded_task_indices: tuple[int, ...] | None = None  # set if this round founds the variant
    dominant_box_id: str | None = None
    task_error_rates: tuple[float | None, ...] = ()  # of `parent`, on the boxes' labels
    # Boxes that join this private variant. Their updates are of the stable model, not of `parent`.
    merged_box_ids: tuple[str, ...] = ()


class RoundPlan(Message, frozen=True):
    targets: dict[int, TargetPlan]  # by variant
    counted: dict[str, Contribution]  # unless the gate refuses the variant's step
    rejected: dict[str, str]
    task_weights: tuple[float, ...]
    has_variants: bool = False  # drifted boxes train variants, so the stable model is protected


class NewModel(NamedTuple):
    model_bytes: bytes
    delta_bytes: bytes | None  # rebuilds it from `parent`
    parent: int  # a variant of the base version


@dataclass(frozen=True)
class RoundResult:
    """Every update is in exactly one of `counted` and `rejected`."""

    table: VariantTable  # a variant that it lacks is evicted
    skip_reason: str | None = None
    models: dict[int, NewModel] = field(default_factory=dict)  # by variant; only those that changed
    counted: dict[str, Contribution] = field(default_factory=dict)
    rejected: dict[str, str] = field(default_factory=dict)
    gate_accuracies: dict[str, float] | None = None  # of the stable model's last candidate


class RoundCloser:
    def __init__(
        self,
        model: Model,
        policy: Policy,
        validation: LabelledData | None,
        thread_count: int | None = None,
    ) -> None:
        self._model = model
        self._policy = policy
        self.gate = ValidationGate(model, validation, thread_count)

    def create_table(self, weights: Weights) -> VariantTable:
        """Return the table of a version with no variants, whose stable model is the reference."""
        return VariantTable(gate_reference=self.gate.create_reference(weights, None))

    def compute_score(self, record: TrainingRecord) -> float:
        """In one group, coefficients are proportional to this, unless clipped or split off."""
        return compute_score(self._policy, record)

    def get_group(self, record: TrainingRecord) -> tuple[int, bool]:
        return record.variant, record.is_novel

    def plan_round(
        self,
        base: BaseVersion,
        summaries: Mapping[str, UpdateSummary],
        variants_enabled: bool = True,
    ) -> RoundPlan:
        """Without `variants_enabled`, nothing is forked: drifted boxes train their own base."""
        has_variants = variants_enabled and self._policy.variants.enabled
        sketch_variant = functools.partial(self._sketch_variant, base)
        routing = route_updates(base.table, summaries, has_variants, sketch_variant)
        records = [summaries[box_id].record for box_id in sorted(summaries)]
        task_weights = average_task_weights(self._model.task_count, records)
        plan = RoundPlan({}, {}, routing.rejected, task_weights, has_variants)
        for variant, box_ids in routing.members.items():
            self._add_target(plan, base, variant, {key: summaries[key] for key in box_ids}, variant)
        for variant, fork in routing.forks.items():
            members = {key: summaries[key] for key in fork.box_ids}
            self._add_target(plan, base, variant, members, fork.parent, fork.task_indices)
        for variant, box_ids in routing.merged.items():
            plan.targets[variant] = replace(plan.targets[variant], merged_box_ids=tuple(box_ids))
        for box_id, variant in routing.moved.items():
            plan.counted[box_id] = Contribution(variant, 0.0, "moved")
        return plan

    def finish_round(
        self, base: BaseVersion, plan: RoundPlan, totals: Mapping[int, FloatArray]
    ) -> RoundResult:
        """`totals` has the sum of each of `plan.targets`."""
        models: dict[int, NewModel] = {}
        refusals: dict[int, str] = {}
        reference = self.gate.create_reference(base.weights[STABLE], base.table.gate_reference)
        refitter = HeadRefitter(self._model, self.gate, base.weights[STABLE])
        gate_accuracies = None
        for variant, target in plan.targets.items():
            if not any(target.coefficients.values()):
                refusals[variant] = "no_examples"
                continue
            weights, total = base.weights[target.parent], totals[variant]
            if variant == STABLE:
                new_model, verdict = self._find_stable_model(weights, plan, total, reference)
                if verdict.accuracies is not None:
                    gate_accuracies = self._name_accuracies(verdict.accuracies)
                    if new_model is not None:
                        reference = advance_reference(reference, verdict.accuracies)
            else:
                if share := sum(target.coefficients[key] for key in target.merged_box_ids):
                    total = total - np.float32(share) * self._subtract_stable(base, variant)
                tasks = _list_undrifted_tasks(base.table, plan, variant, reference)
                refit_heads = functools.partial(refitter.compute_corrections, task_indices=tasks)
                new_model, verdict = self._find_variant_model(weights, target, total, refit_heads)
            if new_model is None:
                refusals[variant] = f"validation_failed: {verdict.defect}"
            else:
                models[variant] = new_model
        counted, rejected = _divide_updates(plan, refusals, is_skipped=not models)
        if not models:
            reason = "no_examples" if rejected else "no_updates"
            reason = refusals[min(refusals)] if refusals else reason
            return RoundResult(base.table, reason, {}, {}, rejected, gate_accuracies)
        table = VariantTable(_list_variants(base, plan, models, counted), reference)
        return RoundResult(table, None, models, counted, rejected, gate_accuracies)

    def _subtract_stable(self, base: BaseVersion, variant: int) -> FloatArray:
        flatten = self._model.flatten_parameters
        return flatten(base.weights[variant]) - flatten(base.weights[STABLE])

    def _sketch_variant(self, base: BaseVersion, variant: int) -> bytes:
        return encode_sketch(self._subtract_stable(base, variant)[find_input_layer(self._model)])

    def _add_target(
        self,
        plan: RoundPlan,
        base: BaseVersion,
        variant: int,
        summaries: Mapping[str, UpdateSummary],
        parent: int,
        founded_task_indices: tuple[int, ...] | None = None,
    ) -> None:
        tensors = [base.weights[parent][name].ravel() for name in self._model.parameter_shapes]
        model_norm = math.sqrt(sum(float(tensor @ tensor) for tensor in tensors))
        weighting = weight_updates(self._policy, list(summaries.values()), model_norm)
        coefficients = dict(zip(summaries, weighting.coefficients.tolist(), strict=True))
        lengths = {key: coefficients[key] * summary.norm for key, summary in summaries.items()}
        longest = max(lengths, key=lengths.__getitem__)
        runner_up = max((lengths[key] for key in lengths if key != longest), default=0.0)
        is_dominant = lengths[longest] >= max(
            _DOMINANT_SHARE_MIN * sum(lengths.values()), _DOMINANT_RATIO_MIN * runner_up
        )
        plan.targets[variant] = TargetPlan(
            parent,
            coefficients,
            weighting.error_rate,
            weighting.effective_count,
            founded_task_indices,
            longest if is_dominant else None,
            average_error_rates([item.record for item in summaries.values()], weighting.weights),
        )
        is_isolated = len(summaries) < PUBLIC_CONTRIBUTOR_COUNT_MIN
        if founded_task_indices is None:
            private = (item.variant for item in base.table.variants if item.private_box_ids)
            is_isolated &= variant in private
        for box_id, weight, note in zip(
            summaries, weighting.weights.tolist(), weighting.notes, strict=True
        ):
            plan.counted[box_id] = Contribution(
                variant, weight, "isolated" if is_isolated else note
            )

    def _find_stable_model(
        self, weights: Weights, plan: RoundPlan, total: FloatArray, reference: GateReference
    ) -> tuple[NewModel | None, Verdict]:
        """Return the longest step along `total` that the gate accepts, and its last verdict."""
        policy = self._policy
        tolerance = policy.aggregation.gate_tolerance
        if plan.has_variants:
            total = total * policy.variants.stable_step_fraction
            tolerance = min(tolerance, policy.variants.stable_gate_tolerance)
        for step in self._propose_steps(plan.targets[STABLE], total):
            candidate, delta_bytes = apply_step(self._model, policy, weights, step)
            verdict = self.gate.check_accuracy(candidate, reference.best_accuracies, tolerance)
            if verdict.defect is None:
                return NewModel(self._model.serialize(candidate), delta_bytes, STABLE), verdict
        return None, verdict

    def _find_variant_model(
        self,
        parent_weights: Weights,
        target: TargetPlan,
        total: FloatArray,
        refit_heads: Callable[[Weights], FloatArray],
    ) -> tuple[NewModel | None, Verdict]:
        """Return the longest step whose outputs are finite: no gate data describes the drift."""
        model = self._model
        vector = model.flatten_parameters(parent_weights)
        for step in self._propose_steps(target, total):
            step = step + refit_heads(model.replace_parameters(parent_weights, vector + step))
            candidate, delta_bytes = apply_step(model, self._policy, parent_weights, step)
            if (verdict := self.gate.check_finite(candidate)).defect is None:
                return NewModel(model.serialize(candidate), delta_bytes, target.parent), verdict
        return None, verdict

    def _propose_steps(self, target: TargetPlan, total: FloatArray) -> Iterator[FloatArray]:
        count = target.effective_count
        return propose_steps(self._model, self._policy, total, count, target.error_rate)

    def _name_accuracies(self, accuracies: Sequence[float | None]) -> dict[str, float] | None:
        pairs = zip(self._model.spec.task_names, accuracies, strict=True)
        return {name: value for name, value in pairs if value is not None} or None


def _list_undrifted_tasks(
    table: VariantTable, plan: RoundPlan, variant: int, reference: GateReference
) -> list[int]:
    target = plan.targets[variant]
    drifted = target.founded_task_indices
    if drifted is None:
        drifted = next(item.task_indices for item in table.variants if item.variant == variant)
    # With noisy labels, every box reports more errors than the gate's data shows.
    stable_rates = dict(
        enumerate(plan.targets[STABLE].task_error_rates if STABLE in plan.targets else ())
    )
    pairs = zip(target.task_error_rates, reference.accuracies, strict=False)
    return [
        task
        for task, (error_rate, accuracy) in enumerate(pairs)
        if task not in drifted
        and accuracy is not None
        and (error_rate or 0)
        <= max(1 - accuracy, stable_rates.get(task) or 0) + _UNDRIFTED_EXCESS_MAX
    ]


def _divide_updates(
    plan: RoundPlan, refusals: Mapping[int, str], is_skipped: bool
) -> tuple[dict[str, Contribution], dict[str, str]]:
    """Return the counted updates, and the reason for each of the others."""
    counted, rejected = {}, dict(plan.rejected)
    for box_id, contribution in plan.counted.items():
        reason = refusals.get(contribution.variant)
        if reason is None and not is_skipped:
            counted[box_id] = contribution
        elif reason is None or reason == "no_examples":
            rejected[box_id] = "round_skipped" if is_skipped else "no_examples"
        elif plan.targets[contribution.variant].dominant_box_id == box_id:
            rejected[box_id] = "dominated_refused_step"
        else:
            rejected[box_id] = "round_skipped" if is_skipped else "validation_failed"
    return counted, rejected


def _list_variants(
    base: BaseVersion,
    plan: RoundPlan,
    models: Mapping[int, NewModel],
    counted: Mapping[str, Contribution],
) -> tuple[Variant, ...]:
    version = base.version + 1
    variants = {item.variant: item for item in base.table.variants}
    assigned = {key: item.variant for key, item in counted.items() if item.note == "moved"}
    for number in models.keys() - {STABLE}:
        target = plan.targets[number]
        count = sum(coefficient > 0 for coefficient in target.coefficients.values())
        is_private = count < PUBLIC_CONTRIBUTOR_COUNT_MIN
        if target.founded_task_indices is not None:
            assigned |= dict.fromkeys(target.coefficients, number)
            variants[number] = Variant(
                variant=number,
                created_version=version,
                trained_version=version,
                task_indices=target.founded_task_indices,
                private_box_ids=frozenset(target.coefficients) if is_private else None,
            )
        elif target.merged_box_ids:
            assigned |= dict.fromkeys(target.merged_box_ids, number)
            box_ids = frozenset(target.merged_box_ids).union(variants[number].private_box_ids or ())
            variants[number] = replace(
                variants[number], private_box_ids=box_ids if is_private else None
            )
        variants[number] = replace(
            variants[number],
            trained_version=version,
            contributor_count=count,
            error_rates=target.task_error_rates,
        )
    return tuple(
        replace(
            variants[number],
            assigned_box_ids=frozenset(key for key in assigned if assigned[key] == number),
        )
        for number in sorted(variants)
        if number in assigned.values() or not _is_expired(variants[number], version)
    )


def _is_expired(variant: Variant, version: int) -> bool:
    is_private = variant.private_box_ids is not None
    limit = _PRIVATE_UNUSED_VERSION_COUNT_MAX if is_private else _UNUSED_VERSION_COUNT_MAX
    return variant.canary_tag is None and version - variant.trained_version > limit
