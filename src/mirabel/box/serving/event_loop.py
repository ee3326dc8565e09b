"""A minimal edge-triggered epoll loop.

asyncio cannot leave ready sockets unread for a while, and wake-ups dominate a fleet's CPU time.
See journal/serving-request-path.md.
"""

import math
import os
import select
import time
from collections import deque
from collections.abc import Callable

from mirabel.box.serving.interruptible_poll import EVENT_COUNT_MAX, poll_until_interrupted

_EVENT_MASK = select.EPOLLIN | select.EPOLLOUT | select.EPOLLRDHUP | select.EPOLLET
_BACKLOG_EVENT_COUNT = 32
# `handle_events` returns after this much work, so that a flood of input cannot delay a batch.
_TIME_SLICE_S = 0.005
_CALLBACK_S = 0.0005  # about the duration of a deferred callback
# A poll that took longer than this has blocked, so no input was waiting before it.
_BLOCKED_POLL_S = 0.001
# One that ended this long after its timeout was stalled, so input may have waited throughout.
_STALLED_POLL_S = 0.003
_LONG_POLL_S = 0.02  # a pause that matters makes a shorter one end late


class EventLoop:
    def __init__(self, on_events: Callable[[], None]) -> None:
        """`on_events` is called after each poll that reports input, before any handler."""
        self._on_events = on_events
        # Gets the events before their handlers do, and removes one or more, or returns False.
        self.take_events: Callable[[deque[tuple[int, int]]], bool] = lambda events: False
        self._epoll = select.epoll()
        self._handlers: dict[int, Callable[[int], None]] = {}
        self._events: deque[tuple[int, int]] = deque()
        self._deferred: deque[Callable[[], None]] = deque()
        self._is_rearmed = False  # since the last poll
        self._was_stopped = False  # during the current poll
        self._emptied_at_s = self._previously_emptied_at_s = time.monotonic()
        # The input that is being handled arrived no earlier than this, scheduling delay aside.
        self.unread_since_s = self._emptied_at_s
        self._blocked_since_s = math.inf  # the start of the last poll, if that has blocked
        self.busy_since_s = self._emptied_at_s  # the end of the last wait
        self.polled_at_s = self._emptied_at_s  # the start of the last poll
        self.delayed_until_s = 0.0  # 0 unless the last wait has delayed its input
        self._is_real_time = os.sched_getscheduler(0) == os.SCHED_RR
        self._running_since_s = self._emptied_at_s

    def close(self) -> None:
        self._epoll.close()

    def register(self, descriptor: int, handler: Callable[[int], None]) -> None:
        """Call `handler(event_mask)` when `descriptor` becomes ready, and possibly spuriously."""
        self._handlers[descriptor] = handler
        self._epoll.register(descriptor, _EVENT_MASK)

    def unregister(self, descriptor: int) -> None:
        del self._handlers[descriptor]
        self._epoll.unregister(descriptor)

    def rearm(self, descriptor: int) -> None:
        """Report `descriptor` again, after the others, if it is still ready."""
        self._epoll.modify(descriptor, _EVENT_MASK)
        self._is_rearmed = True

    def defer(self, callback: Callable[[], None]) -> None:
        """Run `callback` after those that were deferred before it."""
        self._deferred.append(callback)

    def has_events(self) -> bool:
        """Return whether polled input still awaits its handler."""
        return bool(self._events)

    def has_backlog(self) -> bool:
        return len(self._events) > _BACKLOG_EVENT_COUNT or bool(self._deferred)

    def record_stop(self) -> None:
        """Call this on SIGCONT. A poll during which the process was stopped only seems to block."""
        self._was_stopped = True
        self.unread_since_s = self._previously_emptied_at_s
        self._emptied_at_s = min(self._emptied_at_s, self.polled_at_s)

    def record_arrival(self, arrival_s: float) -> None:
        """The input that ended a blocked poll shows if the process was paused right after it."""
        if self._blocked_since_s < arrival_s < self.unread_since_s:
            self.unread_since_s = arrival_s
            if not self.delayed_until_s:
                self._emptied_at_s = min(self._emptied_at_s, arrival_s)

    def wait(self, wake_at_s: float, defers_input: bool, read_delay_s: float = 0.0) -> None:
        """Wait for `wake_at_s`, or for input unless `defers_input`.

        Input that ends a wait is left unread for `read_delay_s`, until `delayed_until_s`.
        """
        self.delayed_until_s = 0.0
        if not self._events:
            self._poll(-math.inf if self._deferred else wake_at_s, defers_input, read_delay_s)
        # SCHED_RR's own time slice is 100 ms, so a server with a backlog would make the other
        # servers on its core late.
        if self._is_real_time and time.monotonic() - self._running_since_s > 2 * _TIME_SLICE_S:
            if os.sched_getscheduler(0) == os.SCHED_RR:  # a slow model's server leaves it
                os.sched_yield()
            self._running_since_s = time.monotonic()

    def handle_events(self) -> None:
        """Handle one time slice of input. Deferred work gets half, and what the events leave."""
        events, handlers = self._events, self._handlers
        slice_end_s = time.monotonic() + _TIME_SLICE_S
        deferred, deferred_s = self._deferred, _TIME_SLICE_S / 2
        while events:
            if deferred and deferred_s > 0.0:
                start_s = time.monotonic()
                self._run_deferred(min(start_s + deferred_s, slice_end_s))
                deferred_s -= time.monotonic() - start_s
            if not self.take_events(events):
                descriptor, mask = events.popleft()
                if handler := handlers.get(descriptor):
                    handler(mask)
            if time.monotonic() > slice_end_s:
                break
            if self._is_rearmed and not events:  # or each part of a body would wait for a batch
                self._poll(-math.inf, False)
        if deferred and (deferred_s > 0.0 or time.monotonic() < slice_end_s - _CALLBACK_S):
            self._run_deferred(slice_end_s - _CALLBACK_S)

    def _run_deferred(self, until_s: float) -> None:
        while self._deferred:
            self._deferred.popleft()()
            if time.monotonic() > until_s:
                break

    def _poll(self, wake_at_s: float, defers_input: bool, read_delay_s: float = 0.0) -> None:
        before_s, self._is_rearmed, self._was_stopped = time.monotonic(), False, False
        self.polled_at_s, timeout_s = before_s, wake_at_s - before_s
        if timeout_s <= 0.0:
            timeout_s = 0.0
        elif defers_input:
            time.sleep(timeout_s)
            self.polled_at_s, timeout_s = time.monotonic(), 0.0
        elif timeout_s > 3600.0:
            timeout_s = 3600.0
        if timeout_s < _LONG_POLL_S:
            events = self._epoll.poll(timeout_s, EVENT_COUNT_MAX)
        elif (polled := poll_until_interrupted(self._epoll, timeout_s)) is None:
            events, self._was_stopped = [], True
        else:
            events = polled
        now_s = time.monotonic()
        has_waited = now_s - before_s > _BLOCKED_POLL_S
        was_stalled = self._was_stopped or now_s - before_s > timeout_s + _STALLED_POLL_S
        if was_stalled and timeout_s and not events:
            events = self._epoll.poll(0.0, EVENT_COUNT_MAX)  # an interrupted poll is not repeated
        has_blocked = has_waited and timeout_s and not was_stalled
        self._previously_emptied_at_s = self._emptied_at_s
        self.unread_since_s = now_s if has_blocked else self._emptied_at_s
        self._blocked_since_s = before_s if has_blocked else math.inf
        # The process may be paused between the poll's return and `now_s`.
        emptied_at_s = now_s if has_blocked else self.polled_at_s
        if read_delay_s and has_blocked and 0 < len(events) < _BACKLOG_EVENT_COUNT:
            self.delayed_until_s = now_s + read_delay_s
            time.sleep(read_delay_s)
            self.polled_at_s, masks = time.monotonic(), dict(events)
            masks.update(self._epoll.poll(0.0, EVENT_COUNT_MAX))  # a new mask may have a hang-up
            events, emptied_at_s, now_s = [*masks.items()], self.polled_at_s, time.monotonic()
        if has_waited:
            self._running_since_s = now_s
        if len(events) < EVENT_COUNT_MAX:
            self._emptied_at_s = emptied_at_s
            if has_waited:
                self.busy_since_s = now_s
        self._events.extend(events)
        if self._events:
            self._on_events()
