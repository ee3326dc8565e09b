"""Per-box rates and fleet totals, derived from cumulative reports."""

import math
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from mirabel.common.structs import Message
from mirabel.scheduling.report_timing import get_report_interval_s
from mirabel.wire.boxes import Report

# A box is silent once it has missed two reports, but not within the time that a failover takes.
SILENCE_INTERVAL_COUNT = 2.5
SILENCE_MIN_S = 5.0
RETENTION_S = 45 * 86_400.0  # a silent box is forgotten after this long
EARLIER_BOOT_COUNT_MAX = 3  # for each box, whose last records are kept
COUNTER_INCREMENT_MAX = 1e12  # keeps every sum finite, whatever a faulty box reports
UNKNOWN_BOOT_ID = 2**63 - 1  # marks a report whose counters are no baseline for the next one

# A vector of counters has three for the box, then four for each task.
_BOX_COUNTER_COUNT = 3
_TASK_COUNTER_COUNT = 4

Vector = NDArray[np.float64]


@dataclass(frozen=True, slots=True)
class Usage:
    """Counters or rates. The arrays are indexed by task."""

    serving_s: float
    training_s: float
    late: float
    offered: Vector
    refused: Vector
    labelled: Vector
    wrong: Vector


@dataclass(slots=True)
class BoxRecord:
    report: Report
    received_s: float
    counters: Vector
    rates: Vector  # per second of the box's uptime, between its last two reports
    last_late_s: float = -math.inf  # when a report last raised `late_count`
    upload_results: dict[int, str] = field(default_factory=dict)  # of the last two rounds
    is_restored: bool = False  # from a file or a peer, so `rates` is unknown
    is_silent_on_peer: bool = False  # so this replica's outage does not explain its silence
    peer_received_s: float = -math.inf  # of the newest report that a peer is known to have


class AgedReport(Message, frozen=True, array_like=True):
    report: Report
    age_s: float
    late_age_s: float = math.inf  # of `BoxRecord.last_late_s`
    is_silent: bool = False  # on a replica that takes reports


def resize_counts(counts: Sequence[float] | Vector, length: int) -> Vector:
    """Return `counts` cut or padded with zeros. A box may serve more or fewer tasks."""
    resized = np.zeros(length)
    resized[: len(counts)] = counts[:length]
    return resized


class FleetTelemetry:
    """Accepts reports that are late, repeated, reordered or lost."""

    def __init__(self, task_count: int, round_period_s: float, started_s: float = math.inf) -> None:
        self._started_s = started_s
        self.boxes: dict[str, BoxRecord] = {}
        # By box id and boot id. Boot ids have no order, and a report can arrive after a reboot.
        self._earlier_boots: dict[str, dict[int, BoxRecord]] = {}
        interval_s = get_report_interval_s(round_period_s)
        self._silence_s = max(SILENCE_INTERVAL_COUNT * interval_s, SILENCE_MIN_S)
        self._overdue_s = min(interval_s + SILENCE_MIN_S, self._silence_s)
        self._outage_start_s = self._outage_end_s = -math.inf
        self.task_count = 0
        self._totals = np.zeros(0)
        self.set_task_count(task_count)

    def set_task_count(self, task_count: int) -> None:
        self.task_count = task_count
        length = _BOX_COUNTER_COUNT + _TASK_COUNTER_COUNT * task_count
        self._totals = resize_counts(self._totals, length)
        for record in self.boxes.values():
            record.counters = self._read_counters(record.report)
            record.rates = resize_counts(record.rates, length)

    def get_boot_record(self, report: Report) -> BoxRecord | None:
        """Return the last record of the boot that sent `report`."""
        record, boot_id = self.boxes.get(report.box_id), report.demand.boot_id
        if record is not None and record.report.demand.boot_id == boot_id:
            return record
        return self._earlier_boots.get(report.box_id, {}).get(boot_id)

    def _store_record(self, record: BoxRecord) -> None:
        box_id, boot_id = record.report.box_id, record.report.demand.boot_id
        previous = self.boxes.get(box_id, record)
        if previous.report.demand.boot_id != boot_id:
            boots = self._earlier_boots.setdefault(box_id, {})
            boots.pop(boot_id, None)
            boots[previous.report.demand.boot_id] = previous
            if len(boots) > EARLIER_BOOT_COUNT_MAX:
                del boots[next(iter(boots))]
        self.boxes[box_id] = record

    def observe_report(self, report: Report, now_s: float) -> bool:
        """Return whether `report` is the newest of its boot."""
        demand = report.demand
        counters = self._read_counters(report)
        record = BoxRecord(report, now_s, counters, np.zeros_like(counters))
        previous = self.boxes.get(report.box_id)
        if previous is not None:
            record.last_late_s = previous.last_late_s
            record.upload_results = {
                number: result
                for number, result in previous.upload_results.items()
                if report.upload_round - 1 <= number <= report.upload_round
            }
        if boot_record := self.get_boot_record(report):
            previous = boot_record
            elapsed_s = demand.uptime_s - previous.report.demand.uptime_s
            if _get_order(report) < _get_order(previous.report):
                return False
            if elapsed_s < 1e-3:
                # A poll repeats the demand counters beside a newer version or upload result.
                record.counters, record.rates = previous.counters, previous.rates
                record.is_restored = previous.is_restored
            else:
                increments = (counters - previous.counters).clip(0, COUNTER_INCREMENT_MAX)
                self._totals += increments
                record.rates = increments / elapsed_s
            if report.late_count > previous.report.late_count:
                record.last_late_s = now_s
        elif now_s - demand.uptime_s >= self._started_s or (
            previous and previous.report.demand.boot_id != UNKNOWN_BOOT_ID
        ):
            # The box booted after this replica started, or after its last report.
            increments = counters.clip(0, COUNTER_INCREMENT_MAX)
            self._totals += increments
            record.rates = increments / max(demand.uptime_s, 1.0)
            if report.late_count:
                record.last_late_s = now_s
        if report.upload_result is not None:
            record.upload_results[report.upload_round] = report.upload_result
        self._store_record(record)
        return True

    def restore_report(self, aged: AgedReport, now_s: float) -> None:
        """Adopt a report that was received before this replica started, unless one is newer."""
        report, counters = aged.report, self._read_counters(aged.report)
        restored = BoxRecord(
            report, now_s - aged.age_s, counters, np.zeros_like(counters), is_restored=True
        )
        known = self.boxes.get(report.box_id, restored)
        record = max(known, restored, key=lambda item: item.received_s)
        self._store_record(record)
        record.last_late_s = max(known.last_late_s, now_s - aged.late_age_s)

    def forget_old_boxes(self, now_s: float) -> None:
        self.boxes = {
            box_id: record
            for box_id, record in self.boxes.items()
            if now_s - record.received_s < RETENTION_S
        }
        for box_id in self._earlier_boots.keys() - self.boxes.keys():
            del self._earlier_boots[box_id]

    def list_reporting_boxes(self, now_s: float) -> list[BoxRecord]:
        return [record for record in self.boxes.values() if self.is_reporting(record, now_s)]

    def is_reporting(self, record: BoxRecord, now_s: float) -> bool:
        if now_s - record.received_s <= self._silence_s:
            return True
        return (
            self._follows_outage(now_s)
            and not record.is_silent_on_peer
            and self._outage_start_s - record.received_s <= self._silence_s
        )

    def has_recent_report(self, record: BoxRecord, now_s: float) -> bool:
        """Return whether this replica or a peer has heard from the box, whatever outage it had."""
        return now_s - max(record.received_s, record.peer_received_s) <= self._silence_s

    def has_current_rates(self, record: BoxRecord, now_s: float) -> bool:
        return not record.is_restored and now_s - record.received_s <= self._overdue_s

    def has_undecided_boxes(self, now_s: float) -> bool:
        """Return whether only this replica's outage keeps a box from being silent."""
        return self._follows_outage(now_s) and any(
            now_s - item.received_s > self._silence_s for item in self.list_reporting_boxes(now_s)
        )

    def record_outage(self, start_s: float, end_s: float) -> None:
        """This replica took no reports from `start_s` to `end_s`. Silence counts from `end_s`."""
        if self._follows_outage(start_s):
            start_s = min(start_s, self._outage_start_s)
        self._outage_start_s, self._outage_end_s = start_s, end_s

    def _follows_outage(self, now_s: float) -> bool:
        return now_s - self._outage_end_s <= self._silence_s

    def list_measured_boxes(self, now_s: float) -> list[BoxRecord] | None:
        """Return the boxes whose rates are current, or `None` if the fleet's rates are unknown."""
        records = self.list_reporting_boxes(now_s)
        measured = [item for item in records if now_s - item.received_s <= self._overdue_s]
        is_incomplete = len(measured) < len(records) and self._follows_outage(now_s)
        return None if is_incomplete or any(item.is_restored for item in measured) else measured

    def count_boxes_by_version(self, now_s: float) -> dict[int, int]:
        records = self.list_reporting_boxes(now_s)
        return dict(sorted(Counter(record.report.serving_version for record in records).items()))

    def get_totals(self) -> Usage:
        """Return what the fleet has done since this replica started, as far as it can tell."""
        return split_usage(self._totals)

    def sum_rates(self, records: Iterable[BoxRecord]) -> Usage:
        rates = np.array([record.rates for record in records]).reshape(-1, len(self._totals))
        return split_usage(rates.sum(axis=0))

    def _read_counters(self, report: Report) -> Vector:
        demand = report.demand
        counters = np.zeros(len(self._totals))
        counters[:_BOX_COUNTER_COUNT] = report.serving_s, report.training_s, report.late_count
        for index, counts in enumerate(
            (demand.offered, demand.refused, demand.labelled, demand.wrong), _BOX_COUNTER_COUNT
        ):
            counters[index::_TASK_COUNTER_COUNT] = resize_counts(counts, self.task_count)
        return counters


def _get_order(report: Report) -> tuple[float, ...]:
    """Return a key that sorts the reports of one boot by the time at which they were made."""
    return report.demand.sequence, report.serving_version, report.upload_round, report.serving_s


def split_usage(values: Vector) -> Usage:
    serving_s, training_s, late = values[:_BOX_COUNTER_COUNT].tolist()
    per_task = values[_BOX_COUNTER_COUNT:].reshape(-1, _TASK_COUNTER_COUNT).T
    return Usage(serving_s, training_s, late, *per_task)
