"""Every box's last report, kept across restarts so that a dead box stays in view.

The gateways' reports and the live error are kept with them. A starting replica merges its own
file with its peers' tables. A backup has them too.
"""

import asyncio
import contextlib
import itertools
import logging
import math
import time
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np
from msgspec.structs import replace

from mirabel.common.errors import InputError, OperationError
from mirabel.common.files import write_atomically
from mirabel.common.structs import Message
from mirabel.coordinator.config import CoordinatorConfig
from mirabel.coordinator.fleet.gateways import SavedGateway
from mirabel.coordinator.monitoring.live_errors import SavedLiveErrors
from mirabel.coordinator.monitoring.monitor import FleetMonitor
from mirabel.coordinator.monitoring.report_batches import decode_report, normalize_valid_reports
from mirabel.coordinator.monitoring.telemetry import LATE_DURATION_S, UNKNOWN_BOOT_ID
from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.coordinator.storage.backup import BackupReader

logger = logging.getLogger(__name__)

LAST_REPORTS_PATH = "/v1/replica/last-reports"
SAVE_INTERVAL_S = 30.0
_NEW_BOX_CHECK_INTERVAL_S = 2.0  # a new box is saved this soon
_SILENCE_CHECK_INTERVAL_S = 0.25
_SILENCE_FETCH_INTERVAL_S = 4.0
_SAVED_BOXES_PER_S = 2000  # but a large table less often
_RESTORED_BOXES_PER_ITERATION = 1000


class AgedReport(Message, frozen=True, array_like=True):
    report: msgspec.Raw  # a `Report`, which is decoded only if it is adopted
    age_s: float
    late_age_s: float = math.inf  # since a report last raised `late_count`
    is_silent: bool = False  # on a replica that takes reports


class _ReportHead(Message, frozen=True, array_like=True):
    box_id: str


AgedReports = list[AgedReport]
_HEAD_DECODER = msgspec.msgpack.Decoder(_ReportHead)


class _SavedReports(Message, frozen=True):
    format: Literal[1, 2]  # 2 added `AgedReport.late_age_s`
    saved_at: float  # Unix time
    reports: AgedReports
    backup_index: bytes = b""  # see `backup_download.recover_index`
    figures: bytes = b""  # of `encode_figures`


class _SavedFigures(Message, frozen=True):
    gateways: tuple[SavedGateway, ...]
    live_errors: SavedLiveErrors


def encode_figures(monitor: FleetMonitor) -> bytes:
    """Return what no later report would bring back."""
    figures = _SavedFigures(monitor.gateways.export_reports(), monitor.live_errors.export_state())
    return msgspec.msgpack.encode(figures)


def restore_figures(monitor: FleetMonitor, content: bytes, elapsed_s: float = 0.0) -> None:
    """Call this after `restore_reports`. `content` is empty from release 0.7.0 or earlier."""
    try:
        if content:
            figures = msgspec.msgpack.decode(content, type=_SavedFigures)
            monitor.gateways.adopt_reports(figures.gateways, elapsed_s)
            monitor.live_errors.adopt_state(figures.live_errors)
    except (ValueError, RecursionError) as error:
        logger.warning("last_reports_unreadable", extra={"error": str(error)})


def list_reports(monitor: FleetMonitor) -> AgedReports:
    telemetry, now_s = monitor.telemetry, monitor.clock()
    records, mask = telemetry.records, telemetry.has_reported
    columns = (
        now_s - records["received_s"],
        now_s - records["last_late_s"],
        ~telemetry.find_reporting(now_s) & monitor.takes_reports,
    )
    contents = map(msgspec.Raw, telemetry.contents[mask])
    return list(map(AgedReport, contents, *(column[mask].tolist() for column in columns)))


def encode_last_reports(monitor: FleetMonitor, backup_index: bytes = b"") -> bytes:
    return msgspec.msgpack.encode(
        _SavedReports(2, time.time(), list_reports(monitor), backup_index, encode_figures(monitor))
    )


async def restore_reports(
    monitor: FleetMonitor, reports: Sequence[AgedReport], elapsed_s: float = 0.0
) -> None:
    """Adopt what `list_reports` returned `elapsed_s` ago, except where a report here is newer."""
    listed_s = monitor.clock() - elapsed_s
    if elapsed_s:
        monitor.stopped_s = listed_s
    for start in range(0, len(reports), _RESTORED_BOXES_PER_ITERATION):
        part = reports[start : start + _RESTORED_BOXES_PER_ITERATION]
        _merge_reports(monitor, part, listed_s, adopts_reports=True)
        await asyncio.sleep(0)


def _merge_reports(
    monitor: FleetMonitor, reports: Sequence[AgedReport], listed_s: float, adopts_reports: bool
) -> None:
    telemetry = monitor.telemetry
    box_ids = [_decode_box_id(item) for item in reports]
    reports = list(itertools.compress(reports, box_ids))
    indices = telemetry.add_boxes(list(filter(None, box_ids)))
    records, times_s = telemetry.records, listed_s - np.array([item.age_s for item in reports])
    is_newer = times_s > records["received_s"][indices]
    is_newer &= adopts_reports | ~telemetry.has_reported[indices]
    received = []
    for position in np.flatnonzero(is_newer).tolist():
        received += (valid := normalize_valid_reports([reports[position].report]))
        is_newer[position] = bool(valid)
    telemetry.restore_reports(received, times_s[is_newer])
    for item, time_s in zip(received, times_s[is_newer].tolist(), strict=True):
        monitor.on_restored_report(item.report, monitor.clock() - time_s)
    late_times_s = listed_s - np.array([item.late_age_s for item in reports])
    if monitor.clock() - listed_s > LATE_DURATION_S:
        records["follows_long_outage"][indices[is_newer]] = True
    elif adopts_reports:
        records["follows_long_outage"][indices] = False
    if adopts_reports:
        records["last_late_s"][indices] = np.maximum(records["last_late_s"][indices], late_times_s)
    records["peer_received_s"][indices] = np.maximum(records["peer_received_s"][indices], times_s)
    records["is_silent_on_peer"][indices] |= np.array([item.is_silent for item in reports], bool)


def _decode_box_id(aged: AgedReport) -> str:
    """Return an empty id for a report that cannot be decoded, as release 0.5.0 stored some."""
    try:
        return _HEAD_DECODER.decode(aged.report).box_id
    except (ValueError, RecursionError):
        return ""


def _clear_boot_id(aged: AgedReport) -> AgedReport:
    try:
        report = decode_report(aged.report)
    except ValueError:
        return aged
    report = replace(report, demand=replace(report.demand, boot_id=UNKNOWN_BOOT_ID))
    return replace(aged, report=msgspec.Raw(msgspec.msgpack.encode(report)))


def _read_saved_reports(config: CoordinatorConfig, path: Path) -> _SavedReports:
    if config.restore and config.restore.backup_file.exists() and not path.exists():
        with BackupReader(config.restore.backup_file, config) as backup:
            if backup.index.last_reports:
                saved = msgspec.msgpack.decode(backup.index.last_reports, type=_SavedReports)
                if time.time() - saved.saved_at < LATE_DURATION_S:
                    return saved
                # The counters' increments since `saved_at` cannot be dated, so none counts as new.
                return replace(saved, reports=[_clear_boot_id(item) for item in saved.reports])
    return msgspec.msgpack.decode(path.read_bytes(), type=_SavedReports)


async def keep_last_reports(monitor: FleetMonitor, config: CoordinatorConfig) -> None:
    """Restore the saved reports, and then rewrite their file periodically until cancelled."""
    path = config.data_dir / "last-reports"
    try:
        saved = await asyncio.to_thread(_read_saved_reports, config, path)
        elapsed_s = max(time.time() - saved.saved_at, 0.0)
        await restore_reports(monitor, saved.reports, elapsed_s)
        restore_figures(monitor, saved.figures, elapsed_s)
    except FileNotFoundError:
        pass
    except (OSError, InputError, OperationError, ValueError, RecursionError) as error:
        logger.warning("last_reports_unreadable", extra={"error": str(error)})
    interval_s = min(SAVE_INTERVAL_S, monitor.fleet.round_period_s)
    loop = asyncio.get_running_loop()
    box_count, saved_s = 0, loop.time()
    while True:
        delay_s = max(_NEW_BOX_CHECK_INTERVAL_S, box_count / _SAVED_BOXES_PER_S)
        await asyncio.sleep(min(interval_s, delay_s))
        previous_count, box_count = box_count, int(monitor.telemetry.has_reported.sum())
        if box_count == previous_count and loop.time() - saved_s < interval_s:
            continue
        saved_s = loop.time()
        content = encode_last_reports(monitor)
        with contextlib.suppress(OSError):  # the replica's health reports a failing disk
            await asyncio.to_thread(write_atomically, path, content)


async def follow_peer_silences(
    monitor: FleetMonitor, fetch_reports: Callable[[], Awaitable[tuple[AgedReports, bytes]]]
) -> None:
    """After each outage of this replica, ask a peer which boxes are silent, until cancelled."""
    while True:
        await asyncio.sleep(_SILENCE_CHECK_INTERVAL_S)
        if monitor.telemetry.has_undecided_boxes(monitor.clock()):
            with contextlib.suppress(UnavailableError):
                reports, _ = await fetch_reports()
                _merge_reports(monitor, reports, monitor.clock(), adopts_reports=False)
            await asyncio.sleep(_SILENCE_FETCH_INTERVAL_S)
