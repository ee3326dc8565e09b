"""Every box's last report, kept across restarts so that a dead box stays in view.

A starting replica merges its own file with its peers' tables. Losing them costs only that view.
"""

import asyncio
import contextlib
import logging
import time
from pathlib import Path
from typing import Literal

import msgspec

from mirabel.common.files import write_atomically
from mirabel.common.structs import Message
from mirabel.coordinator.monitoring.monitor import FleetMonitor
from mirabel.coordinator.monitoring.telemetry import AgedReport

logger = logging.getLogger(__name__)

LAST_REPORTS_PATH = "/v1/replica/last-reports"
SAVE_INTERVAL_S = 30.0

AgedReports = list[AgedReport]


class _SavedReports(Message, frozen=True):
    format: Literal[1, 2]  # 2 added `AgedReport.late_age_s`
    saved_at: float  # Unix time
    reports: AgedReports


async def keep_last_reports(monitor: FleetMonitor, path: Path) -> None:
    """Restore the reports in `path`, and then rewrite it periodically until cancelled."""
    try:
        saved = msgspec.msgpack.decode(await asyncio.to_thread(path.read_bytes), type=_SavedReports)
    except FileNotFoundError:
        pass
    except (OSError, msgspec.DecodeError) as error:
        logger.warning("last_reports_unreadable", extra={"error": str(error)})
    else:
        monitor.restore_reports(saved.reports, elapsed_s=max(time.time() - saved.saved_at, 0.0))
    interval_s = min(SAVE_INTERVAL_S, monitor.fleet.round_period_s)
    while True:
        await asyncio.sleep(interval_s)
        content = msgspec.msgpack.encode(_SavedReports(2, time.time(), monitor.list_reports()))
        with contextlib.suppress(OSError):  # the replica's health reports a failing disk
            await asyncio.to_thread(write_atomically, path, content)
