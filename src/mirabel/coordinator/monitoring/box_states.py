"""Each box's state, as `mirabel boxes` and the dashboard show it."""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from datetime import datetime, timedelta
from typing import get_args

from mirabel.coordinator.fleet.registry import BoxEntry
from mirabel.coordinator.monitoring.telemetry import BoxRecord, FleetTelemetry, split_usage
from mirabel.learning.variants.cameras import ALL_TASKS_CAMERA
from mirabel.wire.operator import BoxState, BoxSummary, CameraSummary

LATE_DURATION_S = 300.0  # a box is `late` or `hung` for this long afterwards
REFUSAL_RATE_MAX = 0.02
VERSION_LAG_MAX = 2

BOX_STATES: tuple[BoxState, ...] = get_args(BoxState)
_UNREGISTERED = BoxEntry()
# The upload results after which a box has nothing left to teach.
_HEALTHY_RESULTS = frozenset({"uploaded", "nothing_new", "early_round", "canary"})


def classify_boxes(
    telemetry: FleetTelemetry,
    entries: Mapping[str, BoxEntry],
    not_learning_ids: Collection[str],
    version: int,
    now_s: float,
) -> dict[str, BoxState]:
    """Return the state of every box that has reported or is in the registry."""

    def classify_box(box_id: str) -> BoxState:
        record = telemetry.boxes.get(box_id)
        if entries.get(box_id, _UNREGISTERED).revoked:
            return "revoked"
        if record is None:
            return "never_reported"
        if not telemetry.is_reporting(record, now_s):
            return "silent"
        state = _classify_reporting_box(record, box_id in not_learning_ids, version, now_s)
        is_overridden = BOX_STATES.index(state) > BOX_STATES.index("unknown")
        if is_overridden and not telemetry.has_recent_report(record, now_s):
            return "unknown"
        return state

    return {box_id: classify_box(box_id) for box_id in telemetry.boxes.keys() | entries.keys()}


def find_learning_failures(
    records: Iterable[BoxRecord], rejections: Sequence[Mapping[str, str]]
) -> dict[str, str]:
    """Return the latest cause for each box whose training was lost in both of its last rounds.

    `rejections` has the reasons by box of the last two decided rounds.
    """
    failures = {}
    for record in records:
        box_id, results = record.report.box_id, record.upload_results
        if len(results) > 1 and _HEALTHY_RESULTS.isdisjoint(results.values()):
            failures[box_id] = results[max(results)]
        elif len(rejections) > 1 and all(box_id in reasons for reasons in rejections):
            failures[box_id] = rejections[-1][box_id]
    return failures


def count_states(states: Mapping[str, BoxState]) -> dict[BoxState, int]:
    counts = Counter(states.values())
    return {state: counts[state] for state in BOX_STATES}


def _classify_reporting_box(
    record: BoxRecord, is_not_learning: bool, version: int, now_s: float
) -> BoxState:
    if record.report.hang_age_s is not None and record.report.hang_age_s < LATE_DURATION_S:
        return "hung"
    if record.report.serving_version == 0:
        return "not_serving"
    if now_s - record.last_late_s < LATE_DURATION_S:
        return "late"
    if version - record.report.serving_version > VERSION_LAG_MAX:
        return "behind"
    if is_not_learning:
        return "not_learning"
    if record.report.demand.alarm_task_indices:
        return "drifting"
    rates = split_usage(record.rates)
    # Python's sum is several times faster than NumPy's for a few tasks.
    is_refusing = sum(rates.refused.tolist()) > REFUSAL_RATE_MAX * sum(rates.offered.tolist())
    return "refusing" if is_refusing else "serving"


def summarize_cameras(record: BoxRecord, task_names: Sequence[str]) -> tuple[CameraSummary, ...]:
    routes: dict[int | str, str] = {ALL_TASKS_CAMERA: "_all"}
    routes.update(enumerate(task_names))
    return tuple(
        CameraSummary(routes.get(item.id, str(item.id)), item.state, item.variant)
        for item in record.report.drift.cameras
    )


def group_cameras(records: Iterable[BoxRecord], task_names: Sequence[str]) -> dict[str, list[str]]:
    """Return BOX/CAMERA for the cameras in each state other than `ok`."""
    groups: dict[str, list[str]] = {}
    for record in records:
        if any(item.state != "ok" for item in record.report.drift.cameras):
            for item in summarize_cameras(record, task_names):
                groups.setdefault(item.state, []).append(f"{record.report.box_id}/{item.id}")
    return {state: sorted(groups[state]) for state in sorted(groups.keys() - {"ok"})}


def summarize_box(
    box_id: str,
    state: BoxState,
    telemetry: FleetTelemetry,
    entry: BoxEntry | None,
    task_names: Sequence[str],
    now_s: float,
    wall_time: datetime,
) -> BoxSummary:
    record, tags = telemetry.boxes.get(box_id), (entry or _UNREGISTERED).tags
    if record is None:
        return BoxSummary(id=box_id, state=state, tags=tags)
    report, age_s = record.report, now_s - record.received_s
    rates = split_usage(record.rates)
    offered_per_s, labelled = sum(rates.offered.tolist()), sum(report.model_labelled)
    has_rates = state != "revoked" and telemetry.has_current_rates(record, now_s)
    return BoxSummary(
        id=box_id,
        state=state,
        tags=tags,
        version=report.serving_version,
        variant=report.serving_variant,
        last_contact=(wall_time - timedelta(seconds=age_s)).isoformat(timespec="seconds"),
        last_contact_age_s=round(age_s, 1),
        offered_per_s=round(offered_per_s, 1) if has_rates else None,
        refusal_rate=(
            round(sum(rates.refused.tolist()) / offered_per_s, 4)
            if has_rates and offered_per_s
            else None
        ),
        error_rate=round(sum(report.model_wrong) / labelled, 4) if labelled else None,
        label_count=labelled,
        cameras=summarize_cameras(record, task_names),
        alarm_tasks=tuple(
            name
            for index, name in enumerate(task_names)
            if index in report.demand.alarm_task_indices
        ),
        alarm_count=report.drift.alarm_count,
        switch_count=report.drift.switch_count,
        switch_reason=report.drift.switch_reason,
        late_count=None if state == "hung" else report.late_count,  # a hung server counts nothing
        upload_result=report.upload_result,
        software_version=report.software_version,
    )
