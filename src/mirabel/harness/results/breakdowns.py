"""Rates for groups of boxes, surges, drifts, rounds and resources."""

from statistics import median

import msgspec
import numpy as np
from numpy.typing import NDArray

from mirabel.harness.checks.run_check import CheckedRun
from mirabel.harness.events import ALL_TASKS
from mirabel.harness.history.events import Injection, ReplicaObservation, ResourceSample
from mirabel.harness.history.requests import Outcome
from mirabel.harness.history.timeline import select_seconds_within
from mirabel.wire.manifest import Manifest

RESOURCE_NAMES = ("memory_bytes", "descriptor_count", "disk_bytes", "cpu_cores")


class Rates(msgspec.Struct, frozen=True):
    """A rate is `None` if its denominator is 0."""

    offered: int
    bad_answer_rate: float | None
    refusal_rate: float | None
    error_rate: float | None  # wrong / (correct + wrong)


class SurgeResult(msgspec.Struct, frozen=True):
    task: str | None
    start_s: float
    end_s: float
    box_count: int
    offered_per_box_per_s: float
    answered_per_box_per_s: float
    all_tasks: Rates
    tasks: dict[str, Rates]


class VersionError(msgspec.Struct, frozen=True):
    version: int
    answer_count: int
    error_rate: float


class DriftResult(msgspec.Struct, frozen=True):
    task: str
    start_s: float
    end_s: float
    box_count: int
    errors: dict[str, list[VersionError]]  # for "drifted", "surging" and "quiet" boxes


class RoundResult(msgspec.Struct, frozen=True):
    round: int
    status: str
    reason: str | None
    version: int
    time_s: float  # when a replica first showed it as decided
    commit_delay_s: float
    update_count: int
    rejected_count: int
    surging_weight_shares: dict[int, float]  # of each model's average, by variant
    surging_weight_share: float | None  # their mean, weighted by the contributors' requests
    surging_request_share: float | None


class Trend(msgspec.Struct, frozen=True):
    """Medians. The first quarter of a run is left out as warm-up."""

    second_quarter: float
    last_quarter: float
    max: float


def divide_counts(numerator: float, denominator: float) -> float | None:
    return float(numerator / denominator) if denominator else None


def compute_rates(counts: NDArray[np.int64]) -> Rates:
    """Summarize `counts`, whose last axis is the outcome."""
    totals = counts.reshape(-1, len(Outcome)).sum(axis=0)
    offered, correct, wrong = totals.sum(), totals[Outcome.CORRECT], totals[Outcome.WRONG]
    return Rates(
        offered=int(offered),
        bad_answer_rate=divide_counts(offered - correct, offered),
        refusal_rate=divide_counts(totals[Outcome.REFUSED], offered),
        error_rate=divide_counts(wrong, correct + wrong),
    )


def list_injections(checked: CheckedRun, kind: str) -> list[Injection]:
    return [event for event in checked.events.get_events(Injection) if event.kind == kind]


def find_groups(checked: CheckedRun) -> dict[str, NDArray[np.bool_]]:
    """Return box masks: "surging" boxes are in a surge at some time, and the rest are "quiet"."""
    surging = checked.timeline.select_boxes(list_injections(checked, "surge"))
    return {name: mask for name, mask in (("surging", surging), ("quiet", ~surging)) if mask.any()}


def summarize_groups(checked: CheckedRun) -> dict[str, dict[str, Rates]]:
    return {
        group: _compute_task_rates(checked, checked.timeline.sum_outcomes(slice(None), boxes))
        for group, boxes in find_groups(checked).items()
    }


def summarize_surge(checked: CheckedRun, surge: Injection) -> SurgeResult:
    seconds = select_seconds_within(surge.time_s, surge.end_s)
    counts = checked.timeline.sum_outcomes(seconds, checked.timeline.select_boxes([surge]))
    box_seconds = max(len(counts) * len(surge.box_indices), 1)
    if surge.task == ALL_TASKS:
        box_seconds *= len(checked.run.task_names)  # the history has a record for each task
    return SurgeResult(
        task=surge.task,
        start_s=surge.time_s,
        end_s=surge.end_s,
        box_count=len(surge.box_indices),
        offered_per_box_per_s=float(counts.sum() / box_seconds),
        answered_per_box_per_s=float(counts[..., : Outcome.REFUSED].sum() / box_seconds),
        all_tasks=compute_rates(counts),
        tasks=_compute_task_rates(checked, counts),
    )


def summarize_drift(checked: CheckedRun, drift: Injection, task: str) -> DriftResult:
    """Measure each version's error during `drift`, from the seconds in which a box served one."""
    timeline, task_index = checked.timeline, checked.run.task_names.index(task)
    seconds = select_seconds_within(drift.time_s, drift.end_s)
    versions = timeline.max_versions[seconds, :, task_index]
    unmixed = timeline.min_versions[seconds, :, task_index] == versions
    counts = timeline.counts[seconds, :, task_index]
    errors = {}
    for group, boxes in (
        {"drifted": timeline.select_boxes([drift])} | find_groups(checked)
    ).items():
        cells = unmixed & boxes
        served, indices = np.unique(versions[cells], return_inverse=True)
        wrong = np.bincount(indices, counts[..., Outcome.WRONG][cells])
        answered = wrong + np.bincount(indices, counts[..., Outcome.CORRECT][cells])
        errors[group] = [
            VersionError(int(version), int(answer_count), float(wrong_count / answer_count))
            for version, answer_count, wrong_count in zip(served, answered, wrong, strict=True)
            if answer_count
        ]
    return DriftResult(task, drift.time_s, drift.end_s, len(drift.box_indices), errors)


def summarize_rounds(checked: CheckedRun) -> list[RoundResult]:
    results, start_s = [], 0.0
    polls = [
        (poll.time_s, poll.status.fleet.round)
        for poll in checked.events.get_events(ReplicaObservation)
        if poll.status and poll.status.fleet
    ]
    for event in checked.events.get_first_manifests().values():
        manifest = event.manifest
        later_times_s = (time_s for time_s, open_round in polls if open_round > manifest.round)
        decided_s = min(event.time_s, next(later_times_s, event.time_s))
        end_s = decided_s - manifest.commit_delay_s
        surging = checked.timeline.select_boxes(
            surge
            for surge in list_injections(checked, "surge")
            if min(surge.end_s, end_s) - max(surge.time_s, start_s) > 2
        )
        surging_ids = {checked.run.box_ids[index] for index in np.flatnonzero(surging)}
        offered = checked.timeline.counts[select_seconds_within(start_s, end_s)].sum(axis=(0, 2, 3))
        request_counts = dict(zip(checked.run.box_ids, offered.tolist(), strict=True))
        weight_shares, weight_share = _compute_weight_shares(manifest, surging_ids, request_counts)
        request_share = divide_counts(offered[surging].sum(), offered.sum())
        results.append(
            RoundResult(
                round=manifest.round,
                status=manifest.status,
                reason=manifest.reason,
                version=manifest.version,
                time_s=decided_s,
                commit_delay_s=manifest.commit_delay_s,
                update_count=len(manifest.updates),
                rejected_count=len(manifest.rejected),
                surging_weight_shares=weight_shares if surging_ids else {},
                surging_weight_share=weight_share if surging_ids else None,
                surging_request_share=request_share if surging_ids else None,
            )
        )
        start_s = end_s
    return results


def _compute_weight_shares(
    manifest: Manifest, box_ids: set[str], request_counts: dict[str, int]
) -> tuple[dict[int, float], float | None]:
    """Return the share of `box_ids` in each variant's average, and the mean of those shares."""
    shares, weighted_sum, request_total = {}, 0.0, 0
    for variant in sorted({update.variant for update in manifest.updates if update.weight}):
        weights = {item.box_id: item.weight for item in manifest.updates if item.variant == variant}
        weight = sum(weight for box_id, weight in weights.items() if box_id in box_ids)
        shares[variant] = weight / sum(weights.values())
        request_count = sum(request_counts.get(box_id, 0) for box_id in weights)
        weighted_sum += request_count * shares[variant]
        request_total += request_count
    return shares, divide_counts(weighted_sum, request_total)


def group_resource_samples(checked: CheckedRun) -> dict[str, list[ResourceSample]]:
    groups: dict[str, list[ResourceSample]] = {}
    for sample in checked.events.get_events(ResourceSample):
        groups.setdefault(sample.group, []).append(sample)
    return groups


def summarize_resources(checked: CheckedRun) -> dict[str, dict[str, Trend]]:
    trends = {}
    for group, samples in group_resource_samples(checked).items():
        if quarter := len(samples) // 4:
            series = {name: [getattr(s, name) for s in samples] for name in RESOURCE_NAMES}
            trends[group] = {
                name: Trend(
                    median(values[quarter : 2 * quarter]), median(values[-quarter:]), max(values)
                )
                for name, values in series.items()
            }
    return trends


def _compute_task_rates(checked: CheckedRun, counts: NDArray[np.int64]) -> dict[str, Rates]:
    names = checked.run.task_names
    return {name: compute_rates(counts[:, index]) for index, name in enumerate(names)}
