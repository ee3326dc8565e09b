"""Copies the server's model swaps from shared memory to the swap log."""

import math
from pathlib import Path

from mirabel.box.agent.failure_log import FailureLog
from mirabel.box.shared_state import SharedState
from mirabel.box.storage.swap_log import SwapEntry, append_swaps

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
        swaps = [swap for swap in state.list_swaps() if swap.time_s > self._recorded_until_s]
        if not swaps:
            return
        entries = [
            SwapEntry(
                1,
                state.boot_id,
                round(time_s - state.booted_at_s, 6),
                round(time_s + clock_offset_s, 3),
                version,
                variant,
            )
            for time_s, version, variant in swaps
        ]
        try:
            append_swaps(self._data_dir, entries)
        except OSError as error:
            self._failures.record_failure(error)
        else:
            self._failures.record_success()
            self._recorded_until_s = swaps[-1].time_s
