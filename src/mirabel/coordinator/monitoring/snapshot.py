"""The dashboard's data. A viewer may read it, so it holds aggregates and names no box."""

from collections import Counter
from dataclasses import asdict
from typing import Any

import numpy as np

from mirabel.coordinator.monitoring.assets import encode_series
from mirabel.coordinator.monitoring.box_states import count_cameras, count_states
from mirabel.coordinator.monitoring.metrics import count_boxes_by_lag
from mirabel.coordinator.monitoring.monitor import SAMPLE_INTERVAL_S, FleetMonitor, FleetSample
from mirabel.coordinator.monitoring.report_batches import NO_RESULT, Vector
from mirabel.coordinator.monitoring.telemetry import (
    LATE_DURATION_S,
    Usage,
    count_values,
    resize_counts,
)
from mirabel.coordinator.replication.witness import remove_witness_id
from mirabel.wire.operator import ReplicaStatus

UPLOAD_RESULT_COUNT_MAX = 6


def build_snapshot(monitor: FleetMonitor) -> dict[str, Any]:
    now_s, status = monitor.clock(), monitor.get_status()
    is_reporting = monitor.find_reporting()
    results = monitor.telemetry.statuses["result"][is_reporting]
    current = monitor.sample_fleet(now_s)
    counts_by_version = monitor.count_boxes_by_version()
    version = monitor.get_version() or max(counts_by_version, default=0)
    counts = count_values(results[results != NO_RESULT]).items()
    upload_results = Counter({monitor.telemetry.get_result_name(key): item for key, item in counts})
    last_ready_s = monitor.last_ready_s
    return {
        "fleet_id": monitor.fleet.fleet_id,
        "policy": monitor.fleet.policy,
        "replica_id": monitor.replica_id,
        "task_names": monitor.task_names,
        "state": status.fleet if status else None,
        "is_live": monitor.is_live,
        "figures_age_s": None if last_ready_s is None else now_s - monitor.get_figures_time_s(),
        "blocked_reason": status
        and remove_witness_id(status.blocked_reason or status.waiting_reason),
        "warnings": [text.partition(": ")[0] for text in status.warnings]
        if status
        else [],  # no ids
        "page_warnings": monitor.list_alert_warnings(),
        "gateways": monitor.list_gateways(),
        "cameras": count_cameras(monitor.telemetry, is_reporting),
        "canary": monitor.canary.status,
        "replicas": [_describe_replica(*item) for item in sorted(monitor.replicas.items())],
        "reporting_count": len(results),
        "box_states": count_states(monitor.classify_boxes()),
        "version_lag": count_boxes_by_lag(counts_by_version, version),
        "upload_results": upload_results.most_common(UPLOAD_RESULT_COUNT_MAX),
        "box_counts_by_variant": monitor.count_boxes_by_variant(),
        "current": _describe_rates(current.rates),
        "recently_late": _count_recently_late(monitor, current),
        "series": _build_series([*monitor.samples, current], monitor.task_names),
        "rounds": [
            asdict(item) | {"age_s": None if item.decided_s is None else now_s - item.decided_s}
            for item in monitor.rounds
        ],
        "live_errors": monitor.live_errors.list_errors(monitor.known_task_names),
        "variant_errors": monitor.compare_variants(),
    }


def _describe_rates(rates: Usage | None) -> dict[str, Any]:
    if rates is None:
        return dict.fromkeys(("offered_per_s", "refusal_rate", "late_per_s", "accuracy"))
    return {
        "offered_per_s": encode_series(rates.offered.sum()),
        "refusal_rate": encode_series(rates.refused.sum(), rates.offered.sum()),
        "late_per_s": encode_series(rates.late),
        "accuracy": encode_series((rates.labelled - rates.wrong).sum(), rates.labelled.sum()),
    }


def _count_recently_late(monitor: FleetMonitor, current: FleetSample) -> dict[str, float | None]:
    """The requests are unknown if some were reported before this replica started."""
    start_s, samples = current.time_s - LATE_DURATION_S, [*monitor.samples, current]
    times_s = monitor.telemetry.records["last_late_s"]
    times_s = times_s[times_s > start_s]
    first = next((item for item in reversed(samples) if item.time_s <= start_s), samples[0])
    request_count = current.late_total - first.late_total if len(times_s) else 0
    is_known = (times_s >= first.time_s).all()
    return {"request_count": request_count if is_known else None, "box_count": len(times_s)}


def _describe_replica(replica_id: str, status: ReplicaStatus | None) -> dict[str, Any]:
    if status is None:
        return {"id": replica_id, "health": "unreachable"}
    return {
        "id": replica_id,
        "health": "faulty" if status.fault else "ready" if status.ready else "waiting",
        "leader": status.leader_id == replica_id,
        "software_version": status.software_version,
        "reason": remove_witness_id(status.fault or status.waiting_reason),
    }


def _build_series(samples: list[FleetSample], names: tuple[str, ...]) -> dict[str, Any]:
    def collect_rates(field: str, length: int = len(names)) -> Vector:
        """Return an array by sample and task, with NaN where this replica took no reports."""
        rates = np.full((len(samples), length), np.nan)
        for row, sample in zip(rates, samples, strict=True):
            if sample.rates is not None:
                row[:] = resize_counts(np.atleast_1d(getattr(sample.rates, field)), length)
        return rates

    offered, refused, labelled, wrong = map(
        collect_rates, ("offered", "refused", "labelled", "wrong")
    )
    serving, training = (collect_rates(field, 1)[:, 0] for field in ("serving_s", "training_s"))
    times_s, late_totals = np.array([(item.time_s, item.late_total) for item in samples]).T
    durations_s = np.maximum(np.diff(times_s, prepend=times_s[0]), SAMPLE_INTERVAL_S)
    late = np.diff(late_totals, prepend=late_totals[0]) / durations_s
    late[np.isnan(serving) & (late == 0)] = np.nan
    weights = [[(s.task_weights or {}).get(name, np.nan) for name in names] for s in samples]
    box_counts = [sample.box_count for sample in samples]
    return {
        "times_s": encode_series(times_s - times_s[-1]),
        "offered_per_s": encode_series(offered.round(1)),
        "refusal_rate": encode_series(refused, offered),
        "late_per_s": encode_series(late),
        "accuracy": encode_series(labelled - wrong, labelled),
        "task_weights": encode_series(weights),
        "serving": encode_series(serving, box_counts),
        "training": encode_series(training, box_counts),
    }
