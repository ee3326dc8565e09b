"""Evidence that the host, and not the product, delayed a request."""

import asyncio
import contextlib
import json
import os
import sys
import time
from pathlib import Path

from tools.promise_check.history import Stall

_INTERVAL_S = 0.002
_CLIENT_INTERVAL_S = 0.005
_SERVER_INTERVAL_S = 0.05
STALL_MIN_S = 0.003


def request_real_time_priority(priority: int) -> None:
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_RR | os.SCHED_RESET_ON_FORK, os.sched_param(priority))


async def watch_client(stalls: list[Stall]) -> None:
    """Record the lag of this event loop, which delays the client's timestamps."""
    while True:
        start_s = time.monotonic()
        await asyncio.sleep(_CLIENT_INTERVAL_S)
        end_s = time.monotonic()
        if (lag_s := end_s - start_s - _CLIENT_INTERVAL_S) > STALL_MIN_S:
            stalls.append(Stall("client", start_s, end_s, lag_s))


async def watch_servers(nodes_file: Path, stalls: list[Stall]) -> None:
    """Record the time that the threads of each box's server wait in the kernel's run queue."""
    waited_s: dict[str, float] = {}
    while True:
        start_s = time.monotonic()
        await asyncio.sleep(_SERVER_INTERVAL_S)
        with contextlib.suppress(OSError):
            for box in json.loads(nodes_file.read_bytes())["boxes"]:
                for thread in os.scandir(f"/proc/{box['server_pid']}/task") if box["pids"] else ():
                    total_s = int(Path(thread, "schedstat").read_bytes().split()[1]) / 1e9
                    if (wait_s := total_s - waited_s.get(thread.name, total_s)) > STALL_MIN_S:
                        stalls.append(Stall(box["id"], start_s - wait_s, time.monotonic(), wait_s))
                    waited_s[thread.name] = total_s


def watch_core(core: int) -> None:
    """Print each interval in which a process of the highest priority on `core` did not run."""
    os.sched_setaffinity(0, {core})
    request_real_time_priority(50)
    parent_pid = os.getppid()
    while os.getppid() == parent_pid:
        start_s = time.monotonic()
        time.sleep(_INTERVAL_S)
        end_s = time.monotonic()
        if (lag_s := end_s - start_s - _INTERVAL_S) > STALL_MIN_S:
            print(start_s, end_s, lag_s, flush=True)


if __name__ == "__main__":
    watch_core(int(sys.argv[1]))
