"""Every box's last report, kept across restarts so that a dead box stays in view.

A starting replica merges its own file with its peers' tables. A backup has them too.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Literal

import msgspec
from msgspec.structs import replace

from mirabel.common.errors import InputError, OperationError
from mirabel.common.files import write_atomically
from mirabel.common.structs import Message
from mirabel.coordinator.config import CoordinatorConfig
from mirabel.coordinator.monitoring.box_states import LATE_DURATION_S
from mirabel.coordinator.monitoring.monitor import FleetMonitor
from mirabel.coordinator.monitoring.telemetry import UNKNOWN_BOOT_ID, AgedReport
from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.coordinator.storage.backup import BackupReader

logger = logging.getLogger(__name__)

LAST_REPORTS_PATH = "/v1/replica/last-reports"
SAVE_INTERVAL_S = 30.0
_NEW_BOX_CHECK_INTERVAL_S = 2.0  # a new box is saved this soon
_SILENCE_CHECK_INTERVAL_S = 0.25
_SILENCE_FETCH_INTERVAL_S = 4.0

AgedReports = list[AgedReport]


class _SavedReports(Message, frozen=True):
    format: Literal[1, 2]  # 2 added `AgedReport.late_age_s`
    saved_at: float  # Unix time
    reports: AgedReports


def encode_last_reports(monitor: FleetMonitor) -> bytes:
    return msgspec.msgpack.encode(_SavedReports(2, time.time(), monitor.list_reports()))


def _clear_boot_id(aged: AgedReport) -> AgedReport:
    demand = replace(aged.report.demand, boot_id=UNKNOWN_BOOT_ID)
    return replace(aged, report=replace(aged.report, demand=demand))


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
    except FileNotFoundError:
        pass
    except (OSError, InputError, OperationError, msgspec.DecodeError) as error:
        logger.warning("last_reports_unreadable", extra={"error": str(error)})
    else:
        monitor.restore_reports(saved.reports, elapsed_s=max(time.time() - saved.saved_at, 0.0))
    interval_s = min(SAVE_INTERVAL_S, monitor.fleet.round_period_s)
    loop = asyncio.get_running_loop()
    box_count, saved_s = 0, loop.time()
    while True:
        await asyncio.sleep(min(interval_s, _NEW_BOX_CHECK_INTERVAL_S))
        if len(monitor.telemetry.boxes) == box_count and loop.time() - saved_s < interval_s:
            continue
        box_count, saved_s = len(monitor.telemetry.boxes), loop.time()
        content = encode_last_reports(monitor)
        with contextlib.suppress(OSError):  # the replica's health reports a failing disk
            await asyncio.to_thread(write_atomically, path, content)


async def follow_peer_silences(
    monitor: FleetMonitor, fetch_reports: Callable[[], Awaitable[AgedReports]]
) -> None:
    """After each outage of this replica, ask a peer which boxes are silent, until cancelled."""
    while True:
        await asyncio.sleep(_SILENCE_CHECK_INTERVAL_S)
        if monitor.telemetry.has_undecided_boxes(monitor.clock()):
            with contextlib.suppress(UnavailableError):
                monitor.adopt_silences(await fetch_reports())
            await asyncio.sleep(_SILENCE_FETCH_INTERVAL_S)
