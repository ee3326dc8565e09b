"""Per-box rates and fleet totals, derived from cumulative reports."""

from collections import Counter
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from mirabel.wire.boxes import Report

REPORT_AGE_MAX_S = 60.0  # a box is silent after this long without a report
RETENTION_S = 45 * 86_400.0  # a silent box is forgotten after this long

Vector = NDArray[np.float64]


@dataclass(frozen=True, slots=True)
class Usage:
    """Counters or rates. The arrays are indexed by task."""

    offered: Vector
    refused: Vector
    labelled: Vector
    wrong: Vector
    serving_s: float
    training_s: float


@dataclass(slots=True)
class BoxRecord:
    report: Report
    received_s: float
    counters: Vector
    rates: Vector  # per second of the box's uptime, between its last two reports


class FleetTelemetry:
    """Accepts reports that are late, repeated, reordered or lost."""

    def __init__(self, task_count: int) -> None:
        self.boxes: dict[str, BoxRecord] = {}
        self._task_count = task_count
        self._totals = np.zeros(4 * task_count + 2)

    def observe_report(self, report: Report, now_s: float) -> None:
        demand = report.demand
        per_task = (demand.offered, demand.refused, demand.labelled, demand.wrong)
        if any(len(values) != self._task_count for values in per_task):
            return
        counters = np.array([*sum(per_task, ()), report.serving_s, report.training_s], np.float64)
        rates = np.zeros_like(counters)
        previous = self.boxes.get(report.box_id)
        if previous is not None and previous.report.demand.boot_id == demand.boot_id:
            elapsed_s = demand.uptime_s - previous.report.demand.uptime_s
            if demand.sequence <= previous.report.demand.sequence or elapsed_s < 1e-3:
                return
            # The upper bound keeps every sum finite, whatever a faulty box reports.
            increments = (counters - previous.counters).clip(0, 1e12)
            self._totals += increments
            rates = increments / elapsed_s
        self.boxes[report.box_id] = BoxRecord(report, now_s, counters, rates)

    def forget_old_boxes(self, now_s: float) -> None:
        self.boxes = {
            box_id: record
            for box_id, record in self.boxes.items()
            if now_s - record.received_s < RETENTION_S
        }

    def list_reporting_boxes(self, now_s: float) -> list[BoxRecord]:
        oldest_s = now_s - REPORT_AGE_MAX_S
        return [record for record in self.boxes.values() if record.received_s >= oldest_s]

    def count_boxes_by_version(self, now_s: float) -> dict[int, int]:
        records = self.list_reporting_boxes(now_s)
        return dict(sorted(Counter(record.report.serving_version for record in records).items()))

    def get_totals(self) -> Usage:
        """Return what the fleet has done since this replica first heard from each box."""
        return self.split_usage(self._totals)

    def sum_rates(self, records: list[BoxRecord]) -> Usage:
        rates = np.array([record.rates for record in records]).reshape(-1, len(self._totals))
        return self.split_usage(rates.sum(axis=0))

    def split_usage(self, values: Vector) -> Usage:
        offered, refused, labelled, wrong = values[:-2].reshape(4, self._task_count)
        return Usage(offered, refused, labelled, wrong, float(values[-2]), float(values[-1]))
