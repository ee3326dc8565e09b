"""The monthly byte budget, spread evenly over each calendar month (UTC)."""

import calendar
import logging
import math
import time
from collections.abc import Callable
from enum import IntEnum
from pathlib import Path
from typing import Literal

import msgspec

from mirabel.common.files import compute_digest, write_atomically
from mirabel.common.structs import NonNegativeFloat, NonNegativeInt

logger = logging.getLogger(__name__)

DAY_S = 86_400
# The file is written ahead of the counted traffic by this much, so that steady reports cause an
# fsync only every few rounds. A crash can forget only the seconds that were not yet counted.
WRITE_AHEAD_BYTES = 1 << 16
# While the wall clock is behind, a crash forgets at most this much of the budget's clock.
CLOCK_SAVE_INTERVAL_S = 600.0
# Of what accrues while a download waits. The rest pays for reports, which may name a rollback.
_SAVED_FRACTION = 0.9
_ISOLATED_REPORT_BYTES = 20_000  # with its connections' handshakes


class Priority(IntEnum):
    """How many model downloads must remain affordable after a transfer."""

    DOWNLOAD = 0
    REPORT = 1  # its reply may name a new version
    UPLOAD = 2


class Usage(msgspec.Struct, frozen=True):
    format_version: Literal[1]
    month: NonNegativeInt  # 12 * year + the month from 0
    used_bytes: NonNegativeInt
    time_s: NonNegativeFloat | None = None  # on the budget's clock; absent before 0.2.0
    checksum: str | None = None  # only in the file; absent before 0.4.0

    def compute_checksum(self) -> str:
        return compute_digest(f"{self.month} {self.used_bytes} {self.time_s or 0:f}".encode())


class ByteBudget:
    """With `bytes_max` of `None`, it allows everything and writes nothing.

    The budget has its own clock, which is stored. It is the wall clock unless that is behind, as
    after a boot without a real-time clock. It then continues from its stored value, with uptime.
    """

    def __init__(
        self,
        data_dir: Path,
        bytes_max: int | None,
        get_wall_time_s: Callable[[], float],
        get_uptime_s: Callable[[], float] = time.monotonic,
    ) -> None:
        self._path = data_dir / "traffic.json"
        self._bytes_max = bytes_max
        self.model_bytes = 0  # the size of the installed version's file, without its base file
        self._get_wall_time_s = get_wall_time_s
        self._get_uptime_s = get_uptime_s
        self._clock_offset_s = -get_uptime_s()  # the budget's clock minus the uptime
        self._month = self._used_bytes = 0
        self._stored = Usage(1, 0, 0)
        self._awaited_bytes = 0
        self._saving_start: tuple[int, float, int] | None = None  # month, allowed and used bytes
        self._report_time_s = -math.inf  # the uptime at the last report
        self._is_download_reserved = True  # by that report
        if bytes_max is not None:
            self._read_usage(bytes_max)

    def add_bytes(self, byte_count: int) -> None:
        if self._bytes_max is not None:
            self._advance_month()
            self._used_bytes += byte_count

    def allows_transfer(self, priority: Priority, byte_count: int) -> bool:
        if self._bytes_max is None:
            return True
        allowed_bytes = self._bytes_max * self._advance_month()
        if priority > Priority.DOWNLOAD and self._awaited_bytes:
            byte_count += self._compute_saved_bytes(allowed_bytes)
        return self._used_bytes + byte_count + priority * self.model_bytes <= allowed_bytes

    def admit_report(self, byte_count: int) -> bool:
        """Return whether to send a report now. Its reply may name a withdrawal.

        So a box that is ahead of its budget still spends a tenth of what accrues on reports, until
        it has used the whole month's bytes.
        """
        is_affordable = self.allows_transfer(Priority.REPORT, byte_count)
        if self._bytes_max is None:
            return is_affordable
        now_s = self._get_uptime_s()
        accrued_bytes = self._bytes_max * (now_s - self._report_time_s) / (31 * DAY_S)
        is_due = (1 - _SAVED_FRACTION) * accrued_bytes >= _ISOLATED_REPORT_BYTES
        has_room = self._used_bytes + _ISOLATED_REPORT_BYTES <= self._bytes_max
        if is_admitted := is_affordable or (is_due and has_room):
            self._report_time_s, self._is_download_reserved = now_s, is_affordable
        return is_admitted

    def allows_new_version(self) -> bool:
        """An affordable report has reserved the bytes of the version that it names."""
        return self._is_download_reserved or self.allows_transfer(
            Priority.DOWNLOAD, self.model_bytes
        )

    def save_for_download(self, byte_count: int) -> None:
        """Keep reports and uploads from spending what a download waits for. Zero ends that."""
        is_possible = self._bytes_max is not None and byte_count < self._bytes_max
        self._awaited_bytes = byte_count if is_possible else 0
        if not self._awaited_bytes:
            self._saving_start = None

    def _compute_saved_bytes(self, allowed_bytes: float) -> int:
        if self._saving_start is None or self._saving_start[0] != self._month:
            self._saving_start = (self._month, allowed_bytes, self._used_bytes)
        _, start_bytes, used_bytes = self._saving_start
        balance_bytes = max(start_bytes - used_bytes - self.model_bytes, 0)
        saved_bytes = balance_bytes + _SAVED_FRACTION * (allowed_bytes - start_bytes)
        return min(int(saved_bytes), self._awaited_bytes)

    def get_unsaved_usage(self) -> Usage | None:
        """Return what to pass to `write_usage`, or `None` if the file covers the traffic so far."""
        if self._bytes_max is None:
            return None
        self._advance_month()
        stored, time_s = self._stored, self._read_clock_s()
        is_saved = stored.month == self._month and stored.used_bytes >= self._used_bytes
        if is_saved and time_s < (stored.time_s or 0.0) + CLOCK_SAVE_INTERVAL_S:
            return None
        used_bytes = stored.used_bytes if is_saved else self._used_bytes + WRITE_AHEAD_BYTES
        return Usage(1, self._month, used_bytes, time_s)

    def write_usage(self, usage: Usage) -> None:
        record = msgspec.structs.replace(usage, checksum=usage.compute_checksum())
        write_atomically(self._path, msgspec.json.encode(record))
        self._stored = usage

    def _read_usage(self, bytes_max: int) -> None:
        try:
            stored = msgspec.json.decode(self._path.read_bytes(), type=Usage)
            if stored.checksum not in (None, stored.compute_checksum()):
                raise ValueError("the counts do not match their checksum")
            self._stored = stored
            self._month, self._used_bytes = self._stored.month, self._stored.used_bytes
            start_s, length_s = _get_month_span(self._month)
            earliest_s = start_s + length_s * min(self._used_bytes / bytes_max, 0.999)
            self._clock_offset_s += self._stored.time_s or earliest_s
        except FileNotFoundError:
            pass
        except (OSError, ValueError, OverflowError) as error:
            logger.error("traffic_file_corrupt", extra={"path": self._path, "error": str(error)})
            self._month = 0
            # Assume that all of the allowance so far was used.
            self._used_bytes = int(bytes_max * self._advance_month())

    def _read_clock_s(self) -> float:
        uptime_s = self._get_uptime_s()
        self._clock_offset_s = max(self._clock_offset_s, self._get_wall_time_s() - uptime_s)
        return uptime_s + self._clock_offset_s

    def _advance_month(self) -> float:
        """Return the fraction of the budget that is available now: one day's share in advance."""
        time_s = self._read_clock_s()
        now = time.gmtime(time_s)
        month = 12 * now.tm_year + now.tm_mon - 1
        if month > self._month:
            self._month, self._used_bytes = month, 0
        start_s, length_s = _get_month_span(self._month)
        return min((time_s - start_s + DAY_S) / length_s, 1.0)


def _get_month_span(month: int) -> tuple[int, int]:
    """Return the Unix time at which `month` starts, and its length in seconds."""
    year, index = divmod(month, 12)
    day_count = calendar.monthrange(year, index + 1)[1]
    return calendar.timegm((year, index + 1, 1, 0, 0, 0)), day_count * DAY_S
