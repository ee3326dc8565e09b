"""Copies the server's model swaps from shared memory to the swap log."""

import math
import time
from pathlib import Path

from mirabel.box.agent.failure_log import FailureLog
from mirabel.box.shared_state import SharedState
from mirabel.box.storage.swap_log import (
    SwapEntry,
    append_swaps,
    read_provisional_ends,
    write_provisional_end,
)

# A larger change of the wall clock is a correction, after which this boot's swaps are dated again.
CLOCK_STEP_MIN_S = 1.0


class SwapRecorder:
    def __init__(self, data_dir: Path, shared_state: SharedState) -> None:
        self._data_dir = data_dir
        self._shared_state = shared_state
        self._clock_offset_s = math.inf
        self._recorded_until_s = -math.inf
        self._failures = FailureLog("swap_log_write")

    def record_swaps(self, clock_offset_s: float) -> None:
        """`clock_offset_s` is the wall clock minus the monotonic clock."""
        state = self._shared_state
        if abs(clock_offset_s - self._clock_offset_s) > CLOCK_STEP_MIN_S:
            self._clock_offset_s, self._recorded_until_s = clock_offset_s, -math.inf

        def create_entry(time_s: float, version: int, variant: int) -> SwapEntry:
            uptime_s, wall_time = time_s - state.booted_at_s, time_s + clock_offset_s
            return SwapEntry(
                1, state.boot_id, round(uptime_s, 6), round(wall_time, 3), version, variant
            )

        swaps = [swap for swap in state.list_swaps() if swap.time_s > self._recorded_until_s]
        try:
            if swaps:
                ends = read_provisional_ends(self._data_dir)
                entries = [end for end in ends if end.boot_id != state.boot_id]
                append_swaps(self._data_dir, entries + [create_entry(*swap) for swap in swaps])
                self._recorded_until_s = swaps[-1].time_s
            write_provisional_end(self._data_dir, create_entry(time.monotonic(), 0, 0))
        except OSError as error:
            self._failures.record_failure(error)
        else:
            self._failures.record_success()
