"""CPU time per request when many metered servers share cores, so that every wake-up is cold.

    taskset -c 0-2 python benchmarks/serving/fleet.py --boxes 40

Three boxes in ten get 262 requests/s and the rest 20. There is no agent, trainer or coordinator.
"""

import argparse
import functools
import gc
import os
import signal
import socket
import tempfile
import time
from collections import Counter
from pathlib import Path

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import numpy as np
import workload
from serve_mirabel import serve_model

from mirabel.box.serving.priority import SERVER_REAL_TIME_PRIORITY, raise_priority
from mirabel.cluster.ports import PortReservation
from mirabel.common.processes import fork_process, raise_open_file_limit
from mirabel.harness.load.client import Endpoint, HttpClient

RATES_PER_S = {"surging": 262, "quiet": 20}
WARM_UP_S = 4


def read_scheduler_statistics(pids):
    """Return the total of CPU nanoseconds, nanoseconds on the run queue, and wake-ups."""
    rows = [Path(f"/proc/{pid}/schedstat").read_text().split() for pid in pids]
    return np.array(rows, float).sum(axis=0)


def play_load(client, endpoints, groups, duration_s):
    """Return the status and latency of every request, by group."""
    generator = np.random.default_rng()
    rates = np.array([RATES_PER_S[group] for group in groups])
    count = int(rates.sum() * duration_s)
    boxes = generator.choice(len(rates), count, p=rates / rates.sum()).tolist()
    times_ns = np.sort(generator.integers(0, int(duration_s * 1e9), count)) + time.monotonic_ns()
    image = generator.integers(0, 256, (1, 28, 28), np.uint8)
    template, _ = workload.encode_sample(99999999, image, is_binary=True)
    outcomes = {group: [] for group in RATES_PER_S}

    def record_reply(context, status, _body, received_ns):
        outcomes[context[0]].append((status, (received_ns - context[1]) / 1e6))

    for index, (box, time_ns) in enumerate(zip(boxes, times_ns.tolist(), strict=True)):
        if time_ns > time.monotonic_ns():
            time.sleep(max(0.001, (time_ns - time.monotonic_ns()) / 1e9))
        if index % 8 == 0:
            client.poll_replies()
        request = template.replace(b"99999999", b"%08d" % index, 1)
        client.send_request(endpoints[box], request, record_reply, (groups[box], time_ns), time_ns)
    while client.pending_count:
        time.sleep(0.01)
        client.poll_replies()
    return outcomes


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--boxes", type=int, default=40)
    parser.add_argument("--seconds", type=float, default=15)
    parser.add_argument("--target-latency-ms", type=float)
    arguments = parser.parse_args()
    raise_open_file_limit()
    groups = ["surging" if index % 10 < 3 else "quiet" for index in range(arguments.boxes)]
    pids = {group: [] for group in RATES_PER_S}
    client, endpoints = HttpClient(), []
    gc.freeze()
    with PortReservation() as ports, tempfile.TemporaryDirectory() as directory:
        for group in groups:
            port = ports.reserve_port()
            serve = functools.partial(
                serve_model,
                port,
                Path(directory),
                "metered",
                target_latency_ms=arguments.target_latency_ms,
            )
            pids[group].append(fork_process(serve))
            endpoints.append(Endpoint(socket.AF_INET, ("127.0.0.1", port)))
        time.sleep(2)
        gc.disable()
        raise_priority(-20, SERVER_REAL_TIME_PRIORITY + 1)  # real clients have their own processors
        play_load(client, endpoints, groups, WARM_UP_S)
        before = {group: read_scheduler_statistics(pids[group]) for group in pids}
        outcomes = play_load(client, endpoints, groups, arguments.seconds)
        for group, records in outcomes.items():
            cpu_ns, wait_ns, wake_count = read_scheduler_statistics(pids[group]) - before[group]
            statuses, latencies_ms = zip(*records, strict=True)
            print(
                f"{group:8} {cpu_ns / len(records) / 1000:4.0f} us/request, "
                f"{wake_count / len(records):.2f} wake-ups/request, "
                f"{wait_ns / wake_count / 1000:.0f} us wait/wake-up, "
                f"p50/p99/max {np.percentile(latencies_ms, [50, 99, 100]).round()} ms, "
                f"statuses {dict(Counter(statuses))}"
            )
            for pid in pids[group]:
                os.kill(pid, signal.SIGKILL)
                os.waitpid(pid, 0)


if __name__ == "__main__":
    main()
