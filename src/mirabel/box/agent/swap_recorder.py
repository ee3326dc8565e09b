"""Copies the server's model swaps from shared memory to the swap log."""

import asyncio
import math
import time
from collections import deque
from pathlib import Path

from mirabel.box.agent.concurrency import DiskThread
from mirabel.box.agent.failure_log import FailureLog
from mirabel.box.shared_state import SharedState, Swap
from mirabel.box.storage.swap_log import (
    SwapEntry,
    append_swaps,
    read_provisional_ends,
    sync_swap_log,
    write_provisional_end,
)

# A larger change of the wall clock is a correction, after which this boot's swaps are dated again.
CLOCK_STEP_MIN_S = 1.0
SYNC_INTERVAL_S = 30.0
_UNWRITTEN_COUNT_MAX = 100_000  # as many as the log covers


def _read_suspended_s() -> float:
    """Return for how long the machine has been suspended since it booted."""
    while True:
        before_s, boot_s = time.monotonic(), time.clock_gettime(time.CLOCK_BOOTTIME)
        if time.monotonic() - before_s < CLOCK_STEP_MIN_S / 100:  # else the process was preempted
            return boot_s - before_s


class SwapRecorder:
    def __init__(self, data_dir: Path, shared_state: SharedState) -> None:
        self._data_dir = data_dir
        self._shared_state = shared_state
        self._clock_offset_s = math.inf
        self._recorded_until_s = -math.inf
        self._unwritten: deque[SwapEntry] = deque(maxlen=_UNWRITTEN_COUNT_MAX)
        self._suspended_s = _read_suspended_s()
        self._called_at_s = time.monotonic()
        self._resumed_at_s = -math.inf
        self._failures = FailureLog("swap_log_write")
        # On the agent's disk thread, a slow fsync would make a running box look stopped.
        self._thread = DiskThread(niceness=0)
        self._is_recording = False
        self._error: Exception | None = None  # of that thread

    def start_recording(self, clock_offset_s: float) -> None:
        """Run `record_swaps` in a thread, unless the previous call still waits for the disk."""

        def record_in_thread() -> None:
            try:
                self.record_swaps(clock_offset_s)
            except Exception as error:
                self._error = error
            self._is_recording = False

        if self._error is not None:
            raise self._error
        if not self._is_recording:
            self._is_recording = True
            self._thread.submit(record_in_thread)

    async def finish_recording(self, clock_offset_s: float) -> None:
        await self._thread.run(self.record_swaps, clock_offset_s)
        try:
            await self._thread.run(sync_swap_log, self._data_dir)
        except OSError as error:
            self._failures.record_failure(error)

    def record_swaps(self, clock_offset_s: float) -> None:
        """`clock_offset_s` is the wall clock minus the monotonic clock."""
        state, now_s = self._shared_state, time.monotonic()
        self._record_suspend(clock_offset_s)
        self._called_at_s = now_s
        if abs(clock_offset_s - self._clock_offset_s) > CLOCK_STEP_MIN_S:
            self._clock_offset_s, self._recorded_until_s = clock_offset_s, self._resumed_at_s
        is_new = state.get_last_swap().time_s > self._recorded_until_s
        for swap in state.list_swaps() if is_new else ():
            if swap.time_s > self._recorded_until_s:
                self._unwritten.append(self._create_entry(swap, clock_offset_s))
                self._recorded_until_s = swap.time_s
        try:
            if self._unwritten:
                ends = read_provisional_ends(self._data_dir)
                entries = [end for end in ends if end.boot_id != state.boot_id]
                append_swaps(self._data_dir, [*entries, *self._unwritten])
                self._unwritten.clear()
            end = self._create_entry(Swap(time.monotonic(), 0, 0), clock_offset_s)
            write_provisional_end(self._data_dir, end)
        except OSError as error:
            self._failures.record_failure(error)
        else:
            self._failures.record_success()

    async def sync_periodically(self, disk: DiskThread) -> None:
        """Bound what a power loss takes, whatever the kernel's writeback interval is."""
        failures = FailureLog("swap_log_sync")
        while True:  # an earlier agent may have ended before its next sync
            try:
                await disk.run(sync_swap_log, self._data_dir)
            except OSError as error:
                failures.record_failure(error)
            else:
                failures.record_success()
            await asyncio.sleep(SYNC_INTERVAL_S)

    def _record_suspend(self, clock_offset_s: float) -> None:
        """Log a suspend since the previous call as a gap that begins at that call."""
        previous_s, self._suspended_s = self._suspended_s, _read_suspended_s()
        if (duration_s := self._suspended_s - previous_s) <= CLOCK_STEP_MIN_S:
            return
        swaps = [
            swap for swap in self._shared_state.list_swaps() if swap.time_s < self._called_at_s
        ]
        if swaps:
            self._resumed_at_s = self._called_at_s + 1e-5  # an entry's uptime must be unique
            stop, start = (
                Swap(self._called_at_s, 0, 0),
                swaps[-1]._replace(time_s=self._resumed_at_s),
            )
            self._unwritten.append(self._create_entry(stop, clock_offset_s - duration_s))
            self._unwritten.append(self._create_entry(start, clock_offset_s, round(duration_s, 3)))

    def _create_entry(
        self, swap: Swap, clock_offset_s: float, suspended_s: float | None = None
    ) -> SwapEntry:
        state = self._shared_state
        uptime_s = round(swap.time_s - state.booted_at_s, 6)
        wall_time = round(swap.time_s + clock_offset_s, 3)
        return SwapEntry(
            1, state.boot_id, uptime_s, wall_time, swap.version, swap.variant, suspended_s
        )
