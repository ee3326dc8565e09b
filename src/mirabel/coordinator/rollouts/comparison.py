"""Decides whether a canary is clearly worse than the stable model. It does no I/O.

The unit of evidence is the box, since its cameras, load and labels affect all of its answers. Each
member is compared with other boxes under the same conditions, and with its own earlier rate.
journal/staged-rollouts.md has the alternatives, and the simulation that set the constants.
"""

import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from mirabel.coordinator.rollouts.evidence import (
    BAD,
    CANARY,
    CONDITION,
    COUNT,
    EARLIER,
    FIRST_TASK,
    LOADS,
    REFUSALS,
    STABLE_MODEL,
    Counts,
)
from mirabel.wire.rollouts import CanaryStatus, Comparison, Verdict

Vector = NDArray[np.float64]

WORSE_DEVIATION_COUNT = 4.0  # high, since the test is repeated throughout a stage
PASS_ERROR_MAX = 0.04  # the sampling error at which a rate is known well enough to pass
PRIOR_COUNT = 10.0  # the weight of the other boxes' rate in a box's earlier rate
CONDITION_RATIO_MIN, CONDITION_RATIO_MAX = 0.9, 1.5  # of a comparable box's to a member's
LEVELS_PER_OCTAVE = 4  # members are grouped by their conditions
FAULT_MARGIN = 0.3  # a box that was this far above the others is no evidence about a model
OTHER_BOX_COUNT_MAX = 2000  # a sample bounds the time on the event loop
TASK_SHARE_MIN = 0.1  # a task with less of the labels can stop a stage, but need not pass
BUSY_QUANTILE = 0.75
LOAD_RATIO_MIN = (
    0.25  # of the busiest member's load to the other boxes' median, for a stage to pass
)
_NO_ROWS = np.zeros((0, 7))
_EXACT_COUNT = 1e9  # the observations of a rate that has no sampling error


class Metric(NamedTuple):
    margin: float  # a smaller increase of the rate is tolerated
    count_min: int
    deviation_min: float  # between boxes; a few boxes would give too low an estimate
    is_sampled: bool = True  # false if a box's observations all repeat one event
    accepts_earlier: bool = False  # whether earlier counts may replace comparable other boxes
    is_uniform: bool = False  # whether a bad model raises it on every box


ERROR = Metric(margin=0.05, count_min=30, deviation_min=0.03, is_uniform=True)
REFUSAL = Metric(margin=0.02, count_min=100, deviation_min=0.03, accepts_earlier=True)
LOAD = Metric(margin=0.05, count_min=5, deviation_min=0.15, is_sampled=False)


class _Estimate(NamedTuple):
    """Of the increase in the rate that the canary causes."""

    increase: float
    error: float  # the standard error
    sampling_error: float  # the part that more observations on the same boxes would remove


def assess_canary(
    counts: Counts,
    task_names: Sequence[str],
    box_count: int,
    new_tasks: Mapping[int, float | None] | None = None,
) -> CanaryStatus:
    """`counts` is the table of `evidence`. `box_count` is passed through.

    `new_tasks` has, by the index of each task that the stable model lacks, the canary's error on
    the gate's data. That stands in for other boxes.
    """
    gate_rates = {FIRST_TASK + index: rate for index, rate in (new_tasks or {}).items()}
    metrics = [("failed loads", LOAD), ("refusals", REFUSAL)]
    metrics += [(f"{name} error", ERROR) for name in task_names[: counts.shape[1] - FIRST_TASK]]
    is_member = counts[:, :, CANARY, COUNT].sum(axis=1) > 0
    results = [
        _compare_rates(name, metric, counts[:, index], is_member, gate_rates.get(index))
        for index, (name, metric) in enumerate(metrics)
    ]
    comparisons = [item for item, _ in results]
    label_counts = counts[:, FIRST_TASK:, STABLE_MODEL:, COUNT].sum(axis=(0, 2))
    is_required = [True, True, *(label_counts >= TASK_SHARE_MIN * label_counts.sum())]
    undecided = [
        index
        for index, (item, is_suspect) in enumerate(results)
        if item.verdict == "undecided" and (is_required[index] or is_suspect)
    ]
    verdict: Verdict = "undecided"
    if worse := [item for item in comparisons if item.verdict == "worse"]:
        verdict, reason = "worse", "; ".join(map(_format_rates, worse))
    elif not undecided and _are_members_idle(counts[:, REFUSALS]):
        reason = "its boxes have far less load than the others, so its speed is unknown"
    elif not undecided:
        verdict, reason = (
            "passed",
            "its refusals, failed loads and error on labelled tasks are no worse",
        )
    elif not label_counts.any() and not {LOADS, REFUSALS}.intersection(undecided):
        reason = "no labels have arrived, so its error is unknown"
    else:
        reason = "too little evidence: " + "; ".join(
            _format_rates(comparisons[index]) for index in undecided
        )
    shown = tuple(x for index, x in enumerate(comparisons) if x.count or index not in gate_rates)
    return CanaryStatus(verdict=verdict, reason=reason, box_count=box_count, comparisons=shown)


def find_informative(counts: Counts) -> NDArray[np.bool_]:
    """Select the boxes with ordinary rates on the stable model, and labels if any has them."""
    totals = counts[:, :, :CANARY].sum(axis=2)
    rates = totals[..., BAD] / np.maximum(totals[..., COUNT], 1)
    is_ordinary: NDArray[np.bool_] = (rates[:, :FIRST_TASK] < REFUSAL.margin).all(axis=1)
    labels = totals[:, FIRST_TASK:].sum(axis=1)
    if not (is_labelled := labels[:, COUNT] >= ERROR.count_min).any():
        return is_ordinary
    errors = labels[:, BAD] / np.maximum(labels[:, COUNT], 1)
    is_ordinary &= is_labelled & (errors < np.median(errors[is_labelled]) + FAULT_MARGIN / 2)
    return is_ordinary


def find_busiest(counts: Counts, is_candidate: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Select the quarter of the candidates with the highest load, which shows a slow model."""
    loads = _compute_loads(counts[:, REFUSALS, :CANARY].sum(axis=1))
    load_min = np.quantile(loads[is_candidate], BUSY_QUANTILE) if is_candidate.any() else 0.0
    is_busy: NDArray[np.bool_] = is_candidate & (loads >= load_min)
    return is_busy


def _are_members_idle(refusals: Counts) -> bool:
    member_loads, loads = (_compute_loads(refusals[:, period]) for period in (CANARY, STABLE_MODEL))
    other_loads = loads[(loads > 0) & (member_loads == 0)]
    return bool(len(other_loads) and member_loads.max() < LOAD_RATIO_MIN * np.median(other_loads))


def _compute_loads(refusals: Counts) -> Vector:
    """Return each box's offered rate, or 0 if it had no request."""
    loads: Vector = refusals[:, CONDITION] / np.maximum(refusals[:, COUNT], 1)
    return loads


def _format_rates(item: Comparison) -> str:
    unit = {"failed loads": "reports", "refusals": "requests"}.get(item.name, "labels")
    canary, others = (
        f"no {unit}" if rate is None else f"{rate:.1%} of {count:,} {unit}"
        for rate, count in ((item.rate, item.count), (item.other_rate, item.other_count))
    )
    if item.other_rate is not None and not item.other_count:
        return f"{item.name} {canary}, against {item.other_rate:.1%} on the gate's data"
    return f"{item.name} {canary}, against {others} on comparable boxes"


def _compare_rates(
    name: str,
    metric: Metric,
    counts: Counts,
    is_member: NDArray[np.bool_],
    gate_rate: float | None,
) -> tuple[Comparison, bool]:
    """Also return whether the canary seems worse, if not clearly."""

    def sample_boxes(mask: NDArray[np.bool_]) -> Vector:
        indices = np.flatnonzero(mask)
        return counts[indices[:: len(indices) // OTHER_BOX_COUNT_MAX + 1]].astype(float)

    members = counts[counts[:, CANARY, COUNT] > 0].astype(float)
    members = np.stack([members[:, EARLIER] + members[:, STABLE_MODEL], members[:, CANARY]], 1)
    others = sample_boxes(~is_member & (counts[:, STABLE_MODEL, COUNT] > 0))[:, :CANARY]
    earlier = sample_boxes((counts[:, EARLIER, COUNT] > 0) & metric.accepts_earlier)[:, EARLIER]
    if gate_rate is not None:  # as one box, with ordinary cameras and no sampling error
        others = np.array([[[0, 0, 0], [_EXACT_COUNT, gate_rate * _EXACT_COUNT, _EXACT_COUNT]]])
    rows, is_compared = _measure_members(metric, members, others, earlier)
    verdict: Verdict = "undecided"
    is_suspect = False
    if rows[:, 0].sum() >= metric.count_min:
        trimmed = _combine_members(rows[_omit_worst_box(metric, *rows.T[:3])])
        # The worst box may be the only one whose load or hardware shows the defect.
        increase, _, sampling_error = trimmed if metric.is_uniform else _combine_members(rows)
        is_suspect = increase > max(metric.margin, 2 * sampling_error)
        if trimmed.increase > max(metric.margin, WORSE_DEVIATION_COUNT * trimmed.error):
            verdict = "worse"
        elif sampling_error <= PASS_ERROR_MAX and increase + sampling_error < metric.margin:
            is_suspect = metric.is_sampled and _has_risen(metric, members, others)
            verdict = "undecided" if is_suspect else "passed"
    canary, other = members[:, 1].sum(axis=0), others[is_compared, 1].sum(axis=0)
    if canary[COUNT] and rows[:, 0].sum() < metric.count_min:
        # Too few for a verdict, but a rare task's few wrong answers must still stop a stage.
        stable = counts[:, :CANARY].sum(axis=(0, 1), dtype=float)
        rate = (stable[BAD] + 1) / (stable[COUNT] + 2)
        if gate_rate is not None or not stable[COUNT]:
            rate = min(max(gate_rate or 0.0, 0.01), 0.99)
        sampling_error = math.sqrt(rate * (1 - rate) / canary[COUNT])
        is_suspect = canary[BAD] / canary[COUNT] - rate > max(metric.margin, 2 * sampling_error)
    comparison = Comparison(
        name=name,
        verdict=verdict,
        count=int(canary[COUNT]),
        rate=float(canary[BAD] / canary[COUNT]) if canary[COUNT] else None,
        other_count=int(other[COUNT]),
        other_rate=float(other[BAD] / other[COUNT]) if other[COUNT] else None,
    )
    if gate_rate is not None:
        comparison = replace(comparison, other_count=0, other_rate=gate_rate)
    return comparison, is_suspect


def _has_risen(metric: Metric, members: Vector, others: Vector) -> bool:
    """Return whether the members' rates rose clearly more than the lower quartile of `others`.

    A member can get much worse, and still not exceed boxes with harder cameras, a surge or a fault.
    Only boxes whose own conditions have not become harder count.
    """

    def measure_rises(boxes: Vector) -> tuple[Vector, Vector]:
        boxes = boxes[(boxes[..., COUNT] >= metric.count_min).all(axis=1)]
        conditions = boxes[..., CONDITION] / boxes[..., COUNT]
        boxes = boxes[conditions[:, 1] <= CONDITION_RATIO_MAX * conditions[:, 0]]
        rates = boxes[..., BAD] / boxes[..., COUNT]
        variances = (np.maximum(rates * (1 - rates), 0.01) / boxes[..., COUNT]).sum(axis=1)
        return rates[:, 1] - rates[:, 0], variances

    (rises, variances), (other_rises, _) = measure_rises(members), measure_rises(others)
    if not len(rises):
        return False
    common_rise = np.sort(other_rises)[len(other_rises) // 4] if len(other_rises) else 0.0
    rise = np.median(rises) - max(common_rise, 0.0)
    return bool(rise > max(metric.margin, 2 * math.sqrt(variances.mean() / len(rises))))


def _measure_members(
    metric: Metric, members: Vector, others: Vector, earlier: Vector
) -> tuple[Vector, NDArray[np.bool_]]:
    """`members` and `others` have each box's earlier and present counts.

    Return the rows of `_measure_group`, and which of `others` were comparable with a member.
    """
    is_compared = np.full(len(others), not len(members))
    conditions = members[:, 1, CONDITION] / members[:, 1, COUNT]
    levels = np.floor(LEVELS_PER_OCTAVE * np.log2(conditions))
    groups = []
    for level in np.unique(levels):
        group, condition = members[levels == level], conditions[levels == level].mean()
        is_comparable = _find_comparable(metric, others[:, 1], condition)
        is_compared |= is_comparable
        controls = others[is_comparable]
        if not len(controls):
            controls = earlier[_find_comparable(metric, earlier, condition), None].repeat(2, 1)
            controls[:, 0] = 0
        if not len(controls):
            if _compute_rate(group[:, 1]) >= metric.margin:
                continue  # their conditions may explain it
            controls = np.array([[[0, 0, 0], [_EXACT_COUNT, 0, 0]]], float)  # no rate is below zero
        groups.append(_measure_group(metric, group, controls, level))
    return np.concatenate([_NO_ROWS, *groups]), is_compared


def _combine_members(rows: Vector) -> _Estimate:
    _, increases, variances, sampling_variances, *control_variances, row_levels = rows.T
    weights = 1 / variances / np.sum(1 / variances)
    # The members of a group share the error of its controls' mean.
    _, first_indices, group_indices = np.unique(row_levels, return_index=True, return_inverse=True)
    group_weights = np.bincount(group_indices, weights)
    error, sampling_error = (
        math.sqrt(weights**2 @ own + group_weights**2 @ shared[first_indices])
        for own, shared in zip((variances, sampling_variances), control_variances, strict=True)
    )
    return _Estimate(float(weights @ increases), error, sampling_error)


def _find_comparable(metric: Metric, counts: Vector, condition: float) -> NDArray[np.bool_]:
    """Select the boxes with the mildest conditions that are about as hard as `condition`."""
    conditions = counts[:, CONDITION] / counts[:, COUNT]
    is_as_hard = conditions >= CONDITION_RATIO_MIN * condition
    mildest = max(conditions.min(initial=np.inf, where=is_as_hard), condition)
    for mask in (is_as_hard & (conditions <= CONDITION_RATIO_MAX * mildest), is_as_hard):
        if counts[mask, COUNT].sum() >= metric.count_min:
            return mask
    return np.zeros(len(counts), bool)


def _measure_group(metric: Metric, members: Vector, controls: Vector, level: float) -> Vector:
    """Return a row for each member: its count, its increase, that value's variance and sampling
    variance, both of these for the controls' mean, and `level`.
    """
    rate = _compute_rate(controls[:, 1])
    # An outlier would set the rate that it is compared with.
    excesses, variances, _ = _measure_excesses(metric, controls, rate, rate)
    variances += metric.deviation_min**2
    controls = controls[_omit_worst_box(metric, controls[:, 1, COUNT], excesses, variances)]
    rate = _compute_rate(controls[:, 1])
    excesses, variances, sampling = _measure_excesses(metric, controls, rate, rate)
    weights = 1 / (variances + metric.deviation_min**2)
    residuals = (excesses - np.average(excesses, weights=weights)) ** 2 - variances
    between_variance = max(np.average(residuals, weights=weights**2), metric.deviation_min**2)
    weights = 1 / (variances + between_variance)
    mean_variance = 1 / weights.sum()
    weights *= mean_variance
    shared = np.array([mean_variance, weights**2 @ sampling, level])
    mean = weights @ excesses
    earlier = members[:, 0]
    members = members[earlier[:, BAD] <= (rate + FAULT_MARGIN) * (earlier[:, COUNT] + PRIOR_COUNT)]
    if not len(members):
        return _NO_ROWS
    common_rate = (rate + _compute_rate(members[:, 1])) / 2
    excesses, variances, sampling = _measure_excesses(metric, members, rate, common_rate)
    own = (members[:, 1, COUNT], excesses - mean, variances + between_variance, sampling)
    return np.column_stack([*own, np.tile(shared, (len(members), 1))])


def _measure_excesses(
    metric: Metric, boxes: Vector, rate: float, noise_rate: float
) -> tuple[Vector, Vector, Vector]:
    """Return by how much each box exceeds both `rate` and its earlier rate, and the variance of
    that with and without the earlier rate's.
    """
    earlier, present = boxes[:, 0], boxes[:, 1]
    prior_count = PRIOR_COUNT if metric.is_sampled else 1e-6
    earlier_count = earlier[:, COUNT] + prior_count
    earlier_rates = (earlier[:, BAD] + prior_count * rate) / earlier_count
    excesses = present[:, BAD] / present[:, COUNT] - np.maximum(earlier_rates, rate)
    unit_variance = max(noise_rate * (1 - noise_rate), 0.01) * metric.is_sampled
    sampling = unit_variance / present[:, COUNT]
    if not metric.is_sampled:  # a failure that a retry soon ends must not count fully
        excesses *= np.minimum(present[:, COUNT] / metric.count_min, 1)
    return excesses, sampling + unit_variance * earlier[:, COUNT] / earlier_count**2, sampling


def _omit_worst_box(
    metric: Metric, counts: Vector, excesses: Vector, variances: Vector
) -> NDArray[np.bool_]:
    """One box may be faulty. It is kept only if the others have few observations beside it."""
    mask: NDArray[np.bool_] = np.arange(len(counts)) != np.argmax(excesses / variances)
    count_min = min(metric.count_min, counts.sum() / 3)
    return mask if counts[mask].sum() >= count_min else np.ones(len(counts), bool)


def _compute_rate(counts: Vector) -> float:
    return float(counts[:, BAD].sum() / counts[:, COUNT].sum())
