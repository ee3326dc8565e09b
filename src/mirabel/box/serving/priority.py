"""CPU priority and memory locks for a process that must wake up on time. All are best effort."""

import contextlib
import ctypes
import itertools
import math
import os
import platform
import struct
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np

SERVER_REAL_TIME_PRIORITY = 2

# Larger mappings are numerical kernels, mostly for other CPUs. Calibration runs the ones in use.
_PRELOADED_BYTES_MAX = 16 << 20
_SCHED_SETATTR_NUMBERS = {"x86_64": 314, "aarch64": 274}  # glibc has no wrapper before 2.41
_SCHED_ATTR = struct.Struct("IIQiIQQQ")
_CROWDED_WAIT_S = 0.0015
_STAT_BYTES_MAX = 1 << 16  # about 600 cores
_WORKER_NICENESS = 2
# A moved worker was starved if it waited this long, and this multiple of its CPU time.
_STARVED_WAIT_S, _STARVED_WAIT_FACTOR = 0.01, 2.0
_MOVE_BACKOFF_S = 30.0
_MCL_CURRENT = 1
_MCL_ONFAULT = 4
_libc = ctypes.CDLL(None)
_get_current_core = ctypes.PyDLL(None).sched_getcpu  # keeps the GIL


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


def is_real_time() -> bool:
    return os.sched_getscheduler(0) == os.SCHED_RR


def lower_priority(niceness: int) -> None:
    """Add to the calling thread's niceness. A real-time thread ignores that, and loses a level."""
    os.nice(niceness)
    if niceness and is_real_time():
        set_real_time_level(0, SERVER_REAL_TIME_PRIORITY - 1)


def yield_to_event_loop(server_pid: int) -> None:
    """Put the calling thread just below the server's loop, which must still reply to every request.

    A larger step makes the workers share one core, and their batches late.
    """
    with contextlib.suppress(PermissionError):
        niceness = os.getpriority(os.PRIO_PROCESS, server_pid) + _WORKER_NICENESS
        os.setpriority(os.PRIO_PROCESS, 0, niceness)


def leave_occupied_core(occupied_cores: set[int]) -> int:
    """Move the calling thread off `occupied_cores` if it has another core, and return its core.

    The kernel pulls a waiting thread to a core that falls idle, but not to one that falls to the
    trainer. The thread is not pinned, since other programs may need any of the cores.
    """
    if _get_current_core() in occupied_cores:
        cores = os.sched_getaffinity(0)
        with contextlib.suppress(OSError):  # no core is left
            os.sched_setaffinity(0, cores - occupied_cores)
            os.sched_setaffinity(0, cores)
    core: int = _get_current_core()
    return core


class WorkerPlacement:
    """Keeps workers on separate cores, unless a program of a higher priority starves them there."""

    def __init__(self) -> None:
        self._occupied_cores: list[int] = []  # on which the running batches began to compute
        self._backoff_until_s = -math.inf

    @contextlib.contextmanager
    def occupy_core(self) -> Iterator[None]:
        core, start_s = _get_current_core(), time.monotonic()
        if is_moving := core in self._occupied_cores and start_s > self._backoff_until_s:
            cpu_start_s = time.thread_time()
            core = leave_occupied_core(set(self._occupied_cores))
        self._occupied_cores.append(core)
        try:
            yield
        finally:
            self._occupied_cores.remove(core)
        if is_moving:
            end_s, cpu_s = time.monotonic(), time.thread_time() - cpu_start_s
            if end_s - start_s - cpu_s > max(_STARVED_WAIT_S, _STARVED_WAIT_FACTOR * cpu_s):
                self._backoff_until_s = end_s + _MOVE_BACKOFF_S


def set_real_time_level(thread_id: int, level: int) -> None:
    """Set `level`, or the highest that is permitted. A normal thread stays as it is."""
    for candidate in range(level, 0, -1):
        with contextlib.suppress(OSError):
            os.sched_setparam(thread_id, os.sched_param(candidate))
            return


def leave_real_time() -> None:
    """Return every thread of this process to the normal policy."""
    for thread in Path("/proc/self/task").iterdir():
        with contextlib.suppress(ProcessLookupError):
            os.sched_setscheduler(int(thread.name), os.SCHED_OTHER, os.sched_param(0))


def shorten_time_slice(slice_s: float) -> None:
    """From Linux 6.12 on, a thread with a short slice preempts others when it wakes up.

    That needs no privilege, and leaves the thread's share of the CPU as it is.
    """
    if number := _SCHED_SETATTR_NUMBERS.get(platform.machine()):
        attributes = (os.SCHED_OTHER, 0, os.nice(0), 0, round(1e9 * slice_s), 0, 0)
        _libc.syscall(number, 0, _SCHED_ATTR.pack(_SCHED_ATTR.size, *attributes), 0)


def compute_crowded_wait() -> float:
    """Return the mean run-queue time per wake-up at which the cores are nearly full.

    Real-time threads share one queue, which is shorter at the same load if it has more cores.
    """
    return _CROWDED_WAIT_S / math.cbrt(len(os.sched_getaffinity(0)) if is_real_time() else 1)


def generate_queue_waits() -> Iterator[float]:
    """Yield how long the calling thread has waited for a CPU since the previous value."""
    total_ns = 0
    with contextlib.suppress(OSError), Path("/proc/thread-self/schedstat").open("rb") as file:
        while True:
            previous_ns, total_ns = total_ns, int(os.pread(file.fileno(), 80, 0).split()[1])
            yield (total_ns - previous_ns) / 1e9
    yield from itertools.repeat(0.0)  # a kernel without CONFIG_SCHED_INFO


def generate_spare_fractions() -> Iterator[float]:
    """Yield the part of this thread's cores that was spare since the previous value.

    That is their idle time and that of niced threads, such as trainers, which yield to a server.
    If this thread is niced too, that count includes the servers, so only idle time is spare.
    """
    is_niced = os.nice(0) > 0
    cores, spare_ticks, total_ticks = {b"cpu%d" % core for core in os.sched_getaffinity(0)}, 0, 0
    with contextlib.suppress(OSError), Path("/proc/stat").open("rb") as file:
        while True:
            text, previous = os.pread(file.fileno(), _STAT_BYTES_MAX, 0), (spare_ticks, total_ticks)
            spare_ticks = total_ticks = 0
            for line in text[: text.find(b"\nintr")].splitlines():
                name, *fields = line.split()
                if name in cores:  # user, nice, system, idle, iowait, irq, softirq and steal
                    ticks = [*map(int, fields[:8])]
                    spare_ticks += ticks[3] + ticks[4] + (0 if is_niced else ticks[1])
                    total_ticks += sum(ticks)
            yield (spare_ticks - previous[0]) / max(total_ticks - previous[1], 1)
    yield from itertools.repeat(0.0)


def lock_mapped_memory() -> None:
    """Keep the present mappings resident, so that the process never waits for the disk.

    Library code is read in now, because a first request or a rare error runs code that nothing has
    touched yet. Other pages are locked as they are touched, which keeps them shared after a fork.
    """
    _libc.mlockall(_MCL_CURRENT | _MCL_ONFAULT)
    for line in Path("/proc/self/maps").read_bytes().splitlines():
        address_range, permissions, _, _, inode, *_ = line.split()
        start, end = (int(address, 16) for address in address_range.split(b"-"))
        if permissions.startswith(b"r-") and int(inode) and end - start <= _PRELOADED_BYTES_MAX:
            _lock_range(start, end - start)


def lock_buffer(buffer: memoryview) -> None:
    """Keep `buffer` resident until it is unmapped."""
    _lock_range(np.frombuffer(buffer, np.uint8).ctypes.data, len(buffer))


def _lock_range(address: int, byte_count: int) -> None:
    _libc.mlock(ctypes.c_void_p(address), ctypes.c_size_t(byte_count))
