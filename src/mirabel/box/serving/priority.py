"""CPU priority and memory locks for a process that must wake up on time. All are best effort."""

import contextlib
import ctypes
import mmap
import os

import numpy as np

SERVER_REAL_TIME_PRIORITY = 2

_MCL_CURRENT = 1
_MCL_ONFAULT = 4
_libc = ctypes.CDLL(None)


def raise_priority(niceness: int, real_time_priority: int | None) -> None:
    """Apply each of the two settings that the process is permitted to (CAP_SYS_NICE or rlimits).

    A real-time thread moves to any core that runs none. A normal thread can wait behind a busy
    neighbour for tens of milliseconds, whatever its niceness: journal/serving-request-path.md.
    """
    with contextlib.suppress(PermissionError):
        os.setpriority(os.PRIO_PROCESS, 0, niceness)
    if real_time_priority is not None:
        with contextlib.suppress(PermissionError):
            os.sched_setscheduler(0, os.SCHED_RR, os.sched_param(real_time_priority))


def lock_mapped_memory() -> None:
    """Keep each page of the present mappings resident once it has been touched.

    Under memory pressure the kernel evicts library code, and reading it back blocks the process.
    """
    _libc.mlockall(_MCL_CURRENT | _MCL_ONFAULT)


def lock_buffer(buffer: mmap.mmap) -> None:
    """Keep `buffer` resident until it is unmapped."""
    address = np.frombuffer(buffer, np.uint8).ctypes.data
    _libc.mlock(ctypes.c_void_p(address), ctypes.c_size_t(len(buffer)))
