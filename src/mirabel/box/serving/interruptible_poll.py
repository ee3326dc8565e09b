"""A poll that reports its interruption.

A cgroup's freezer and a debugger pause a process with no SIGCONT. They make `epoll_wait` fail with
EINTR, which `select.epoll` hides.
"""

import ctypes
import math
import platform
import select
import struct

EVENT_COUNT_MAX = 1024
# A wake-up finds the caches cold, so the buffer is small. A long poll usually ends with one event.
_BUFFERED_EVENT_COUNT = 16
# The mask and the descriptor in struct epoll_event, which is packed only on x86-64.
_EVENT = struct.Struct("=Ii4x" if platform.machine() == "x86_64" else "=I4xi4x")
_Events = ctypes.c_char * (_EVENT.size * _BUFFERED_EVENT_COUNT)
_epoll_wait = ctypes.CDLL(None).epoll_wait


def poll_until_interrupted(epoll: select.epoll, timeout_s: float) -> list[tuple[int, int]] | None:
    """As `epoll.poll`, but return None after an error, such as an interruption."""
    buffer = _Events()
    count = _epoll_wait(epoll.fileno(), buffer, _BUFFERED_EVENT_COUNT, math.ceil(1000 * timeout_s))
    if count == 1:
        return [_EVENT.unpack_from(buffer)[::-1]]
    if count < 0:
        return None
    events = [event[::-1] for event in _EVENT.iter_unpack(buffer.raw[: count * _EVENT.size])]
    if count == _BUFFERED_EVENT_COUNT:
        events += epoll.poll(0.0, EVENT_COUNT_MAX - count)
    return events
