"""The monthly byte budget, spread evenly over each calendar month (UTC)."""

import calendar
import logging
import time
from collections.abc import Callable
from enum import IntEnum
from pathlib import Path
from typing import Literal

import msgspec

from mirabel.common.files import write_atomically
from mirabel.common.structs import NonNegativeInt

logger = logging.getLogger(__name__)

DAY_S = 86_400
# The file is written ahead of the counted traffic by this much, so that steady reports cause an
# fsync only every few rounds. A crash can forget only the seconds that were not yet counted.
WRITE_AHEAD_BYTES = 1 << 16


class Priority(IntEnum):
    """How many model downloads must remain affordable after a transfer."""

    DOWNLOAD = 0
    REPORT = 1  # its reply may name a new version
    UPLOAD = 2


class Usage(msgspec.Struct, frozen=True):
    format_version: Literal[1]
    month: NonNegativeInt  # 12 * year + the month from 0
    used_bytes: NonNegativeInt


class ByteBudget:
    """With `bytes_max` of `None`, it allows everything and writes nothing."""

    def __init__(
        self,
        data_dir: Path,
        bytes_max: int | None,
        model_bytes: int,
        get_wall_time_s: Callable[[], float],
    ) -> None:
        self._path = data_dir / "traffic.json"
        self._bytes_max = bytes_max
        self._model_bytes = model_bytes
        self._get_wall_time_s = get_wall_time_s
        self._month = self._used_bytes = 0
        self._stored = Usage(1, 0, 0)
        if bytes_max is not None:
            self._read_usage(bytes_max)

    def add_bytes(self, byte_count: int) -> None:
        self._advance_month()
        self._used_bytes += byte_count

    def allows_transfer(self, priority: Priority, byte_count: int) -> bool:
        if self._bytes_max is None:
            return True
        allowed_bytes = self._bytes_max * self._advance_month()
        return self._used_bytes + byte_count + priority * self._model_bytes <= allowed_bytes

    def get_unsaved_usage(self) -> Usage | None:
        """Return what to pass to `write_usage`, or `None` if the file covers the traffic so far."""
        is_saved = self._stored.month == self._month and self._stored.used_bytes >= self._used_bytes
        if self._bytes_max is None or is_saved:
            return None
        return Usage(1, self._month, self._used_bytes + WRITE_AHEAD_BYTES)

    def write_usage(self, usage: Usage) -> None:
        write_atomically(self._path, msgspec.json.encode(usage))
        self._stored = usage

    def _read_usage(self, bytes_max: int) -> None:
        try:
            self._stored = msgspec.json.decode(self._path.read_bytes(), type=Usage)
            self._month, self._used_bytes = self._stored.month, self._stored.used_bytes
        except FileNotFoundError:
            pass
        except (OSError, ValueError) as error:
            logger.error("traffic_file_corrupt", extra={"path": self._path, "error": str(error)})
            # Assume that all of the allowance so far was used.
            self._used_bytes = int(bytes_max * self._advance_month())

    def _advance_month(self) -> float:
        """Return the fraction of the budget that is available by now: one day's share in advance.

        A clock that steps back, as on a boot without a real-time clock, never resets the count.
        """
        now = time.gmtime(self._get_wall_time_s())
        month = 12 * now.tm_year + now.tm_mon - 1
        if month > self._month:
            self._month, self._used_bytes = month, 0
        if month < self._month:
            return 1.0
        elapsed_s = now.tm_mday * DAY_S + now.tm_hour * 3600 + now.tm_min * 60 + now.tm_sec
        return min(elapsed_s / (calendar.monthrange(now.tm_year, now.tm_mon)[1] * DAY_S), 1.0)
