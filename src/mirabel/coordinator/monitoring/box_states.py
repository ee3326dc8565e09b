"""Each box's state, as `mirabel boxes` and the dashboard show it."""

import functools
import heapq
import math
from collections.abc import Collection, Mapping, Sequence
from datetime import datetime
from typing import get_args

import numpy as np

from mirabel.coordinator.fleet.mismatches import LISTED_ID_COUNT_MAX, format_ids
from mirabel.coordinator.monitoring.live_errors import read_counts
from mirabel.coordinator.monitoring.report_batches import (
    BOX_COUNTER_COUNT,
    FAULTY_CAMERA_STATES,
    NO_RESULT,
    TASK_COUNTER_COUNT,
    Vector,
    compute_checksum,
)
from mirabel.coordinator.monitoring.telemetry import LATE_DURATION_S, FleetTelemetry, Indices, Mask
from mirabel.learning.variants.cameras import ALL_TASKS_CAMERA
from mirabel.wire.boxes import CameraStatus, Report
from mirabel.wire.operator import BoxState, BoxSummary, CameraSummary

REFUSAL_RATE_MAX = 0.02
VERSION_LAG_MAX = 2

BOX_STATES: tuple[BoxState, ...] = get_args(BoxState)
# The upload results after which a box has nothing left to teach.
_HEALTHY_RESULTS = ("uploaded", "nothing_new", "early_round", "canary", "not_invited")


def classify_boxes(
    telemetry: FleetTelemetry, not_learning_ids: Collection[str], version: int, now_s: float
) -> Indices:
    """Return each row's index in `BOX_STATES`."""
    records, statuses = telemetry.records, telemetry.statuses
    offered, refused = _sum_task_rates(telemetry.rates)
    conditions: dict[BoxState, Mask] = {  # the first that holds applies
        "revoked": records["is_revoked"],
        "never_reported": ~telemetry.has_reported,
        "silent": ~telemetry.find_reporting(now_s),
        "hung": statuses["hang_age_s"] < LATE_DURATION_S,
        "not_serving": statuses["version"] == 0,
        "late": now_s - records["last_late_s"] < LATE_DURATION_S,
        "unknown": ~telemetry.find_recently_heard(now_s),
        "behind": version - statuses["version"] > VERSION_LAG_MAX,
        "not_learning": telemetry.select_boxes(not_learning_ids),
        "drifting": statuses["has_alarm"],
        "refusing": refused > REFUSAL_RATE_MAX * offered,
        "camera_fault": _find_camera_faults(telemetry),
    }
    choices = [BOX_STATES.index(state) for state in conditions]
    return np.select(list(conditions.values()), choices, BOX_STATES.index("serving"))


def _find_camera_faults(telemetry: FleetTelemetry) -> Mask:
    """A box whose cameras are all absent has none, since every idle bus looks like that."""
    counts = count_box_cameras(telemetry)
    unusable_counts = counts["frozen"] + counts["blank"] + counts["corrupt"]
    is_sending = counts["ok"] + counts["drifted"] > 0
    has_fault: Mask = (unusable_counts > 0) | (is_sending & (counts["absent"] > 0))
    return has_fault


def find_learning_failures(
    telemetry: FleetTelemetry, is_reporting: Mask, rejections: Sequence[Mapping[str, str]]
) -> dict[str, str]:
    """Return the latest cause for each box whose training was lost in both of its last rounds.

    `rejections` has the reasons by box of the last two decided rounds.
    """
    failures = {}
    if len(rejections) > 1:
        box_ids = [key for key in rejections[-1] if key in rejections[0]]
        reporting_ids = telemetry.box_ids[telemetry.select_boxes(box_ids) & is_reporting]
        failures = {box_id: rejections[-1][box_id] for box_id in reporting_ids}
    healthy = [NO_RESULT, *(compute_checksum(name.encode()) for name in _HEALTHY_RESULTS)]
    results, previous_results = telemetry.statuses["result"], telemetry.records["previous_result"]
    mask = is_reporting & ~np.isin(results, healthy) & ~np.isin(previous_results, healthy)
    causes = map(telemetry.get_result_name, results[mask].tolist())
    return failures | dict(zip(telemetry.box_ids[mask], causes, strict=True))


def count_states(states: Indices) -> dict[BoxState, int]:
    counts = np.bincount(states, minlength=len(BOX_STATES))
    return dict(zip(BOX_STATES, counts.tolist(), strict=True))


def summarize_cameras(
    cameras: Sequence[CameraStatus], task_names: Sequence[str]
) -> tuple[CameraSummary, ...]:
    routes: dict[int | str, str] = {ALL_TASKS_CAMERA: "_all"}
    routes.update(enumerate(task_names))
    return tuple(
        CameraSummary(routes.get(item.id, str(item.id)), item.state, item.variant)
        for item in cameras
    )


def count_box_cameras(telemetry: FleetTelemetry) -> dict[str, Indices]:
    """Count each box's cameras by state."""
    faulty = telemetry.statuses["camera_counts"].T.astype(np.intp)
    healthy = telemetry.statuses["camera_count"] - faulty.sum(axis=0)
    return {"ok": healthy} | dict(zip(FAULTY_CAMERA_STATES, faulty, strict=True))


def count_cameras(telemetry: FleetTelemetry, is_reporting: Mask) -> dict[str, int]:
    """Count the reporting boxes' cameras by state."""
    counts = count_box_cameras(telemetry)
    return {state: int(column @ is_reporting) for state, column in counts.items()}


def list_camera_warnings(
    telemetry: FleetTelemetry, is_reporting: Mask, task_names: Sequence[str]
) -> list[str]:
    """Name the first cameras, as BOX/CAMERA, in each state other than `ok`."""
    warnings, counts = [], telemetry.statuses["camera_counts"] * is_reporting[:, None]
    for state, column in zip(FAULTY_CAMERA_STATES, counts.T, strict=True):
        box_ids = heapq.nsmallest(LISTED_ID_COUNT_MAX, telemetry.box_ids[column > 0].tolist())
        camera_ids = [
            f"{box_id}/{item.id}"
            for box_id in box_ids
            if (report := telemetry.get_report(telemetry.indices[box_id]))
            for item in summarize_cameras(report.drift.cameras, task_names)
            if item.state == state
        ]
        if camera_ids:
            warnings.append(f"cameras are {state}: {format_ids(camera_ids, int(column.sum()))}")
    return warnings


def list_load_warnings(telemetry: FleetTelemetry, is_reporting: Mask) -> list[str]:
    """Name the boxes that cannot load a model, and give the first one's error."""
    box_ids = telemetry.box_ids[is_reporting & (telemetry.statuses["failed_version"] > 0)].tolist()
    report = telemetry.get_report(telemetry.indices[min(box_ids)]) if box_ids else None
    if report is None or (failure := report.load_failure) is None:
        return []
    variant = f", variant {failure.variant}" if failure.variant else ""
    return [
        f"boxes cannot load a model: {format_ids(box_ids)}. "
        f"{report.box_id}, version {failure.version}{variant}: {failure.error}"
    ]


def summarize_boxes(
    telemetry: FleetTelemetry,
    indices: Indices,
    states: Indices,
    task_names: Sequence[str],
    now_s: float,
    wall_time: datetime,
    tags: Sequence[dict[str, str]],
) -> list[BoxSummary]:
    """`states` and `tags` are those of the rows at `indices`."""
    ages_s = now_s - telemetry.records["received_s"][indices]
    offered, refused = _sum_task_rates(telemetry.rates[indices])
    columns = (
        states,
        ages_s.round(1),
        np.floor(wall_time.timestamp() - ages_s),
        telemetry.find_current_rates(now_s)[indices],
        offered.round(1),
        np.divide(refused, offered, out=np.full(len(indices), np.nan), where=offered > 0).round(4),
    )
    # Most boxes share their second and their cameras' states with thousands of others.
    format_time = functools.cache(
        lambda time_s: datetime.fromtimestamp(time_s, wall_time.tzinfo).isoformat()
    )
    describe_cameras = functools.cache(lambda cameras: summarize_cameras(cameras, task_names))
    name_tasks = functools.cache(
        lambda alarms: tuple(name for index, name in enumerate(task_names) if index in alarms)
    )

    def summarize_box(
        index: int, box_id: str, box_tags: dict[str, str], values: Sequence[float]
    ) -> BoxSummary:
        state_index, age_s, contact_s, has_rates, offered_per_s, refusal_rate = values
        state = BOX_STATES[int(state_index)]
        if (report := telemetry.get_report(index)) is None:
            return BoxSummary(id=box_id, state=state, tags=box_tags)
        (labelled, wrong), has_rates = _count_labels(report), has_rates and state != "revoked"
        return BoxSummary(
            id=box_id,
            state=state,
            tags=box_tags,
            version=report.serving_version,
            variant=report.serving_variant,
            last_contact=format_time(contact_s),
            last_contact_age_s=age_s,
            offered_per_s=offered_per_s if has_rates else None,
            refusal_rate=refusal_rate if has_rates and not math.isnan(refusal_rate) else None,
            error_rate=round(wrong / labelled, 4) if labelled else None,
            label_count=labelled,
            cameras=describe_cameras(report.drift.cameras),
            alarm_tasks=name_tasks(report.demand.alarm_task_indices),
            alarm_count=report.drift.alarm_count,
            switch_count=report.drift.switch_count,
            switch_reason=report.drift.switch_reason,
            late_count=None if state == "hung" else report.late_count,  # a hung server counts none
            load_failure=report.load_failure,
            upload_result=report.upload_result,
            software_version=report.software_version,
        )

    box_ids, rows = telemetry.box_ids[indices].tolist(), np.column_stack(columns).tolist()
    return list(map(summarize_box, indices.tolist(), box_ids, tags, rows))


def _count_labels(report: Report) -> tuple[int, int]:
    """Return the labels and the wrong answers of the models that the box's cameras use."""
    variants = {item.variant for item in report.drift.cameras if item.state != "absent"}
    if not report.serving_variant or not variants:
        return sum(report.model_labelled), sum(report.model_wrong)
    counts = read_counts(report)
    rows = [counts.get((report.serving_version, variant), ((), ())) for variant in variants]
    return sum(sum(row[0]) for row in rows), sum(sum(row[1]) for row in rows)


def _sum_task_rates(rates: Vector) -> tuple[Vector, Vector]:
    """Return each box's offered and refused rows per second."""
    offered, refused = (
        sum(rates.T[start::TASK_COUNTER_COUNT], np.zeros(len(rates)))
        for start in (BOX_COUNTER_COUNT, BOX_COUNTER_COUNT + 1)
    )
    return offered, refused
