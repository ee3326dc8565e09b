"""A program that stops processes for the first STOP_S of each PERIOD_S, until its input ends.

Usage: python periodic_stop.py STOP_S PERIOD_S. Each input line replaces the list of pids.

It runs apart from the runner, at real-time priority where permitted, because any delay between
SIGSTOP and SIGCONT would make the fault worse than the scenario says. It imports only the standard
library, so that it starts at once.
"""

import contextlib
import itertools
import os
import select
import signal
import sys
import time
from collections.abc import Iterable

_PRIORITY = 3


def send_signal(pids: Iterable[int], signal_number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def main() -> None:
    stop_s, period_s = map(float, sys.argv[1:])
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(_PRIORITY))
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # the runner closes the input instead
    start_s, received = time.monotonic(), b""
    pids: list[int] = []
    for index in itertools.count():
        for offset_s, signal_number in ((0.0, signal.SIGSTOP), (stop_s, signal.SIGCONT)):
            due_s = start_s + index * period_s + offset_s
            while select.select([0], [], [], max(due_s - time.monotonic(), 0))[0]:
                if not (chunk := os.read(0, 1 << 16)):
                    send_signal(pids, signal.SIGCONT)
                    return
                *lines, received = (received + chunk).split(b"\n")
                pids = [int(pid) for pid in lines[-1].split()] if lines else pids
            send_signal(pids, signal_number)


if __name__ == "__main__":
    main()
