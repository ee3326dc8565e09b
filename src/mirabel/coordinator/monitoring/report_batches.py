"""Reports as rows of numbers, which a gateway computes and a replica adds with array operations.

A row has what its report counts beyond a baseline, the box's previous report. It names both by a
checksum. A replica whose last report of that box is another one computes the row again, so nothing
is lost or counted twice when a box moves, a gateway dies or a batch is dropped.
See journal/gateways.md.
"""

import logging
import zlib
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple, get_args

import msgspec
import numpy as np
from numpy.typing import NDArray

from mirabel.common.structs import Identifier, Message
from mirabel.coordinator.monitoring.live_errors import (
    COUNTER_INCREMENT_MAX,
    LabelRow,
    compute_increments,
)
from mirabel.coordinator.rounds.roster import get_entry
from mirabel.learning.model.spec import TASK_COUNT_MAX
from mirabel.scheduling.cohorts import BUCKET_MAX, get_bucket
from mirabel.scheduling.controller import DEMAND_FIELD_COUNT, ControllerSettings, measure_demand
from mirabel.wire.boxes import CameraState, Report

logger = logging.getLogger(__name__)

BATCH_BYTES_MAX = 256 << 20  # decompressed
NO_BASELINE = 0  # no checksum has this value
NO_RESULT = 0
NO_GROUP = -1
FAULTY_CAMERA_STATES = tuple(sorted(set(get_args(CameraState)) - {"ok"}))
REPEAT_DURATION_MAX_S = 1e-3  # a poll repeats the demand counters beside a newer version or result

# A vector of usage counters has three for the box, then four for each task.
BOX_COUNTER_COUNT = 3
TASK_COUNTER_COUNT = 4

# What one report says by itself.
STATUS = np.dtype(
    [
        ("version", "i8"),
        ("variant", "i8"),
        ("upload_round", "i8"),
        ("result", "u4"),  # `compute_checksum` of the upload result
        ("announced_round", "i8"),
        ("is_on_roster", "?"),
        ("is_uninvited", "?"),
        ("group", "i2"),  # this and the next are those of its candidacy's bucket
        ("exponent", "i2"),
        ("has_alarm", "?"),
        ("alarm_duration_s", "f8"),
        ("hang_age_s", "f8"),
        ("refuses_label_ids", "?"),
        ("has_version_floor", "?"),
        ("camera_counts", "u1", len(FAULTY_CAMERA_STATES)),
        ("camera_count", "u1"),  # in any state
        ("failed_version", "i8"),  # this and the next are those of its `load_failure`, or 0
        ("failed_variant", "i8"),
    ]
)
ROW = np.dtype(
    [
        ("checksum", "u4"),
        ("baseline", "u4"),
        ("elapsed_s", "f8"),  # the uptime that the usage covers; infinite if none is known
        ("has_demand", "?"),
        ("status", STATUS),
    ]
)

Table = NDArray[Any]  # of a structured type
Vector = NDArray[np.float64]

_REPORT_DECODER = msgspec.msgpack.Decoder(Report)
_REPORT_ENCODER = msgspec.msgpack.Encoder()
_NON_NEGATIVE_NAMES = (
    "version",
    "variant",
    "upload_round",
    "announced_round",
    "alarm_duration_s",
    "hang_age_s",
)
_NO_CAMERAS = (0,) * len(FAULTY_CAMERA_STATES)


class RowSettings(Message, frozen=True):
    task_count: int
    controller: ControllerSettings
    deadline_s: float

    @property
    def usage_width(self) -> int:
        return BOX_COUNTER_COUNT + TASK_COUNTER_COUNT * self.task_count

    @property
    def counts_width(self) -> int:
        return self.usage_width + DEMAND_FIELD_COUNT * self.task_count


class ReceivedReport(NamedTuple):
    report: Report
    content: bytes  # its encoding


class ReportRow(NamedTuple):
    received: ReceivedReport
    fields: tuple[Any, ...]  # of `ROW`
    counts: list[float]  # the usage, and then `measure_demand`
    labels: list[LabelRow]


@dataclass(slots=True)
class ReportBatch:
    """It has at most one row for each box."""

    box_ids: NDArray[np.object_]
    contents: NDArray[np.object_]
    rows: Table
    counts: Vector
    labels: NDArray[np.int64]  # the index of a row, and then a `LabelRow`
    results: list[str]

    def select_rows(self, mask: NDArray[np.bool_]) -> "ReportBatch":
        labels = self.labels[mask[self.labels[:, 0]]]
        labels[:, 0] = (np.cumsum(mask) - 1)[labels[:, 0]]
        columns = self.box_ids[mask], self.contents[mask], self.rows[mask], self.counts[mask]
        return ReportBatch(*columns, labels, self.results)


class _EncodedBatch(Message, frozen=True, array_like=True):
    box_ids: list[Identifier]
    contents: list[bytes]
    rows: bytes
    counts: bytes
    labels: bytes
    results: list[Identifier]


def decode_report(content: bytes | msgspec.Raw) -> Report:
    """Raise `ValueError` unless `content` is a valid report."""
    try:
        report = _REPORT_DECODER.decode(content)
    except RecursionError as error:
        raise ValueError(str(error)) from None
    demand = report.demand
    counters = (demand.offered, demand.refused, demand.labelled, demand.wrong, demand.backlog)
    others = (demand.alarm_task_indices, report.model_labelled, report.model_wrong)
    if (length := max(map(len, counters + others))) > TASK_COUNT_MAX:
        raise ValueError(f"a counter has {length} tasks, at most {TASK_COUNT_MAX}")
    return report


def normalize_report(content: bytes | msgspec.Raw) -> ReceivedReport:
    """Like `decode_report`. The result's content has no unknown field, so it always decodes.

    Whether a deeply nested unknown field does depends on the depth of the caller's stack.
    """
    report = decode_report(content)
    return ReceivedReport(report, _REPORT_ENCODER.encode(report))


def normalize_valid_reports(contents: Iterable[bytes | msgspec.Raw]) -> list[ReceivedReport]:
    """Omit each report that cannot be decoded, so that it affects no other box."""
    reports, errors = [], []
    for content in contents:
        try:
            reports.append(normalize_report(content))
        except ValueError as error:
            errors.append(str(error))
    if errors:
        logger.warning("reports_skipped", extra={"count": len(errors), "error": errors[0]})
    return reports


def compute_checksum(content: bytes) -> int:
    return zlib.crc32(content) or 1


def is_older(report: Report, other: Report) -> bool:
    """Return whether one boot made `report` before `other`."""

    def get_order(item: Report) -> tuple[float, ...]:
        return item.demand.sequence, item.serving_version, item.upload_round, item.serving_s

    return report.demand.boot_id == other.demand.boot_id and get_order(report) < get_order(other)


def measure_report(
    received: ReceivedReport,
    baseline: ReceivedReport | None,
    settings: RowSettings,
    counts_from_zero: bool = False,
) -> ReportRow:
    """`baseline` is an earlier report of the same boot."""
    report, task_count = received.report, settings.task_count
    previous = baseline.report if baseline else None
    usage, elapsed_s, demand = [0.0] * settings.usage_width, np.inf, None
    if previous is not None:
        elapsed_s = report.demand.uptime_s - previous.demand.uptime_s
        pairs = zip(_list_usage(report, task_count), _list_usage(previous, task_count), strict=True)
        usage = [new - old for new, old in pairs]
        demand = measure_demand(
            previous.demand, report.demand, task_count, settings.controller, settings.deadline_s
        )
    elif counts_from_zero:
        usage, elapsed_s = _list_usage(report, task_count), max(report.demand.uptime_s, 1.0)
    fields = (
        compute_checksum(received.content),
        compute_checksum(baseline.content) if baseline else NO_BASELINE,
        elapsed_s,
        demand is not None,
        _describe_status(report),
    )
    counts = usage + (demand or [0.0] * (DEMAND_FIELD_COUNT * task_count))
    return ReportRow(received, fields, counts, compute_increments(report, previous))


def create_batch(rows: Sequence[ReportRow], settings: RowSettings) -> ReportBatch:
    reports = [row.received.report for row in rows]
    labels = [(index, *item) for index, row in enumerate(rows) for item in row.labels]
    counts = np.array([row.counts for row in rows], np.float64).reshape(-1, settings.counts_width)
    return ReportBatch(
        np.array([report.box_id for report in reports], object),
        np.array([row.received.content for row in rows], object),
        np.array([row.fields for row in rows], ROW),
        counts.clip(0, COUNTER_INCREMENT_MAX),
        np.array(labels, np.int64).reshape(-1, 1 + len(LabelRow._fields)),
        list({report.upload_result for report in reports if report.upload_result}),
    )


def encode_batch(batch: ReportBatch) -> bytes:
    arrays = (batch.rows.tobytes(), batch.counts.tobytes(), batch.labels.tobytes())
    encoded = _EncodedBatch(batch.box_ids.tolist(), batch.contents.tolist(), *arrays, batch.results)
    return zlib.compress(msgspec.msgpack.encode(encoded), 1)


def decode_batch(content: bytes) -> ReportBatch:
    """Raise `ValueError` if the columns do not fit together."""
    try:
        content = zlib.decompressobj().decompress(content, BATCH_BYTES_MAX)
    except zlib.error as error:
        raise ValueError(f"the batch is not compressed with zlib: {error}") from None
    encoded = msgspec.msgpack.decode(content, type=_EncodedBatch)
    row_count, rows = len(encoded.box_ids), np.frombuffer(encoded.rows, ROW)
    counts = np.frombuffer(encoded.counts).reshape(row_count, -1)
    labels = np.frombuffer(encoded.labels, np.int64).reshape(-1, 1 + len(LabelRow._fields))
    are_valid = (
        len(rows) == len(encoded.contents) == row_count,
        ((counts >= 0) & (counts <= COUNTER_INCREMENT_MAX)).all(),
        _has_valid_statuses(rows),
        (labels >= 0).all() and (labels[:, 0] < row_count).all(),
    )
    if not all(are_valid):
        raise ValueError(f"a column of the batch is out of range, or lacks {row_count} rows")
    box_ids, contents = np.array(encoded.box_ids, object), np.array(encoded.contents, object)
    return ReportBatch(box_ids, contents, rows, counts, labels, encoded.results)


def _has_valid_statuses(rows: Table) -> bool:
    """NaN fails every comparison."""
    statuses = rows["status"]
    groups, exponents = statuses["group"], statuses["exponent"]
    is_valid = (groups >= NO_GROUP) & (groups <= BUCKET_MAX.group) & ~np.isnan(rows["elapsed_s"])
    is_valid &= (exponents >= -BUCKET_MAX.exponent) & (exponents <= BUCKET_MAX.exponent)
    return bool(is_valid.all()) and all((statuses[name] >= 0).all() for name in _NON_NEGATIVE_NAMES)


def _list_usage(report: Report, task_count: int) -> list[float]:
    """A box on a canary or on an older version may count more or fewer tasks."""
    demand = report.demand
    usage: list[float] = [report.serving_s, report.training_s, report.late_count]
    usage += [0] * (TASK_COUNTER_COUNT * task_count)
    counters = (demand.offered, demand.refused, demand.labelled, demand.wrong)
    for start, counts in enumerate(counters, BOX_COUNTER_COUNT):
        stop = start + TASK_COUNTER_COUNT * len(counts)
        usage[start:stop:TASK_COUNTER_COUNT] = counts[:task_count]
    return usage


def _describe_status(report: Report) -> tuple[Any, ...]:
    states = [item.state for item in report.drift.cameras if item.state != "ok"]
    return (
        report.serving_version,
        report.serving_variant,
        report.upload_round,
        compute_checksum(report.upload_result.encode()) if report.upload_result else NO_RESULT,
        report.announced_round or 0,
        get_entry(report) is not None,
        bool(report.candidacy and report.candidacy.probability < 1 and not report.announced_round),
        *(get_bucket(report.candidacy) if report.candidacy else (NO_GROUP, 0)),
        bool(report.demand.alarm_task_indices),
        report.drift.alarm_duration_s,
        np.inf if report.hang_age_s is None else report.hang_age_s,
        report.refuses_label_ids,
        report.has_version_floor,
        tuple(map(states.count, FAULTY_CAMERA_STATES)) if states else _NO_CAMERAS,
        len(report.drift.cameras),
        *((failure.version, failure.variant) if (failure := report.load_failure) else (0, 0)),
    )
