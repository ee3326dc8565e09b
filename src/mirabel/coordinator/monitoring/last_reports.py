"""Every box's last report, kept across restarts so that a dead box stays in view.

A starting replica merges its own file with its peers' tables. The rule of three contributors and
the checks for old releases count these boxes, so a backup has them too.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Literal

import msgspec

from mirabel.common.errors import InputError
from mirabel.common.files import write_atomically
from mirabel.common.structs import Message
from mirabel.coordinator.backup import BackupReader
from mirabel.coordinator.config import CoordinatorConfig
from mirabel.coordinator.monitoring.monitor import FleetMonitor
from mirabel.coordinator.monitoring.telemetry import AgedReport
from mirabel.coordinator.protocol.messages import UnavailableError

logger = logging.getLogger(__name__)

LAST_REPORTS_PATH = "/v1/replica/last-reports"
SAVE_INTERVAL_S = 30.0
_SILENCE_CHECK_INTERVAL_S = 0.25
_SILENCE_FETCH_INTERVAL_S = 4.0

AgedReports = list[AgedReport]


class _SavedReports(Message, frozen=True):
    format: Literal[1, 2]  # 2 added `AgedReport.late_age_s`
    saved_at: float  # Unix time
    reports: AgedReports


def encode_last_reports(monitor: FleetMonitor) -> bytes:
    return msgspec.msgpack.encode(_SavedReports(2, time.time(), monitor.list_reports()))


def _read_saved_reports(config: CoordinatorConfig, path: Path) -> bytes:
    if config.restore and config.restore.backup_file.exists() and not path.exists():
        with BackupReader(config.restore.backup_file, config) as backup:
            if backup.index.last_reports:
                return backup.index.last_reports
    return path.read_bytes()


async def keep_last_reports(monitor: FleetMonitor, config: CoordinatorConfig) -> None:
    """Restore the saved reports, and then rewrite their file periodically until cancelled."""
    path = config.data_dir / "last-reports"
    try:
        content = await asyncio.to_thread(_read_saved_reports, config, path)
        saved = msgspec.msgpack.decode(content, type=_SavedReports)
    except FileNotFoundError:
        pass
    except (OSError, InputError, msgspec.DecodeError) as error:
        logger.warning("last_reports_unreadable", extra={"error": str(error)})
    else:
        monitor.restore_reports(saved.reports, elapsed_s=max(time.time() - saved.saved_at, 0.0))
    interval_s = min(SAVE_INTERVAL_S, monitor.fleet.round_period_s)
    while True:
        await asyncio.sleep(interval_s)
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
