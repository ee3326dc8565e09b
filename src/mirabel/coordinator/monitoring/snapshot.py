"""The dashboard's data. It needs no credential, so it holds aggregates and names no box."""

from collections import Counter
from dataclasses import asdict
from typing import Any

import numpy as np

from mirabel.coordinator.monitoring.assets import encode_series
from mirabel.coordinator.monitoring.metrics import count_boxes_by_lag
from mirabel.coordinator.monitoring.monitor import FleetMonitor, FleetSample
from mirabel.wire.operator import ReplicaStatus

UPLOAD_RESULT_COUNT_MAX = 6


def build_snapshot(monitor: FleetMonitor) -> dict[str, Any]:
    now_s, status = monitor.clock(), monitor.get_status()
    state = status.fleet if status else None
    records = monitor.telemetry.list_reporting_boxes(now_s)
    current = monitor.sample_fleet(now_s)
    rates = current.rates
    counts_by_version = monitor.count_boxes_by_version()
    version = state.model.version if state else max(counts_by_version, default=0)
    upload_results = Counter(record.report.upload_result for record in records)
    del upload_results[None]
    return {
        "fleet_id": monitor.fleet.fleet_id,
        "policy": monitor.fleet.policy,
        "replica_id": monitor.replica_id,
        "task_names": monitor.fleet.model.task_names,
        "state": state,
        "replicas": [_describe_replica(*item) for item in sorted(monitor.replicas.items())],
        "reporting_count": len(records),
        "silent_count": len(monitor.telemetry.boxes) - len(records),
        "version_lag": count_boxes_by_lag(counts_by_version, version),
        "upload_results": upload_results.most_common(UPLOAD_RESULT_COUNT_MAX),
        "current": {
            "offered_per_s": encode_series(rates.offered.sum()),
            "refusal_rate": encode_series(rates.refused.sum(), rates.offered.sum()),
            "accuracy": encode_series((rates.labelled - rates.wrong).sum(), rates.labelled.sum()),
        },
        "series": _build_series([*monitor.samples, current], monitor.fleet.model.task_names),
        "rounds": [asdict(item) | {"age_s": now_s - item.observed_s} for item in monitor.rounds],
    }


def _describe_replica(replica_id: str, status: ReplicaStatus | None) -> dict[str, Any]:
    if status is None:
        return {"id": replica_id, "health": "unreachable"}
    return {
        "id": replica_id,
        "health": "ready" if status.ready else "waiting",
        "leader": status.leader_id == replica_id,
        "version": status.fleet.model.version if status.fleet else None,
        "waiting_reason": status.waiting_reason,
    }


def _build_series(samples: list[FleetSample], names: tuple[str, ...]) -> dict[str, Any]:
    offered, refused, labelled, wrong = (
        np.array([getattr(sample.rates, field) for sample in samples])
        for field in ("offered", "refused", "labelled", "wrong")
    )
    weights = [[(s.task_weights or {}).get(name, np.nan) for name in names] for s in samples]
    box_counts = [sample.box_count for sample in samples]
    return {
        "times_s": encode_series([sample.time_s - samples[-1].time_s for sample in samples]),
        "offered_per_s": encode_series(offered.round(1)),
        "refusal_rate": encode_series(refused, offered),
        "accuracy": encode_series(labelled - wrong, labelled),
        "task_weights": encode_series(weights),
        "serving": encode_series([sample.rates.serving_s for sample in samples], box_counts),
        "training": encode_series([sample.rates.training_s for sample in samples], box_counts),
    }
