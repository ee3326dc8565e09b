"""Remembers a box's cameras across boots, so that one which stays silent is reported."""

import logging
import math
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Annotated

import msgspec

from mirabel.box.agent.concurrency import DiskThread, Signal
from mirabel.box.agent.failure_log import FailureLog
from mirabel.common.files import write_atomically
from mirabel.common.structs import NonNegativeFloat
from mirabel.learning.variants.cameras import NAMED_CAMERAS
from mirabel.wire.boxes import CameraId

logger = logging.getLogger(__name__)

FORGETTING_TIMEOUT_S = 86_400.0  # of uptime; a camera that is absent for longer is not reported
START_TIMEOUT_S = 300.0  # a camera that worked before the boot has this long to send again
_ABSENCE_STEP_S = 600.0  # the file has multiples of this, which bounds its writes
_WRITE_INTERVAL_S = 10.0
_CAMERA_COUNT_MAX = NAMED_CAMERAS.stop  # of a report

Absences = dict[CameraId, float | None]  # how long each has been absent, or `None` if it is not
_FILE_TYPE = Annotated[
    list[tuple[CameraId, NonNegativeFloat | None]], msgspec.Meta(max_length=_CAMERA_COUNT_MAX)
]


class CameraHistory:
    def __init__(self, data_dir: Path, is_serving: Callable[[], bool]) -> None:
        self._is_serving = is_serving
        self._path, self._signal = data_dir / "cameras.json", Signal()
        self._missing: Absences = {}  # of earlier boots; these have sent nothing since
        try:
            self._missing = dict(msgspec.json.decode(self._path.read_bytes(), type=_FILE_TYPE))
        except FileNotFoundError:
            pass
        except (OSError, ValueError) as error:
            logger.warning("camera_file_unreadable", extra={"error": str(error)})
        self._current = self._saved = dict(self._missing)
        self.saved_ids = tuple(self._missing)  # by earlier boots
        self._started_s = math.inf  # when the box first served
        self._next_write_s = -math.inf
        self.absent_ids: list[CameraId] = []  # of the missing ones

    def observe_cameras(self, cameras: Mapping[CameraId, float | None], now_s: float) -> None:
        """`cameras` has this boot's, as in `Absences`."""
        if not self._missing and cameras == self._current == self._saved:
            return
        if self._started_s > now_s and self._is_serving():
            self._started_s = now_s
        elapsed_s, absences = max(now_s - self._started_s, 0.0), dict(cameras)
        for key, absent_s in list(self._missing.items()):
            is_expired = (absent_s or 0) + elapsed_s >= FORGETTING_TIMEOUT_S
            if key in cameras or is_expired or len(absences) >= _CAMERA_COUNT_MAX:
                del self._missing[key]
            elif absent_s is None and elapsed_s < START_TIMEOUT_S:
                absences[key] = None
            else:
                absences[key] = (absent_s or 0) + elapsed_s
        previous_ids = self.absent_ids
        self.absent_ids = [key for key in self._missing if absences[key] is not None]
        for key in set(self.absent_ids).difference(previous_ids):
            logger.warning("camera_state", extra={"camera": key, "state": "absent"})
        self._current = {key: x and x - x % _ABSENCE_STEP_S for key, x in absences.items()}
        if self._current != self._saved and now_s >= self._next_write_s:
            self._next_write_s = now_s + _WRITE_INTERVAL_S
            self._signal.notify()

    async def save_on_change(self, disk: DiskThread) -> None:
        failures = FailureLog("camera_file_write")
        while True:
            await self._signal.wait()
            try:
                await disk.run(self._write_file, absences := self._current)
            except OSError as error:
                failures.record_failure(error)
            else:
                failures.record_success()
                self._saved = absences

    def _write_file(self, absences: Absences) -> None:
        write_atomically(self._path, msgspec.json.encode(list(absences.items())))
