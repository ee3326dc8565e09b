"""Evidence that the host, and not the product, delayed a request.

`stalls.py CORE` and `stalls.py NODES_FILE` print one `Stall` per line until their parent exits.
"""

import asyncio
import contextlib
import json
import os
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from tools.promise_check.history import Stall

_STALL_MIN_S = 0.003
_CORE_INTERVAL_S = 0.002
_CLIENT_INTERVAL_S = 0.005
_SERVER_INTERVAL_S = 0.01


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
            print("core", start_s, end_s, lag_s, flush=True)


def watch_servers(nodes_file: Path) -> None:
    """Print when a box's server waits in the run queue, or in the kernel for a page."""
    waited_s: dict[int, float] = {}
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
                if Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].startswith("D"):
                    # The name of the kernel function tells a page fault from the product's own I/O.
                    function = Path(f"/proc/{pid}/wchan").read_text()
                    print(f"{box['id']}:{function}", start_s, end_s, end_s - start_s, flush=True)


if __name__ == "__main__":
    request_real_time_priority(50)
    if sys.argv[1].isdecimal():
        watch_core(int(sys.argv[1]))
    else:
        watch_servers(Path(sys.argv[1]))
