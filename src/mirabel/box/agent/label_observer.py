"""Passes the server's new labels to the selector, and only then releases them to the trainer."""

import asyncio
import time
from collections.abc import Callable

from mirabel.box.agent.concurrency import Signal
from mirabel.box.shared_state import LabelFlush, SharedState
from mirabel.common.allocator import reuse_large_blocks
from mirabel.learning.variants.selection import VariantSelector

_SLICE_BYTES_MAX = 4 << 20  # bounds each copy from the server's ring, and each stall of the loop
_LARGE_SLICE_BYTES = 256 << 10
_PAUSE_FRACTION = 0.1  # of a slice's duration, for the agent's other tasks and threads


class LabelObserver:
    """A flush takes the labels that the ring has at its start, in slices if they are large."""

    def __init__(self, selector: VariantSelector, shared_state: SharedState) -> None:
        self._selector = selector
        self._shared_state = shared_state
        self._flush: LabelFlush | None = None  # the unfinished one
        self._remaining_row_count = 0  # of that flush
        self._resume_at_s = 0.0
        self._signal = Signal()

    @property
    def is_flushing(self) -> bool:
        """Whether the selector has had labels that are not released yet."""
        return self._flush is not None

    def observe_labels(self, now_s: float) -> None:
        """Observe one slice, unless the pause after the previous one has not ended."""
        state, flush = self._shared_state, self._flush
        if now_s < self._resume_at_s:
            return
        if flush is None:
            # The server adds the rows before it advances the log's end.
            flush = LabelFlush(now_s, state.get_label_log_end())
            self._remaining_row_count = state.count_unread_examples()
        if row_count := self._remaining_row_count:
            slice_row_count = max(_SLICE_BYTES_MAX // state.example_bytes, 1)
            self._remaining_row_count = max(row_count - slice_row_count, 0)
            byte_count = min(row_count, slice_row_count) * state.example_bytes
            if byte_count < _LARGE_SLICE_BYTES:
                self._observe_slice(byte_count, flush.time_s)
            else:
                with reuse_large_blocks():  # page faults would take most of the time
                    self._observe_slice(byte_count, flush.time_s)
        if self._remaining_row_count or (self._flush and state.count_unread_examples()):
            end_s = time.monotonic()
            self._resume_at_s = end_s + _PAUSE_FRACTION * (end_s - now_s)
            self._signal.notify()
        self._flush = flush if self._remaining_row_count else None
        if self._flush is None:
            state.record_label_flush(*flush)

    def _observe_slice(self, byte_count: int, time_s: float) -> None:
        state, alarms = self._shared_state, self._selector.alarms
        if examples := state.read_examples(byte_count):
            self._selector.request_counts = state.offered.tolist()
            self._selector.observe_labels(examples, time_s)
            for task in {*examples.task_indices.tolist()} & {*range(len(alarms.detectors))}:
                state.normal_error_rates[task] = alarms.predict_stable_error([task])

    async def run(self, flush_state: Callable[[], None]) -> None:
        """Call `flush_state`, which calls `observe_labels`, at the end of each pause."""
        while True:
            await self._signal.wait()
            await asyncio.sleep(self._resume_at_s - time.monotonic())
            self._resume_at_s = 0.0
            flush_state()
