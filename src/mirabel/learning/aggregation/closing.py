"""The close of a round in two pure steps, so that the sums between them run where the bytes are.

`RoundCloser.plan_round` needs only summaries. The caller then computes one `sum_updates` for each
of `RoundPlan.list_sums`, and `RoundCloser.finish_round` turns the totals into the next version.
"""

import functools
import itertools
import logging
import math
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from mirabel.common.structs import Message
from mirabel.learning.aggregation.aggregation import apply_step, propose_steps
from mirabel.learning.aggregation.gate import ValidationGate, Verdict
from mirabel.learning.aggregation.head_privacy import (
    changes_columns,
    freeze_columns,
    list_exposed_columns,
)
from mirabel.learning.aggregation.head_refitting import compute_head_corrections
from mirabel.learning.aggregation.influence import (
    assign_shards,
    compute_shard_factors,
    hash_to_shard,
)
from mirabel.learning.aggregation.merging import compute_length_factors, sum_offsets
from mirabel.learning.aggregation.statistics_privacy import can_fold_statistics, fold_statistics
from mirabel.learning.aggregation.weighting import (
    NOTED_FACTOR_MAX,
    compute_model_norm,
    compute_score,
    count_drawn_labels,
    weight_updates,
)
from mirabel.learning.exchange.updates import LabelMark, TrainingRecord, UpdateSummary
from mirabel.learning.exchange.variants import (
    PUBLIC_CONTRIBUTOR_COUNT_MIN,
    STABLE,
    VARIANT_COUNT_MAX,
    GateReference,
    Variant,
    VariantTable,
)
from mirabel.learning.model.backbone import FloatArray, Weights
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.model import Model
from mirabel.learning.policy.policies import Policy
from mirabel.learning.training.pooled_steps import limit_step
from mirabel.learning.variants.lifecycle import (
    RoundUpdates,
    Route,
    Routing,
    advance_variants,
    route_updates,
)

logger = logging.getLogger(__name__)

# Six models run on the probes, each unoptimised and on one thread, and so a few times as slowly.
_PROBE_PASS_FRACTION = 1 / 50
_REFIT_PASS_COUNT_MIN = 0.25  # more rows gain less than the pass that finds a variant harmless
# Fewer labels lack classes, and no box can tell that from its own. A whole model overfits them.
_WHOLE_STEP_LABEL_COUNT = 16
_HARMLESS_TOLERANCE_MIN = 0.005  # a variant is measured once, so its losses do not add up
ZERO_UPDATE_NOTES = ("no_compute", "no_change")  # such an update has a weight, but hides no other


class BaseVersion(NamedTuple):
    version: int
    table: VariantTable
    weights: Mapping[int, Weights]  # by variant; one that no update names need not be loaded
    shares_small_steps: bool | None = None  # the fleet's stored setting; `None` uses the policy's
    serving_counts: Mapping[int, int] = {}  # these two are as in `RoundUpdates`
    rejected_versions: Mapping[str, tuple[int, ...]] = {}


class Contribution(Message, frozen=True):
    variant: int
    weight: float  # before norm clipping; a variant's weights sum to 1 unless all are 0
    note: str | None = None
    task_weights: tuple[float, ...] = ()  # these two are as in `TrainingRecord`
    label_marks: tuple[LabelMark, ...] = ()


class TargetPlan(Message, frozen=True):
    """One model of the next version: its parent plus a step along the sum of its updates."""

    parent: int  # a variant of the base version
    coefficients: dict[str, float]  # by box
    effective_count: float = 1.0
    dominant_box_id: str | None = None
    entry: Variant | None = None  # as in `Route`
    shards: tuple[tuple[str, ...], ...] = ()  # of the boxes of a shared variant
    squared_norm_max: float | None = None  # as in `Weighting`
    sources: dict[str, int] = {}  # noqa: RUF012 (by box: its private variant, if not `parent`)
    # By task. Too few boxes trained them, so they change only if small steps are shared.
    exposed_columns: dict[int, tuple[int, ...]] = {}  # noqa: RUF012
    step_fraction: float = 1.0
    folds_statistics: bool = False  # too few boxes trained them for a public step
    has_exposed_part: bool = False  # as `_list_exposed_part`; only if small steps are shared


class RoundPlan(Message, frozen=True):
    targets: dict[int, TargetPlan]  # by variant
    counted: dict[str, Contribution]  # unless the gate refuses the variant's step
    rejected: dict[str, str]
    has_variants: bool = False  # drifted boxes train variants, so the stable model is protected
    stepless_box_ids: frozenset[str] = frozenset()  # serving left them no compute
    revoked: tuple[Variant, ...] = ()  # as in `Routing`
    shares_small_steps: bool = False
    # By box of 0.4.0: the labels that it has used up, whatever becomes of its update.
    consumed_label_counts: dict[str, int] = {}  # noqa: RUF012 (msgspec copies empty defaults)

    def list_sums(self) -> dict[int, dict[str, float]]:
        """Return each sum's coefficients, by box. A target with no shards has its own number."""
        return {
            _get_sum_key(variant, index): {key: target.coefficients[key] for key in box_ids}
            for variant, target in self.targets.items()
            for index, box_ids in enumerate(target.shards or [target.coefficients])
        }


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
    stepless_box_ids: frozenset[str] = frozenset()  # as in `RoundPlan`
    has_small_part: bool = False  # one or two boxes made a part of a public model's step
    consumed_label_counts: dict[str, int] = field(default_factory=dict)  # as in `RoundPlan`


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

    def get_group(self, box_id: str, record: TrainingRecord) -> tuple[int, bool, int]:
        has_shards = record.variant != STABLE or record.is_novel
        return record.variant, record.is_novel, hash_to_shard(box_id) if has_shards else 0

    def plan_round(self, base: BaseVersion, summaries: Mapping[str, UpdateSummary]) -> RoundPlan:
        has_variants = self._policy.variants.enabled
        stepless = frozenset(key for key, item in summaries.items() if not item.record.step_count)
        consumed = {
            key: sum(item.record.example_counts)
            for key, item in summaries.items()
            if not item.keeps_labels
        }
        plan = RoundPlan({}, {}, {}, has_variants, stepless, consumed_label_counts=consumed)
        contributor_ids = {
            key
            for key, item in summaries.items()
            if _has_step(item) and self.compute_score(item.record)
        }
        updates = RoundUpdates(
            summaries,
            contributor_ids,
            self._policy.variants.resolve_small_steps(base.shares_small_steps),
            base.serving_counts,
            base.rejected_versions,
        )
        routing = route_updates(base.table, base.version + 1, updates, has_variants)
        while exposed_ids := _list_exposed_boxes(self._policy, routing, updates):
            plan.rejected.update(dict.fromkeys(exposed_ids, "too_few_contributors"))
            kept = {key: item for key, item in updates.summaries.items() if key not in exposed_ids}
            updates = updates._replace(summaries=kept)
            routing = route_updates(base.table, base.version + 1, updates, has_variants)
        plan.rejected.update(routing.rejected)
        plan = replace(plan, revoked=routing.revoked, shares_small_steps=updates.shares_small_steps)
        for variant, route in routing.routes.items():
            try:
                self._add_target(plan, base, variant, route, summaries)
            except Exception:
                logger.exception("step_failed", extra={"variant": variant})
                plan.rejected.update(dict.fromkeys(route.box_ids, "step_failed"))
        return plan

    def finish_round(
        self,
        base: BaseVersion,
        plan: RoundPlan,
        totals: Mapping[int, FloatArray],
        variant_budget_s: float = math.inf,
    ) -> RoundResult:
        """`totals` has each of `plan.list_sums()`. One step's failure stops no other.

        The variants share `variant_budget_s` for their measurements on the gate's rows.
        """
        reference = self.gate.create_reference(base.weights[STABLE], base.table.gate_reference)
        variant_count = sum(item.entry is not None for item in plan.targets.values())
        pass_count = self.gate.count_passes(variant_budget_s / max(variant_count, 1))
        models, refusals, entries, accuracies = {}, {}, [*plan.revoked], None
        plan, has_small_part = replace(plan, counted=dict(plan.counted)), False
        for variant, target in plan.targets.items():
            try:
                total, offset = self._add_shards(base, plan, variant, totals, pass_count)
                model, verdict = self._find_step(
                    base, plan, target, total, offset, reference, pass_count
                )
            except Exception as error:
                logger.exception("step_failed", extra={"variant": variant})
                model, verdict = None, Verdict(f"step_failed: {type(error).__name__}")
            if verdict.reference:
                pairs = zip(self._model.spec.task_names, verdict.reference.accuracies, strict=True)
                accuracies = {name: value for name, value in pairs if value is not None} or None
            if model:
                models[variant], reference = model, verdict.reference or reference
                has_small_part |= plan.shares_small_steps and (
                    target.has_exposed_part
                    or changes_columns(self._model, total + offset, target.exposed_columns)
                )
            else:
                refusals[variant] = str(verdict.defect)
            if model and target.entry:
                entries.append(replace(target.entry, is_harmless=verdict.is_harmless))
        box_ids = {key for variant in models for key in plan.targets[variant].coefficients}
        if box_ids <= plan.stepless_box_ids and not any(totals[key].any() for key in models):
            refusals, models = refusals | dict.fromkeys(models, "no_compute"), {}
        counted, rejected = _divide_updates(plan, refusals, is_skipped=not models)
        if not models:
            reason = refusals[min(refusals)] if refusals else min(rejected.values(), default=None)
            return RoundResult(
                base.table,
                reason or "no_updates",
                {},
                {},
                rejected,
                accuracies,
                plan.stepless_box_ids,
                consumed_label_counts=plan.consumed_label_counts,
            )
        parents = [item.parent for item in models.values()]
        table = VariantTable(advance_variants(base.table.variants, entries, parents), reference)
        return RoundResult(
            table,
            None,
            models,
            counted,
            rejected,
            accuracies,
            plan.stepless_box_ids,
            has_small_part,
            plan.consumed_label_counts,
        )

    def _add_target(
        self,
        plan: RoundPlan,
        base: BaseVersion,
        variant: int,
        route: Route,
        all_summaries: Mapping[str, UpdateSummary],
    ) -> None:
        summaries = {box_id: all_summaries[box_id] for box_id in route.box_ids}
        weights = base.weights[route.parent]
        model_norm = compute_model_norm(self._model, weights)
        weighting = weight_updates(self._policy, list(summaries.values()), model_norm)
        coefficients = dict(zip(summaries, weighting.coefficients.tolist(), strict=True))
        lengths = {key: coefficients[key] * summary.norm for key, summary in summaries.items()}
        longest = max(lengths, key=lengths.__getitem__)
        energy = sum(length**2 for length in lengths.values())
        dominant_id = longest if 2 * lengths[longest] ** 2 > energy else None
        # Zero updates come last, so that every shard has an effect to compare.
        ranked_ids = sorted(
            summaries, key=lambda key: -coefficients[key] * _has_step(summaries[key])
        )
        step_count = sum(coefficients[key] > 0 and _has_step(summaries[key]) for key in summaries)
        shards = assign_shards(ranked_ids) if route.entry and step_count > 1 else ()
        is_isolated = route.entry is not None and route.entry.private_box_ids is not None
        is_unrestricted = is_isolated or plan.shares_small_steps
        label_count = sum(count_drawn_labels(self._policy, x.record) for x in summaries.values())
        is_whole_variant = route.entry is not None and not self._model.trains_scales
        plan.targets[variant] = TargetPlan(
            route.parent,
            coefficients,
            weighting.effective_count,
            dominant_id,
            route.entry,
            shards,
            weighting.squared_norm_max,
            sources={
                key: item.record.variant
                for key, item in summaries.items()
                if item.record.variant != route.parent
            },
            exposed_columns=(
                {} if is_isolated else list_exposed_columns(self._model, summaries, coefficients)
            ),
            has_exposed_part=plan.shares_small_steps
            and not is_isolated
            and bool(_list_exposed_part(self._policy, summaries)),
            folds_statistics=not is_unrestricted and can_fold_statistics(route, all_summaries),
            step_fraction=min(label_count / _WHOLE_STEP_LABEL_COUNT, 1) if is_whole_variant else 1,
        )
        notes = ["isolated"] * len(summaries) if is_isolated else weighting.notes
        for box_id, weight, note in zip(summaries, weighting.weights.tolist(), notes, strict=True):
            record = summaries[box_id].record
            is_zero = record.step_count and not (is_isolated or _has_step(summaries[box_id]))
            plan.counted[box_id] = Contribution(
                variant,
                weight,
                "no_change" if is_zero else note,
                record.task_weights,
                record.label_marks,
            )

    def _add_shards(
        self,
        base: BaseVersion,
        plan: RoundPlan,
        variant: int,
        totals: Mapping[int, FloatArray],
        pass_count_max: float,
    ) -> tuple[FloatArray, FloatArray | float]:
        """Return the variant's total and `sum_offsets`. `plan.counted` gets their weights."""
        target, counted = plan.targets[variant], plan.counted
        if not target.shards:
            return totals[variant], 0.0
        sums = [totals[_get_sum_key(variant, index)] for index in range(len(target.shards))]
        weights = np.array([sum(counted[key].weight for key in ids) for ids in target.shards])
        parent, offsets = base.weights[target.parent], []
        for box_ids in target.shards if target.sources else ():
            sources = [(target.sources.get(key), counted[key].weight) for key in box_ids]
            models = [(base.weights[number], weight) for number, weight in sources if number]
            offsets.append(sum_offsets(self._model, parent, models, sums))
        steps = [*map(np.add, sums, offsets)] if offsets else sums
        inputs = self.gate.draw_probes(base.version, _PROBE_PASS_FRACTION * pass_count_max)
        factors = compute_shard_factors(self._model, parent, inputs, steps, weights)
        factors = np.minimum(
            factors, compute_length_factors(self._model, steps, target.folds_statistics)
        )
        scales = (factors / (factors @ weights)).tolist()
        for box_ids, factor, scale in zip(target.shards, factors, scales, strict=True):
            for key in box_ids:
                is_capped = factor < NOTED_FACTOR_MAX and counted[key].note not in ZERO_UPDATE_NOTES
                note = "influence_capped" if is_capped else counted[key].note
                counted[key] = replace(counted[key], weight=counted[key].weight * scale, note=note)
        total = functools.reduce(np.add, map(np.multiply, sums, scales))
        return total, sum(map(np.multiply, offsets, scales), 0.0)

    def _find_step(
        self,
        base: BaseVersion,
        plan: RoundPlan,
        target: TargetPlan,
        total: FloatArray,
        offset: FloatArray | float,
        reference: GateReference,
        pass_count_max: float,
    ) -> tuple[NewModel | None, Verdict]:
        """Return the longest step along `total` that the gate accepts, and the last verdict.

        A variant need only be finite, since no gate data describes its drift. The stable model's
        shortest step is refused only for a loss that a paired test confirms. A variant is not
        harmless if `pass_count_max` leaves no pass to show that.
        """
        if not any(target.coefficients.values()):
            return None, Verdict("no_examples")
        model, policy = self._model, self._policy
        if target.squared_norm_max is not None:
            total = limit_step(total, target.squared_norm_max)
        if target.step_fraction < 1:
            total = total * np.float32(target.step_fraction)
        tolerance = policy.aggregation.gate_tolerance
        if target.entry is None and plan.has_variants:
            total = total * policy.variants.stable_step_fraction
            tolerance = min(tolerance, policy.variants.stable_gate_tolerance)
        stable, parent = base.weights[STABLE], base.weights[target.parent]
        measures_harm = pass_count_max >= 1 + _REFIT_PASS_COUNT_MIN
        refit_pass_count = pass_count_max - measures_harm
        for step in propose_steps(model, policy, total, target.effective_count):
            step = step + offset
            if target.folds_statistics:
                fold_statistics(model, parent, step)
            if not plan.shares_small_steps:
                freeze_columns(model, step, target.exposed_columns)
            # Scales fit one camera's statistics, and no head can repair that for another camera.
            # A private variant with no step keeps its boxes, so it must not change.
            entry = target.entry
            if entry and not model.trains_scales and (step.any() or not entry.private_box_ids):
                moved = model.replace_parameters(parent, model.flatten_parameters(parent) + step)
                step = step + compute_head_corrections(
                    model, self.gate, stable, moved, entry.task_indices, refit_pass_count
                )
            candidate, delta_bytes = apply_step(model, policy, parent, step)
            verdict = self.gate.check_finite(candidate)
            if target.entry is None and verdict.defect is None:
                verdict = self.gate.check_accuracy(candidate, reference, tolerance)
            if verdict.defect is None:
                break
        if verdict.defect and not verdict.may_be_noise:
            return None, verdict._replace(defect=f"validation_failed: {verdict.defect}")
        if target.entry and not model.trains_scales and measures_harm:
            tolerance = max(policy.variants.stable_gate_tolerance, _HARMLESS_TOLERANCE_MIN)
            limits = (target.entry.task_indices, tolerance)
            verdict = Verdict(is_harmless=self.gate.is_harmless(candidate, reference, *limits))
        return NewModel(model.serialize_version(candidate), delta_bytes, target.parent), verdict


def _list_exposed_boxes(policy: Policy, routing: Routing, updates: RoundUpdates) -> set[str]:
    """Return the boxes that are too few in one part of a step that others make public."""
    for route in () if updates.shares_small_steps else routing.routes.values():
        is_public = route.entry is None or route.entry.private_box_ids is None
        if is_public and not can_fold_statistics(route, updates.summaries):
            summaries = {key: updates.summaries[key] for key in route.box_ids}
            if box_ids := _list_exposed_part(policy, summaries):
                return box_ids
    return set()


def _list_exposed_part(policy: Policy, summaries: Mapping[str, UpdateSummary]) -> set[str]:
    """Return the boxes of a part of one step that one or two of more boxes have made.

    Alignment changes only the statistics, and a step on a few labels only the other parameters.
    An update that the weighting overrules hides nothing, nor does a return to the stable scales.
    """
    own = {k: x for k, x in summaries.items() if _has_step(x) and compute_score(policy, x.record)}
    parts = [
        {key for key, x in own.items() if x.norm and not x.record.unlabelled_count},
        {key for key, x in own.items() if x.statistics_norm},
    ]
    if any(item.record.unlabelled_count for item in own.values()):
        weights = weight_updates(policy, [*own.values()], math.inf).weights
        parts[1] &= {*itertools.compress(own, weights)}
    count_min = min(PUBLIC_CONTRIBUTOR_COUNT_MIN, len(own))
    return next((box_ids for box_ids in parts if 0 < len(box_ids) < count_min), set())


def _has_step(summary: UpdateSummary) -> bool:
    return bool(summary.norm or summary.statistics_norm)


def _get_sum_key(variant: int, shard_index: int) -> int:
    return variant + shard_index * (VARIANT_COUNT_MAX + 1)


def _divide_updates(
    plan: RoundPlan, refusals: Mapping[int, str], is_skipped: bool
) -> tuple[dict[str, Contribution], dict[str, str]]:
    """Return the counted updates, and the reason for each of the others."""
    counted, rejected = {}, dict(plan.rejected)
    for box_id, contribution in plan.counted.items():
        reason = refusals.get(contribution.variant, "").partition(":")[0]
        is_dominant = plan.targets[contribution.variant].dominant_box_id == box_id
        if not reason:
            counted[box_id] = contribution
        elif reason == "validation_failed" and is_dominant:
            rejected[box_id] = "dominated_refused_step"
        else:
            rejected[box_id] = "round_skipped" if is_skipped else reason
    return counted, rejected
