"""One unprivileged server that is short of CPU time: late requests and on-time answers.

    taskset -c 0-1 python benchmarks/serving/cpu_shortage.py

The server gets the first core and the client the second. After 2 s of normal traffic the shortage
begins, and its first second is not counted. The last column is for 2 to 4 s after its end.
The `slow` model takes 20 ms of CPU time a row on the native device.
"""

import argparse
import functools
import gc
import hashlib
import itertools
import os
import signal
import socket
import tempfile
import time
from pathlib import Path

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import numpy as np
import workload
from serve_mirabel import serve_model

from mirabel.common.processes import fork_process, raise_open_file_limit
from mirabel.harness.load.client import Endpoint, HttpClient

DEADLINE_S = 0.15
WARM_UP_S = 2
RECOVERY_S = (2, 4)
SLOW_ROW_S = 0.02
BUSY_PROCESS_COUNT = 16
NOBODY_ID = 65534
# The device, and the rows per second that it answers within the deadline with a core of its own.
MODELS = {"metered": ("metered", 315), "native": ("native", 15_000), "slow": ("native", 50)}
# The stop and the period in seconds, or None for busy processes.
SHORTAGES = {"50/100": (0.05, 0.1), "75/100": (0.075, 0.1), "100/1000": (0.1, 1), "busy": None}


def run_unprivileged_server(port, directory, model_name, core):
    os.sched_setaffinity(0, {core})
    if os.getuid() == 0:
        socket.getaddrinfo("127.0.0.1", port)  # imports a codec from a directory of root
        os.chown(directory, NOBODY_ID, NOBODY_ID)
        os.setgid(NOBODY_ID)
        os.setuid(NOBODY_ID)
    if model_name == "slow":
        backbone = workload.MODEL.backbone
        compute_features, block = backbone.compute_features, bytes(1 << 20)

        def compute_slowly(weights, inputs):
            end_s = time.thread_time() + SLOW_ROW_S * len(inputs)
            while time.thread_time() < end_s:
                hashlib.sha256(block)  # releases the GIL, as a runtime does
            return compute_features(weights, inputs)

        backbone.compute_features = compute_slowly
    os.dup2(os.open(directory / "log", os.O_WRONLY | os.O_CREAT), 2)
    serve_model(port, directory, MODELS[model_name][0])


def sleep_until(time_s):
    time.sleep(max(0.0, time_s - time.monotonic()))


def stop_periodically(pid, stop_s, period_s, start_s, end_s):
    for time_s in np.arange(start_s, end_s, period_s):
        sleep_until(time_s)
        os.kill(pid, signal.SIGSTOP)
        sleep_until(time_s + stop_s)
        os.kill(pid, signal.SIGCONT)


def occupy_core(core, start_s, end_s):
    os.sched_setaffinity(0, {core})
    sleep_until(start_s)
    while time.monotonic() < end_s:
        pass


def play_load(port, times_s):
    """Return each request's status, 0 if it got none, and its latency from its scheduled time."""
    client, endpoint = HttpClient(), Endpoint(socket.AF_INET, ("127.0.0.1", port))
    client.open_connections(endpoint, 64)
    request, expected = workload.encode_sample(0, np.ones((1, 28, 28), np.uint8), is_binary=True)
    statuses, latencies_s = np.zeros(len(times_s), int), np.full(len(times_s), np.inf)

    def record_reply(index, status, body, received_ns):
        statuses[index] = status if status != 200 or expected in body else 0
        latencies_s[index] = received_ns / 1e9 - times_s[index]

    for index, time_s in enumerate(times_s):
        client.poll_replies()
        sleep_until(time_s)
        client.send_request(endpoint, request, record_reply, index, time.monotonic_ns())
    while client.pending_count and time.monotonic() < times_s[-1] + 5:
        time.sleep(0.01)
        client.poll_replies()
    return statuses, latencies_s


def measure_shortage(model_name, rate, shortage_name, duration_s, server_core):
    shortage = SHORTAGES[shortage_name]
    with tempfile.TemporaryDirectory() as name:
        port = find_free_port()
        server_pid = fork_process(
            functools.partial(run_unprivileged_server, port, Path(name), model_name, server_core)
        )
        start_s = time.monotonic() + 2 + WARM_UP_S
        end_s = start_s + duration_s
        causes = [functools.partial(occupy_core, server_core, start_s, end_s)] * BUSY_PROCESS_COUNT
        if shortage:
            causes = [functools.partial(stop_periodically, server_pid, *shortage, start_s, end_s)]
        pids = [server_pid, *map(fork_process, causes)]
        try:
            sleep_until(start_s - WARM_UP_S - 0.2)
            bounds_s = (start_s - WARM_UP_S, end_s + RECOVERY_S[1])
            count = round(rate * (bounds_s[1] - bounds_s[0]))
            times_s = np.sort(np.random.default_rng().uniform(*bounds_s, count))
            statuses, latencies_s = play_load(port, times_s.tolist())
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGKILL)
                os.waitpid(pid, 0)
    is_lost = ~np.isin(statuses, (200, 503, 504))
    is_late = ~is_lost & ((latencies_s > DEADLINE_S) | (statuses == 504))
    is_on_time = (statuses == 200) & ~is_late
    is_counted = (times_s > start_s + 1) & (times_s < end_s)
    share = 1 - shortage[0] / shortage[1] if shortage else 1 / (BUSY_PROCESS_COUNT + 1)
    if model_name == "metered" and not shortage:
        share = 1  # the device needs little CPU time, and only a stopped process leaves it idle
    possible = min(is_counted.sum() / (duration_s - 1), share * MODELS[model_name][1])
    on_time = is_on_time[is_counted].sum() / (duration_s - 1)
    print(
        f"{model_name:8}{rate:5} {shortage_name:9}{is_counted.sum():9}"
        f"{is_late[is_counted].sum():6}{is_lost.sum():6}{on_time:11.1f}{on_time / possible:13.0%}"
        f"{is_on_time[times_s > end_s + RECOVERY_S[0]].mean():11.0%}",
        flush=True,
    )


def find_free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--models", nargs="+", choices=MODELS, default=list(MODELS))
    parser.add_argument("--rates", nargs="+", type=int, default=[20, 250])
    parser.add_argument("--shortages", nargs="+", choices=SHORTAGES, default=list(SHORTAGES))
    parser.add_argument("--seconds", type=float, default=41)
    arguments = parser.parse_args()
    server_core, client_core = sorted(os.sched_getaffinity(0))[:2]
    os.sched_setaffinity(0, {client_core})
    raise_open_file_limit()
    gc.freeze()
    gc.disable()
    print("model    rate shortage  requests  late  lost  on time/s  of possible  recovered")
    for case in itertools.product(arguments.models, arguments.rates, arguments.shortages):
        measure_shortage(*case, arguments.seconds, server_core)


if __name__ == "__main__":
    main()
