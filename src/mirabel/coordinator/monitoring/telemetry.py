"""The fleet's totals, and a table with each box's last report and rates. Arrays hold all of it."""

import itertools
import math
from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from mirabel.coordinator.monitoring.boots import BootOrder, BootTable
from mirabel.coordinator.monitoring.report_batches import (
    BOX_COUNTER_COUNT,
    NO_BASELINE,
    NO_GROUP,
    NO_RESULT,
    REPEAT_DURATION_MAX_S,
    STATUS,
    TASK_COUNTER_COUNT,
    ReceivedReport,
    ReportBatch,
    RowSettings,
    Table,
    Vector,
    compute_checksum,
    create_batch,
    decode_report,
    is_older,
    measure_report,
)
from mirabel.coordinator.rollouts.evidence import (
    FIRST_TASK,
    Counts,
    Trial,
    add_evidence,
    create_counts,
)
from mirabel.scheduling.controller import DEMAND_FIELD_COUNT, HELD_FIELD_COUNT, ExpiryClock
from mirabel.scheduling.report_timing import get_report_interval_s
from mirabel.wire.boxes import Report

# A box is silent once it has missed two reports, but not within the time that a failover takes.
SILENCE_INTERVAL_COUNT = 2.5
SILENCE_MIN_S = 5.0
LATE_DURATION_S = 300.0  # a box is `late` or `hung` for this long afterwards
RETENTION_S = 45 * 86_400.0  # a silent box is forgotten after this long
RESULT_COUNT_MAX = 4096  # of distinct upload results, which boxes choose
UNKNOWN_BOOT_ID = 2**63 - 1  # marks a report whose counters are no baseline for the next one

Mask = NDArray[np.bool_]
Indices = NDArray[np.intp]

_RECORD = np.dtype(
    [
        ("status", STATUS),
        ("checksum", "u4"),  # `NO_BASELINE` until the box reports
        ("previous_result", "u4"),  # of the round before `upload_round`
        ("received_s", "f8"),
        ("demand_received_s", "f8"),  # the same by the `ExpiryClock`
        ("delay_s", "f8"),  # of that report, beyond the least of its boot's
        ("peer_received_s", "f8"),  # of the newest report that a peer is known to have
        ("last_late_s", "f8"),  # when a report last raised `late_count`
        ("polled_usage", "f8", BOX_COUNTER_COUNT),  # since the last report with new demand counters
        ("unsampled_s", "f8"),  # the uptime that its rates cover, until a sample has had them
        ("is_restored", "?"),  # from a file or a peer, so its rates are unknown
        ("is_silent_on_peer", "?"),  # so this replica's outage does not explain its silence
        ("follows_long_outage", "?"),  # its next report does, so it may have old late requests
        ("is_registered", "?"),
        ("is_revoked", "?"),
        ("is_active", "?"),  # this and the next: what `take_activity` has last said of it
        ("is_inactive", "?"),
    ]
)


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


@dataclass(frozen=True, slots=True)
class NewestRow:
    """A copy of a box's row, from before a report of one of its earlier boots."""

    index: int
    received: ReceivedReport
    order: BootOrder  # of that boot
    record: Table
    rates: Vector
    held_demand: Vector


class FleetTelemetry:
    """Accepts reports that are late, repeated, reordered or lost."""

    def __init__(
        self, settings: RowSettings, round_period_s: float, started_s: float = math.inf
    ) -> None:
        self.settings = settings
        self._started_s = started_s
        self.indices: dict[str, int] = {}  # of every box that has reported or is in the registry
        self._records = np.zeros(0, _RECORD)  # this and the next five have spare capacity
        self._box_ids, self._contents = np.zeros(0, object), np.zeros(0, object)
        self._rates = np.zeros((0, settings.usage_width))  # up to a box's last report
        self._held_demand = np.zeros((0, HELD_FIELD_COUNT * settings.task_count))
        self._model_counts = create_counts(0, settings.task_count)
        self.trial: Trial | None = None  # that `model_counts` describes
        self._totals = np.zeros(settings.usage_width)
        self._demand = np.zeros((DEMAND_FIELD_COUNT, settings.task_count))
        self._expiry_clock = ExpiryClock(settings.controller)
        self._boots = BootTable()
        # By box id: the held demand of a second box with that id, and its time by the clock above.
        self._concurrent_demand: dict[str, tuple[float, Vector]] = {}
        self._result_names: dict[int, str] = {}
        self._new_box_ids: list[str] = []
        self._alarms: list[tuple[str, bool]] = []
        interval_s = get_report_interval_s(round_period_s)
        self._silence_s = max(SILENCE_INTERVAL_COUNT * interval_s, SILENCE_MIN_S)
        self._overdue_s = min(interval_s + SILENCE_MIN_S, self._silence_s)
        self._outage_start_s = self._outage_end_s = -math.inf

    @property
    def records(self) -> Table:
        return self._records[: len(self.indices)]

    @property
    def statuses(self) -> Table:
        return self.records["status"]

    @property
    def box_ids(self) -> NDArray[np.object_]:
        return self._box_ids[: len(self.indices)]

    @property
    def contents(self) -> NDArray[np.object_]:
        return self._contents[: len(self.indices)]

    @property
    def rates(self) -> Vector:
        return self._rates[: len(self.indices)]

    @property
    def model_counts(self) -> Counts:
        return self._model_counts[: len(self.indices)]

    @property
    def has_reported(self) -> Mask:
        mask: Mask = self.records["checksum"] != NO_BASELINE
        return mask

    def set_settings(self, settings: RowSettings) -> None:
        """A publish or a rollback has changed the tasks."""
        self.settings, task_count = settings, settings.task_count
        self._totals = resize_counts(self._totals, settings.usage_width)
        rates, self._rates = self._rates, np.zeros((len(self._rates), settings.usage_width))
        width = min(rates.shape[1], settings.usage_width)
        self._rates[:, :width] = rates[:, :width]
        self._model_counts = create_counts(len(rates), task_count)
        self._held_demand = np.zeros((len(rates), HELD_FIELD_COUNT * task_count))
        self._demand = np.zeros((DEMAND_FIELD_COUNT, task_count))
        self._concurrent_demand.clear()

    def widen_model_counts(self, task_count: int) -> None:
        """Make room for the tasks that only a canary has."""
        counts = self._model_counts
        if counts.shape[1] < FIRST_TASK + task_count:
            self._model_counts = create_counts(len(counts), task_count)
            self._model_counts[:, : counts.shape[1]] = counts

    def find_indices(self, box_ids: Collection[str]) -> Indices:
        """Return -1 for an unknown box."""
        found = map(self.indices.get, box_ids, itertools.repeat(-1))
        return np.fromiter(found, np.intp, len(box_ids))

    def select_boxes(self, box_ids: Collection[str]) -> Mask:
        mask, indices = np.zeros(len(self.indices), bool), self.find_indices(box_ids)
        mask[indices[indices >= 0]] = True
        return mask

    def add_boxes(self, box_ids: Sequence[str] | NDArray[np.object_]) -> Indices:
        """Return the index of each box, after adding those that are unknown."""
        indices = self.find_indices(box_ids)
        for position in np.flatnonzero(indices < 0).tolist():
            box_id = box_ids[position]
            if (index := self.indices.get(box_id)) is None:
                index = self.indices[box_id] = len(self.indices)
                if index == len(self._records):
                    self._rebuild_columns(np.arange(index), 2 * index + 16)
                self._box_ids[index] = box_id
                self._new_box_ids.append(box_id)
            indices[position] = index
        return indices

    def register_box(self, box_id: str, is_revoked: bool) -> None:
        (index,) = self.add_boxes([box_id])
        self._records["is_registered"][index] = True
        self._records["is_revoked"][index] = is_revoked

    def is_revoked(self, node_id: str) -> bool:
        return node_id in self.indices and bool(self._records["is_revoked"][self.indices[node_id]])

    def get_report(self, index: int) -> Report | None:
        """Only a faulty gateway sends a report that cannot be decoded."""
        try:
            return decode_report(self._contents[index])
        except ValueError:
            return None

    def get_result_name(self, checksum: int) -> str:
        return self._result_names.get(checksum, "unknown")

    def find_results(self, round_number: int) -> NDArray[np.uint32]:
        """Return each box's upload result for the round, or `NO_RESULT`."""
        records, rounds = self.records, self.statuses["upload_round"]
        previous = np.where(rounds == round_number + 1, records["previous_result"], NO_RESULT)
        return np.where(rounds == round_number, self.statuses["result"], previous)

    def find_continuations(self, batch: ReportBatch) -> Mask:
        """Return the rows whose baseline is their box's last report here."""
        indices, baselines = self.add_boxes(batch.box_ids), batch.rows["baseline"]
        is_equal: Mask = baselines == self._records["checksum"][indices]
        has_same_tasks = batch.counts.shape[1] == self.settings.counts_width
        is_equal &= (baselines != NO_BASELINE) & has_same_tasks
        return is_equal

    def measure_reports(
        self, reports: Iterable[ReceivedReport], now_s: float
    ) -> tuple[ReportBatch, list[NewestRow]]:
        """Compute rows against this table, for `add_batch`. Omit a report that is out of date.

        Also return what the reports of earlier boots will overwrite, for `restore_newest_boot`.
        """
        rows, newest_rows = [], []
        for received in reports:
            report = received.report
            (index,) = self.add_boxes([report.box_id])
            last = self.get_report(index) if self._contents[index] else None
            baseline = ReceivedReport(last, self._contents[index]) if last else None
            if baseline and baseline.report.demand.boot_id != report.demand.boot_id:
                if newest := self._switch_boot(index, baseline, report, now_s):
                    newest_rows.append(newest)
                baseline = self._boots.get_baseline(report)
            if baseline is None or not is_older(report, baseline.report):
                # The box booted after this replica started, or after its last report.
                is_new_boot = now_s - report.demand.uptime_s >= self._started_s or (
                    last is not None and last.demand.boot_id != UNKNOWN_BOOT_ID
                )
                rows.append(measure_report(received, baseline, self.settings, is_new_boot))
        return create_batch(rows, self.settings), newest_rows

    def restore_newest_boot(self, row: NewestRow, now_s: float) -> None:
        """An earlier boot's counts have been added. The box's status is again its newest boot's."""
        box_id, index = row.received.report.box_id, row.index
        if (report := self.get_report(index)) is not None:
            self._boots.add_report(ReceivedReport(report, self._contents[index]), now_s)
        if row.order == "concurrent":
            time_s = self._expiry_clock.get_time_s(now_s)
            self._concurrent_demand[box_id] = (time_s, self._held_demand[index].copy())
        row.record["last_late_s"] = self._records["last_late_s"][index]
        self._records[index], self._contents[index] = row.record, row.received.content
        self._rates[index] = row.rates
        self._replace_held_demand(index, row.held_demand)
        self._alarms.append((box_id, bool(row.record["status"]["has_alarm"])))

    def add_batch(self, batch: ReportBatch, now_s: float) -> Mask:
        """Return the rows whose box is on the roster, or has just left it."""
        indices, rows, width = self.add_boxes(batch.box_ids), batch.rows, self.settings.usage_width
        records, statuses = self._records[indices], rows["status"]
        usage, has_demand = batch.counts[:, :width].copy(), rows["has_demand"]
        is_undated = records["follows_long_outage"] & (rows["elapsed_s"] > LATE_DURATION_S)
        usage[is_undated, BOX_COUNTER_COUNT - 1], records["follows_long_outage"] = 0, False
        self._totals += usage.sum(axis=0)
        records["last_late_s"][usage[:, BOX_COUNTER_COUNT - 1] > 0] = now_s
        usage[:, :BOX_COUNTER_COUNT] += records["polled_usage"]
        is_new = rows["elapsed_s"] >= REPEAT_DURATION_MAX_S
        records["polled_usage"] = usage[:, :BOX_COUNTER_COUNT] * ~is_new[:, None]
        records["is_restored"] &= ~is_new
        # A burst and its end can both be reported between two samples.
        usage += self._rates[indices] * records["unsampled_s"][:, None]
        elapsed_s = rows["elapsed_s"] + records["unsampled_s"]
        self._rates[indices[is_new]] = usage[is_new] / elapsed_s[is_new, None]
        records["unsampled_s"][is_new] = np.where(np.isfinite(elapsed_s), elapsed_s, 0)[is_new]
        self._add_demand(indices[has_demand], batch.counts[has_demand, width:])
        previous = records["status"]
        task_count = self.settings.task_count
        add_evidence(self._model_counts, indices, batch, previous, self.trial, task_count)
        has_news = ~records["is_active"] | (statuses["has_alarm"] != previous["has_alarm"])
        alarms = statuses["has_alarm"][has_news].tolist()
        self._alarms += zip(batch.box_ids[has_news].tolist(), alarms, strict=True)
        concerns_roster: Mask = statuses["is_on_roster"] | previous["is_on_roster"]
        records["is_active"], records["is_inactive"] = True, False
        records["is_silent_on_peer"] = False
        mask = rows["baseline"] != NO_BASELINE
        delays_s = (records["delay_s"] + now_s - records["received_s"])[mask] - rows["elapsed_s"][
            mask
        ]
        records["delay_s"] = 0
        records["delay_s"][mask] = np.maximum(delays_s, 0)
        records["demand_received_s"] = self._expiry_clock.record_report(now_s)
        self._store_rows(indices, records, batch, now_s)
        return concerns_roster

    def restore_reports(self, reports: Sequence[ReceivedReport], times_s: Vector) -> None:
        """Adopt reports that were received at `times_s`, before this replica started."""
        rows = [measure_report(item, None, self.settings) for item in reports]
        batch = create_batch(rows, self.settings)
        indices = self.add_boxes(batch.box_ids)
        records = self._records[indices]
        records["is_restored"], self._rates[indices] = True, 0
        self._store_rows(indices, records, batch, times_s)

    def take_activity(self, now_s: float) -> tuple[list[str], set[str]]:
        """Return the boxes that have become known, and those that went silent or were revoked."""
        records, new_box_ids, self._new_box_ids = self.records, self._new_box_ids, []
        is_inactive = records["is_revoked"] | (self.has_reported & ~self.find_reporting(now_s))
        is_changed = is_inactive & ~records["is_inactive"]
        records["is_active"][is_changed], records["is_inactive"][is_changed] = False, True
        indices = self.find_indices(new_box_ids)
        is_known = (indices >= 0) & ~records["is_revoked"][indices] if len(records) else ()
        return list(itertools.compress(new_box_ids, is_known)), set(self.box_ids[is_changed])

    def take_alarms(self) -> list[tuple[str, bool]]:
        """Return whether it has an alarm, for each box that has changed that or has returned."""
        alarms, self._alarms = self._alarms, []
        return alarms

    def take_demand(self) -> Vector:
        """Return the sum of `measure_demand`: the held fields, and the others' new counts."""
        demand = self._demand.copy()
        self._demand[HELD_FIELD_COUNT:] = 0
        for _, held in self._concurrent_demand.values():
            demand[:HELD_FIELD_COUNT] += held.reshape(HELD_FIELD_COUNT, -1)
        return demand

    def expire_boxes(self, now_s: float) -> None:
        ages_s, held = now_s - self.records["received_s"], self._held_demand[: len(self.indices)]
        expired_s = self._expiry_clock.get_time_s(now_s) - self.settings.controller.expiry_s
        held[self.records["demand_received_s"] <= expired_s] = 0
        self._concurrent_demand = {
            key: item for key, item in self._concurrent_demand.items() if item[0] > expired_s
        }
        self._demand[:HELD_FIELD_COUNT] = held.sum(axis=0).reshape(HELD_FIELD_COUNT, -1)
        if (is_old := self.has_reported & (ages_s >= RETENTION_S)).any():
            registered = self.records[is_old][["is_registered", "is_revoked"]].tolist()
            old_ids, indices = self.box_ids[is_old], np.flatnonzero(~is_old)
            self._rebuild_columns(indices, len(self._records))
            self.indices = {key: index for index, key in enumerate(self._box_ids[: len(indices)])}
            for box_id, (is_registered, is_revoked) in zip(old_ids, registered, strict=True):
                self._boots.remove_box(box_id)
                if is_registered:
                    self.register_box(box_id, is_revoked)

    def find_reporting(self, now_s: float) -> Mask:
        received_s = self.records["received_s"]
        mask: Mask = now_s - received_s <= self._silence_s
        if self._follows_outage(now_s):
            was_reporting = self._outage_start_s - received_s <= self._silence_s
            mask |= was_reporting & ~self.records["is_silent_on_peer"]
        return mask

    def find_recently_heard(self, now_s: float) -> Mask:
        """Return the boxes that this replica or a peer has heard from, whatever outage it had."""
        heard_s = np.maximum(self.records["received_s"], self.records["peer_received_s"])
        mask: Mask = now_s - heard_s <= self._silence_s
        return mask

    def find_current_rates(self, now_s: float) -> Mask:
        is_recent = now_s - self.records["received_s"] <= self._overdue_s
        mask: Mask = is_recent & ~self.records["is_restored"]
        return mask

    def has_undecided_boxes(self, now_s: float) -> bool:
        """Return whether only this replica's outage keeps a box from being silent."""
        if not self._follows_outage(now_s):
            return False
        is_overdue = now_s - self.records["received_s"] > self._silence_s
        return bool((is_overdue & self.find_reporting(now_s)).any())

    def record_outage(self, start_s: float, end_s: float) -> None:
        """This replica took no reports from `start_s` to `end_s`. Silence counts from `end_s`."""
        if self._follows_outage(start_s):
            start_s = min(start_s, self._outage_start_s)
        self._outage_start_s, self._outage_end_s = start_s, end_s

    def measure_rates(self, now_s: float) -> tuple[int, Usage] | None:
        """Return how many boxes have current rates, and their sum, or `None` if that is unknown."""
        is_measured = now_s - self.records["received_s"] <= self._overdue_s
        if (is_measured & self.records["is_restored"]).any() or (
            self._follows_outage(now_s) and (self.find_reporting(now_s) & ~is_measured).any()
        ):
            return None
        rates = self.rates.sum(axis=0, where=is_measured[:, None])
        return int(is_measured.sum()), split_usage(rates)

    def mark_sampled(self) -> None:
        """Each box's next report replaces its rates, which it would otherwise extend."""
        self.records["unsampled_s"] = 0

    def get_totals(self) -> Usage:
        """Return what the fleet has done since this replica started, as far as it can tell."""
        return split_usage(self._totals)

    def _follows_outage(self, now_s: float) -> bool:
        return now_s - self._outage_end_s <= self._silence_s

    def _switch_boot(
        self, index: int, last: ReceivedReport, report: Report, now_s: float
    ) -> NewestRow | None:
        """Keep `last` as a baseline. Return the box's row, unless `report` is to replace it."""
        received_s = float(self._records["received_s"][index])
        order: BootOrder = "newer"
        if now_s - received_s <= self._overdue_s and last.report.demand.boot_id != UNKNOWN_BOOT_ID:
            started_s = received_s - last.report.demand.uptime_s
            order = self._boots.compare_boots(report, now_s, started_s)
        self._boots.add_report(last, received_s - self._records["delay_s"][index])
        if order == "newer":
            self._concurrent_demand.pop(report.box_id, None)
            return None
        columns = (self._records, self._rates, self._held_demand)
        row = NewestRow(index, last, order, *(x[index].copy() for x in columns))
        # A report with no new sample leaves the held demand as it is, so that must be its boot's.
        _, held = self._concurrent_demand.get(report.box_id, (0, np.zeros_like(row.held_demand)))
        self._replace_held_demand(index, held)
        return row

    def _replace_held_demand(self, index: int, held: Vector) -> None:
        change = held - self._held_demand[index]
        self._demand[:HELD_FIELD_COUNT] += change.reshape(HELD_FIELD_COUNT, -1)
        self._held_demand[index] = held

    def _add_demand(self, indices: Indices, demand: Vector) -> None:
        sums, held_width = demand.sum(axis=0), self._held_demand.shape[1]
        sums[:held_width] -= self._held_demand[indices].sum(axis=0)
        self._held_demand[indices] = demand[:, :held_width]
        self._demand += sums.reshape(DEMAND_FIELD_COUNT, -1)

    def _store_rows(
        self, indices: Indices, records: Table, batch: ReportBatch, times_s: float | Vector
    ) -> None:
        old, new = records["status"], batch.rows["status"]
        round_step = new["upload_round"] - old["upload_round"]
        records["previous_result"] *= round_step == 0
        records["previous_result"][round_step == 1] = old["result"][round_step == 1]
        records["status"], records["checksum"] = new, batch.rows["checksum"]
        records["received_s"] = times_s
        self._records[indices], self._contents[indices] = records, batch.contents
        for name in batch.results[: RESULT_COUNT_MAX - len(self._result_names)]:
            self._result_names[compute_checksum(name.encode())] = name

    def _rebuild_columns(self, indices: Indices, capacity: int) -> None:
        """Keep the rows at `indices`, and follow them with empty ones."""

        def rebuild_column(column: Table) -> Table:
            rebuilt = np.zeros((capacity, *column.shape[1:]), column.dtype)
            rebuilt[: len(indices)] = column[indices]
            return rebuilt

        columns = (self._records, self._box_ids, self._contents, self._rates, self._held_demand)
        self._records, self._box_ids, self._contents, self._rates, self._held_demand = map(
            rebuild_column, columns
        )
        self._model_counts = rebuild_column(self._model_counts)
        empty = self._records[len(indices) :]
        empty["received_s"] = empty["peer_received_s"] = empty["last_late_s"] = -math.inf
        empty["status"]["group"], self._contents[len(indices) :] = NO_GROUP, b""


def resize_counts(counts: Sequence[float] | Vector, length: int) -> Vector:
    """Return `counts` cut or padded with zeros."""
    resized = np.zeros(length)
    resized[: len(counts)] = counts[:length]
    return resized


def count_values(values: NDArray[np.integer]) -> dict[int, int]:
    """Return how often each value occurs, in ascending order of the values."""
    distinct, counts = np.unique(values, return_counts=True)
    return dict(zip(distinct.tolist(), counts.tolist(), strict=True))


def split_usage(values: Vector) -> Usage:
    serving_s, training_s, late = values[:BOX_COUNTER_COUNT].tolist()
    per_task = values[BOX_COUNTER_COUNT:].reshape(-1, TASK_COUNTER_COUNT).T
    return Usage(serving_s, training_s, late, *per_task)
