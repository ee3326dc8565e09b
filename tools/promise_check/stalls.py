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
STALL_MIN_S = 0.003


def request_real_time_priority(priority: int) -> None:
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_RR | os.SCHED_RESET_ON_FORK, os.sched_param(priority))


async def watch_client_and_servers(nodes_file: Path, stalls: list[Stall]) -> None:
    """Record the lag of this event loop, and the time that each server waits in the run queue."""
    waited_s: dict[int, float] = {}
    previous_s = time.monotonic()
    while True:
        slept_at_s = time.monotonic()
        await asyncio.sleep(_CLIENT_INTERVAL_S)
        now_s = time.monotonic()
        if (lag_s := now_s - slept_at_s - _CLIENT_INTERVAL_S) > STALL_MIN_S:
            stalls.append(Stall("client", slept_at_s, now_s, lag_s))
        with contextlib.suppress(OSError):
            for box in json.loads(nodes_file.read_bytes())["boxes"]:
                if box["pids"]:
                    pid = box["server_pid"]
                    total_s = int(Path(f"/proc/{pid}/schedstat").read_text().split()[1]) / 1e9
                    if (wait_s := total_s - waited_s.get(pid, total_s)) > STALL_MIN_S:
                        stalls.append(Stall(box["id"], previous_s - wait_s, now_s, wait_s))
                    waited_s[pid] = total_s
        previous_s = now_s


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
