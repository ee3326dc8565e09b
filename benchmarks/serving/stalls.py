"""Record the stalls of the cores during `mirabel run`, and match them with its late requests.

As root, a process of the highest priority on each core sees every stall that the hypervisor or the
kernel's limit on real-time threads causes. A stall explains a late request, but exempts none.
"""

import functools
import os
import signal
import subprocess
import time

import numpy as np

from mirabel.box.serving.priority import raise_priority
from mirabel.common.processes import fork_process
from mirabel.harness.clock import RunClock

DEADLINE_MS, MARGIN_MS = 150, 20
MONITOR_PRIORITY = 50
MONITOR_INTERVAL_S = 0.005


def record_stalls(core, path, clock):
    """Append the start and end of each interval in which a due timer of `core` did not run."""
    os.sched_setaffinity(0, {core})
    raise_priority(0, MONITOR_PRIORITY)
    with path.open("a", buffering=1) as file:
        while True:
            due_s = clock.get_time_s() + MONITOR_INTERVAL_S
            time.sleep(MONITOR_INTERVAL_S)
            if (end_s := clock.get_time_s()) - due_s > MONITOR_INTERVAL_S / 2:
                print(core, due_s, end_s, file=file)


def play_run(command, directory, tasks=()):
    """Run `command`. Each of `tasks` gets its own process and the run's clock, once that starts."""
    clock_file, stall_file = directory / "cluster" / "clock", directory / "stalls"
    clock_file.unlink(missing_ok=True)
    stall_file.write_text("")
    cores = os.sched_getaffinity(0)
    tasks = [*tasks, *(functools.partial(record_stalls, core, stall_file) for core in cores)]
    with (directory / "output.log").open("wb") as log:
        process = subprocess.Popen(command, stdout=log, stderr=subprocess.STDOUT)
    while not (clock_file.exists() and any(clock_file.read_bytes())):
        if process.poll() is not None:
            return
        time.sleep(0.05)
    pids = [fork_process(functools.partial(task, RunClock(clock_file))) for task in tasks]
    try:
        process.wait()
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
            os.waitpid(pid, 0)


def read_stalls(directory):
    """Return the core of each stall, and its start and end in seconds."""
    return np.array((directory / "stalls").read_text().split(), float).reshape(-1, 3)


def count_causes(directory, late):
    """Count `late` by cause. One core's stalls must cover both the excess and the least margin."""
    starts_ms, stalls = late["scheduled_us"] // 1000, read_stalls(directory)
    ends_ms = starts_ms + late["latency_us"] // 1000
    excess_ms, is_in_stall = late["latency_us"] / 1000 - DEADLINE_MS, np.zeros(len(late), bool)
    for core in np.unique(stalls[:, 0]):
        is_stalled = np.zeros(ends_ms.max(initial=0) + 1, bool)  # by millisecond
        for start_ms, end_ms in (1000 * stalls[stalls[:, 0] == core, 1:]).astype(int).clip(0):
            is_stalled[start_ms:end_ms] = True
        totals_ms = np.cumsum(is_stalled)
        is_in_stall |= totals_ms[ends_ms] - totals_ms[starts_ms] >= np.maximum(excess_ms, MARGIN_MS)
    is_lagged = (late["send_lag_us"] / 1000 >= excess_ms.clip(MARGIN_MS)) & (late["status"] != 504)
    return {
        "late in a stall of a core": int(is_in_stall.sum()),
        "late by the generator's lag": int((is_lagged & ~is_in_stall).sum()),
        "late for another reason": int((~is_lagged & ~is_in_stall).sum()),
    }
