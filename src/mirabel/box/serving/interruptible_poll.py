"""A poll that reports its interruption.

A cgroup's freezer and a debugger pause a process with no SIGCONT. They make `epoll_wait` fail with
EINTR, which `select.epoll` hides.
"""

import ctypes
import math
import platform
import select

EVENT_COUNT_MAX = 1024
_EVENT_WORD_COUNT = 3 if platform.machine() == "x86_64" else 4  # only there is the struct packed
_Events = ctypes.c_uint32 * (_EVENT_WORD_COUNT * EVENT_COUNT_MAX)
_epoll_wait = ctypes.CDLL(None).epoll_wait


def poll_until_interrupted(epoll: select.epoll, timeout_s: float) -> list[tuple[int, int]] | None:
    """As `epoll.poll`, but return None after an error, such as an interruption."""
    words, step = _Events(), _EVENT_WORD_COUNT
    count = _epoll_wait(epoll.fileno(), words, EVENT_COUNT_MAX, math.ceil(1000 * timeout_s))
    events = [(words[start + step - 2], words[start]) for start in range(0, count * step, step)]
    return events if count >= 0 else None
