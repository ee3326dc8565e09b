"""Options and resource accounting that the benchmarks share."""

import argparse
import contextlib
import json
import os
import threading
import time
from pathlib import Path
from unittest import mock

import numpy as np
import psutil


def parse_cores(text):
    first, _, last = text.partition("-")
    return list(range(int(first), int(last or first) + 1))


def create_parser(description):
    """By default the servers get half of the available cores, and the clients the rest."""
    cores = sorted(os.sched_getaffinity(0))
    middle = max(len(cores) // 2, 1)
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--server-cores", type=parse_cores, default=cores[:middle], metavar="A-B")
    parser.add_argument("--client-cores", type=parse_cores, default=cores[-middle:], metavar="A-B")
    parser.add_argument("--directory", type=Path, default=Path(), help="on the disk to measure")
    parser.add_argument("--round-trip-ms", type=float, default=0.0, help="between the replicas")
    parser.add_argument("--checkout", type=Path, help="run the replicas from another checkout")
    parser.add_argument(
        "--workers", type=int, help="of each replica; by default as on its share of the cores"
    )
    return parser


def time_call(function, *arguments):
    started_s = time.monotonic()
    function(*arguments)
    return time.monotonic() - started_s


def print_result(**fields):
    rounded = {
        key: round(item, 2) if isinstance(item, float) else item for key, item in fields.items()
    }
    print(json.dumps(rounded), flush=True)


@contextlib.contextmanager
def use_cores(cores):
    """Processes that start inside the block inherit `cores`."""
    previous = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous)


def use_checkout(checkout):
    """Python processes that start inside the block import `mirabel` from `checkout`, if given."""
    variables = {"PYTHONPATH": str(checkout.resolve(strict=True) / "src")} if checkout else {}
    return mock.patch.dict(os.environ, variables)


class ResourceMeter:
    """Measures the CPU time of some processes and their descendants, and their peak summed RSS."""

    def __init__(self, pids):
        self._roots = [psutil.Process(pid) for pid in pids if psutil.pid_exists(pid)]
        self._processes = [
            process for root in self._roots for process in (root, *root.children(recursive=True))
        ]
        self._cpu_ranges = {}
        self._samples = {process.pid: [] for process in self._processes}
        self._stop = threading.Event()
        self._thread = threading.Thread(target=self._sample_until_stopped)
        self.peak_rss_mb = 0.0

    @property
    def cpu_s(self):
        return float(sum(last - first for first, last in self._cpu_ranges.values()))

    @property
    def root_cpu_s_max(self):
        ranges = [self._cpu_ranges.get(root.pid, (0.0, 0.0)) for root in self._roots]
        return max(last - first for first, last in ranges)

    def measure_interval(self, start_s, end_s):
        """Return the busy cores between two times, and those of the busiest root and descendant.

        Each of the two has its cores in all, and its main thread's shares running and runnable.
        """
        rates = {}
        for pid, samples in self._samples.items():
            times_s, *columns = np.array(samples or [(0, 0, 0, 0)]).T
            ends = np.array([np.interp((start_s, end_s), times_s, item) for item in columns])
            rates[pid] = ((ends[:, 1] - ends[:, 0]) / (end_s - start_s)).round(2).tolist()
        figures = {"cores": round(sum(item[0] for item in rates.values()), 2)}
        figures["root"] = max(rates.pop(root.pid) for root in self._roots)
        return figures | ({"descendant": max(rates.values())} if rates else {})

    def __enter__(self):
        self._sample_processes()
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._stop.set()
        self._thread.join()
        self._sample_processes()

    def _sample_until_stopped(self):
        while not self._stop.wait(0.05):
            self._sample_processes()

    def _sample_processes(self):
        rss_bytes = 0
        for process in self._processes:
            with contextlib.suppress(psutil.Error, OSError):
                cpu_s = sum(process.cpu_times()[:2])
                self._cpu_ranges.setdefault(process.pid, [cpu_s, cpu_s])[1] = cpu_s
                rss_bytes += process.memory_info().rss
                times_ns = Path(f"/proc/{process.pid}/schedstat").read_text().split()[:2]
                sample = (time.monotonic(), cpu_s, *(int(item) / 1e9 for item in times_ns))
                self._samples[process.pid].append(sample)
        self.peak_rss_mb = max(self.peak_rss_mb, rss_bytes / 1e6)
