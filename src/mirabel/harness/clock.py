"""The time since the start of traffic, shared by every process of a run on one machine."""

import asyncio
import math
import time
from pathlib import Path

from mirabel.harness.shared_arrays import create_shared_array


class RunClock:
    """Reads minus infinity until it is started, so that no event is active before that."""

    def __init__(self, path: Path | None = None) -> None:
        """Without `path`, only processes forked from this one share the clock."""
        self._origin_s = create_shared_array(1, "d", path).data

    def start(self, delay_s: float) -> None:
        self._origin_s[0] = time.monotonic() + delay_s  # type: ignore[call-overload]

    def get_origin_s(self) -> float:
        """Return the monotonic clock's reading at the start of traffic."""
        return self._origin_s[0] or math.inf

    def get_time_s(self) -> float:
        return time.monotonic() - self.get_origin_s()

    async def sleep_until(self, time_s: float) -> None:
        await asyncio.sleep(max(0.0, time_s - self.get_time_s()))
