"""Measures what delayed a request. `Stall.is_external_to` tells the host from the product.

`stalls.py CORE`, `stalls.py NODES_FILE` and `stalls.py DIRECTORY` print the input of `parse_stalls`
until their parent exits.
"""

import asyncio
import bisect
import contextlib
import json
import math
import os
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

from tools.promise_check.history import Stall

_STALL_MIN_S = 0.003
_CORE_INTERVAL_S = 0.002
_CLIENT_INTERVAL_S = 0.005
_SERVER_INTERVAL_S = 0.01
_DISK_INTERVAL_S = 0.05
_PROCESSOR_FIELD_INDEX = 36  # in /proc/PID/stat, after the name


@dataclass
class _CoreInterval:
    """A server's main thread may have been on `core` at any time in this interval."""

    core: int
    start_s: float
    end_s: float = math.inf


def request_real_time_priority(priority: int) -> None:
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_RR, os.sched_param(priority))


async def watch_client(stalls: list[Stall]) -> None:
    """Record the lag of this event loop, which delays the client's timestamps."""
    while True:
        start_s = time.monotonic()
        await asyncio.sleep(_CLIENT_INTERVAL_S)
        end_s = time.monotonic()
        if (lag_s := end_s - start_s - _CLIENT_INTERVAL_S) > _STALL_MIN_S:
            stalls.append(Stall("client", start_s, end_s, lag_s))


def generate_intervals(interval_s: float) -> Iterator[tuple[float, float]]:
    parent_pid = os.getppid()
    while os.getppid() == parent_pid:
        start_s = time.monotonic()
        time.sleep(interval_s)
        yield start_s, time.monotonic()


def watch_core(core: int) -> None:
    """Print each interval in which a process of the highest priority on `core` did not run."""
    os.sched_setaffinity(0, {core})
    for start_s, end_s in generate_intervals(_CORE_INTERVAL_S):
        if (lag_s := end_s - start_s - _CORE_INTERVAL_S) > _STALL_MIN_S:
            print("core", start_s, start_s + lag_s, core, flush=True)


def watch_disk(directory: Path) -> None:
    """Print each slow append to a file of this process on the file system of `directory`."""
    with tempfile.TemporaryFile(buffering=0, dir=directory) as file:
        for _, start_s in generate_intervals(_DISK_INTERVAL_S):
            file.write(b"0")
            os.fsync(file.fileno())
            if (duration_s := time.monotonic() - start_s) > _STALL_MIN_S:
                print("disk", start_s, start_s + duration_s, duration_s, flush=True)


def watch_servers(nodes_file: Path) -> None:
    """Print when a box's server changes its core, or waits in the run queue or for a page."""
    waited_s: dict[int, float] = {}
    cores: dict[str, str] = {}
    for start_s, end_s in generate_intervals(_SERVER_INTERVAL_S):
        with contextlib.suppress(OSError):
            for box in json.loads(nodes_file.read_bytes())["boxes"]:
                if not box["pids"]:
                    continue
                pid = box["server_pid"]
                total_s = int(Path(f"/proc/{pid}/schedstat").read_bytes().split()[1]) / 1e9
                if (wait_s := total_s - waited_s.get(pid, total_s)) > _STALL_MIN_S:
                    print(f"{box['id']}:run_queue", start_s - wait_s, end_s, wait_s, flush=True)
                waited_s[pid] = total_s
                fields = Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()
                if (core := fields[_PROCESSOR_FIELD_INDEX]) != cores.get(box["id"]):
                    cores[box["id"]] = core
                    print(f"{box['id']}:migration", start_s, end_s, core, flush=True)
                if fields[0] == "D":
                    # The name of the kernel function tells a page fault from the product's own I/O.
                    function = Path(f"/proc/{pid}/wchan").read_text()
                    print(f"{box['id']}:{function}", start_s, end_s, end_s - start_s, flush=True)


def parse_stalls(lines: Iterable[str]) -> list[Stall]:
    """Return the watchers' stalls. That of a core counts only for the servers that were on it.

    A line has a source, two times, and a duration or, for "core" and "migration", a core's number.
    """
    stalls, core_stalls = [], []
    intervals_by_box: dict[str, list[_CoreInterval]] = defaultdict(list)
    for source, *fields in map(str.split, lines):
        start_s, end_s, value = map(float, fields)
        if source == "core":
            core_stalls.append((int(value), start_s, end_s))
        elif source.endswith(":migration"):
            intervals = intervals_by_box[source.removesuffix(":migration")]
            if intervals:
                intervals[-1].end_s = end_s
            intervals.append(_CoreInterval(int(value), start_s))
        else:
            stalls.append(Stall(source, start_s, end_s, value))
    for box_id, intervals in intervals_by_box.items():
        for core, start_s, end_s in core_stalls:
            first_index = bisect.bisect(intervals, start_s, key=lambda item: item.end_s)
            stop_index = bisect.bisect_left(intervals, end_s, key=lambda item: item.start_s)
            for interval in intervals[first_index:stop_index]:
                if interval.core == core:
                    times_s = max(start_s, interval.start_s), min(end_s, interval.end_s)
                    stalls.append(Stall(f"{box_id}:core", *times_s, times_s[1] - times_s[0]))
    return stalls


if __name__ == "__main__":
    request_real_time_priority(50)
    if sys.argv[1].isdecimal():
        watch_core(int(sys.argv[1]))
    elif Path(sys.argv[1]).is_dir():
        watch_disk(Path(sys.argv[1]))
    else:
        watch_servers(Path(sys.argv[1]))
