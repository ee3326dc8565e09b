"""List every late request of one machine's `mirabel load`, with the stalls of its server's core.

    python benchmarks/late_requests.py record PART --box-urls urls.txt --first-box 50 &
    python benchmarks/late_requests.py explain PART > late.csv

Run `record` as root once the boxes listen, with tracefs mounted, and end it with SIGTERM. A stall
is a time in which a process of the highest priority on one core did not run. A server's own core is
the one that the kernel has assigned it to, where it runs, is queued or has its timer. Servers
change cores many times a second, so `record` traces each migration.
"""

import argparse
import contextlib
import csv
import json
import multiprocessing
import os
import re
import signal
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
import numpy as np
import psutil

from mirabel.harness.history.requests import (
    STATUS_ANSWERED,
    STATUS_EXPIRED,
    STATUS_REFUSED,
    Outcome,
    classify_outcomes,
    list_request_files,
)
from mirabel.harness.history.run import get_history_directory, read_run_info
from mirabel.harness.runner.remote_run import PART_FILE_NAME, Part

WAKE_INTERVAL_S = 0.005
TRACE_READ_INTERVAL_S = 0.2
TRACE_BUFFER_KB = 16_384  # for each core
# A shorter stall explains nothing, since a box's margin should cover it.
STALL_MS_MIN = 10.0
MIGRATION_PATTERN = re.compile(rb" (\d+\.\d+): sched_migrate_task: .* pid=(\d+) .*dest_cpu=(\d+)")
COLUMNS = "box time_s status latency_ms send_lag_ms own_stall_ms any_stall_ms cause"


def record_core_stalls(core, path):
    """Append the core and the monotonic start and end of each stall."""
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(90))
    parent_pid, woke_at = os.getppid(), time.monotonic()
    with path.open("a", buffering=1) as file:
        while os.getppid() == parent_pid:
            time.sleep(WAKE_INTERVAL_S)
            due_at, woke_at = woke_at + WAKE_INTERVAL_S, time.monotonic()
            if woke_at - due_at > WAKE_INTERVAL_S / 2:
                file.write(f"{core} {due_at:.4f} {woke_at:.4f}\n")


def find_servers(url_file, first_index):
    """Return the process that listens on each box's port, by box index."""
    sockets = psutil.net_connections("tcp")
    pids = {item.laddr.port: item.pid for item in sockets if item.status == psutil.CONN_LISTEN}
    urls = enumerate(url_file.read_text().split(), first_index)
    return {index: psutil.Process(pids[urlsplit(url).port]) for index, url in urls}


@contextlib.contextmanager
def trace_migrations():
    """Yield a non-blocking file of the migrations of real-time threads."""
    instance = Path(f"/sys/kernel/tracing/instances/late-requests-{os.getpid()}")
    instance.mkdir()
    try:
        for name, value in {
            "buffer_size_kb": TRACE_BUFFER_KB,
            "trace_clock": "mono",
            "events/sched/sched_migrate_task/filter": "prio < 100",
            "events/sched/sched_migrate_task/enable": 1,
        }.items():
            (instance / name).write_text(str(value))
        with (instance / "trace_pipe").open("rb", buffering=0) as pipe:
            os.set_blocking(pipe.fileno(), False)
            yield pipe
    finally:
        instance.rmdir()


def record_machine(directory, servers):
    directory.mkdir(parents=True, exist_ok=True)
    (stall_file := directory / "stalls.txt").write_text("")
    for core in os.sched_getaffinity(0):
        multiprocessing.Process(
            target=record_core_stalls, args=(core, stall_file), daemon=True
        ).start()
    signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGTERM})
    os.nice(-20)
    with trace_migrations() as pipe, (directory / "migrations.txt").open("wb") as file:
        header = {
            "clock_offset_s": time.time() - time.monotonic(),
            "servers": [(index, item.pid, item.cpu_num()) for index, item in servers.items()],
        }
        file.write(json.dumps(header).encode() + b"\n")
        while not signal.sigtimedwait({signal.SIGTERM}, TRACE_READ_INTERVAL_S):
            for _ in range(1000):
                if not (content := pipe.read(1 << 16)):
                    break
                file.write(content)


def read_migrations(path):
    """Return the clock's offset, and each box's rows of a time and the core from then on."""
    with path.open("rb") as file:
        header = json.loads(file.readline())
        values = defaultdict(list, {pid: [0.0, core] for _, pid, core in header["servers"]})
        for line in file:
            if match := MIGRATION_PATTERN.search(line):
                values[int(match[2])] += (float(match[1]), int(match[3]))
            elif b"LOST" in line:
                print(f"{path}: {line.decode().strip()}", file=sys.stderr)
    rows = {index: np.reshape(values[pid], (-1, 2)) for index, pid, _ in header["servers"]}
    return header["clock_offset_s"], rows


class StalledTime:
    """The total time for which a core, or a server's own core, has been stalled."""

    def __init__(self, intervals):
        """`intervals` has rows of a start and an end, ordered and disjoint."""
        durations_s = intervals[:, 1] - intervals[:, 0]
        totals_s = durations_s.cumsum()
        self._times = np.append(0.0, intervals)
        self._totals_s = np.append(0.0, np.stack([totals_s - durations_s, totals_s], axis=1))

    def measure_ms(self, start_times, end_times):
        start_s, end_s = np.interp([start_times, end_times], self._times, self._totals_s)
        return 1000 * (end_s - start_s)


def select_own_stalls(stalls, migrations):
    """Return the parts of the stalls during which the server was assigned to the stalled core."""
    times = np.unique(np.append(migrations[:, 0], stalls[:, 1:]))
    starts, is_stalled = times[:-1], np.zeros(len(times) - 1, bool)
    own_cores = migrations[np.searchsorted(migrations[:, 0], starts, "right") - 1, 1]
    for core in np.unique(stalls[:, 0]):
        bounds = stalls[stalls[:, 0] == core, 1:].ravel()
        is_stalled |= (own_cores == core) & (np.searchsorted(bounds, starts, "right") % 2 == 1)
    return np.stack([starts, times[1:]], axis=1)[is_stalled]


def select_cause(status, excess_ms, send_lag_ms, own_stall_ms, any_stall_ms):
    """P1's deadline starts when a request reaches the box, so the send lag is not the box's."""
    if status not in (STATUS_ANSWERED, STATUS_REFUSED, STATUS_EXPIRED):
        return "lost"
    if status != STATUS_EXPIRED and send_lag_ms >= excess_ms:
        return "sent_late"
    stall_ms_min = max(excess_ms - send_lag_ms, STALL_MS_MIN)
    if own_stall_ms >= stall_ms_min:
        return "own_core_stalled"
    return "other_core_stalled" if any_stall_ms >= stall_ms_min else "unexplained"


def explain_part(directory):
    deadline_ms = read_run_info(directory).deadline_ms
    part_file = get_history_directory(directory) / PART_FILE_NAME
    start_time = msgspec.json.decode(part_file.read_bytes(), type=Part).start_time
    blocks = (block for file in list_request_files(directory) for block in file.read_blocks())
    late = np.concatenate(
        [block[classify_outcomes(block, deadline_ms) >= Outcome.LATE] for block in blocks]
    )
    if not len(late):
        return
    clock_offset_s, migrations = read_migrations(directory / "migrations.txt")
    stalls = np.fromfile(directory / "stalls.txt", sep=" ").reshape(-1, 3)
    cores = [StalledTime(stalls[stalls[:, 0] == core, 1:]) for core in np.unique(stalls[:, 0])]
    for box_index in np.unique(late["box_index"]):
        requests = late[late["box_index"] == box_index]
        times_s = requests["scheduled_us"] / 1e6
        latencies_ms, lags_ms = requests["latency_us"] / 1000, requests["send_lag_us"] / 1000
        sent_at, replied_at = (
            start_time - clock_offset_s + times_s + delays_ms / 1000
            for delays_ms in (lags_ms, latencies_ms)
        )
        own_core = StalledTime(select_own_stalls(stalls, migrations[box_index]))
        own_ms = own_core.measure_ms(sent_at, replied_at)
        any_ms = np.max([own_ms, *(core.measure_ms(sent_at, replied_at) for core in cores)], axis=0)
        columns = np.array([times_s, requests["status"], latencies_ms, lags_ms, own_ms, any_ms])
        for time_s, status, latency_ms, *delays_ms in columns.T.tolist():
            cause = select_cause(status, latency_ms - deadline_ms, *delays_ms)
            values = (f"{value:.1f}" for value in (latency_ms, *delays_ms))
            yield box_index, f"{time_s:.3f}", int(status), *values, cause


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    record = commands.add_parser("record")
    record.add_argument("part", type=Path)
    record.add_argument("--box-urls", type=Path, required=True)
    record.add_argument("--first-box", type=int, default=0)
    commands.add_parser("explain").add_argument("part", type=Path)
    options = parser.parse_args()
    if options.command == "record":
        record_machine(options.part, find_servers(options.box_urls, options.first_box))
        return
    rows = list(explain_part(options.part))
    csv.writer(sys.stdout, lineterminator="\n").writerows([COLUMNS.split(), *rows])
    print(json.dumps(Counter(row[-1] for row in rows)), file=sys.stderr)


if __name__ == "__main__":
    main()
