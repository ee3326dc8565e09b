"""Append this machine's CPU, disk and network counters to a file, once a second, until killed.

    python benchmarks/timeline/sample.py samples.jsonl &

Start it before the product, as root, and on the same cores. `collect.py` reads the file.
"""

import argparse
import contextlib
import itertools
import json
import os
import re
import time
from pathlib import Path

import psutil

from mirabel.box.serving.priority import raise_priority
from mirabel.common.processes import raise_open_file_limit

SAMPLER_PRIORITY = 2  # below the servers; at normal priority a full host would starve it
DISCOVERY_INTERVAL_S = 3


def find_box_id(pid):
    paths = (str(path.readlink()) for path in Path(f"/proc/{pid}/fd").iterdir())
    match = re.search(r"box-\d+", " ".join(paths))
    return match[0] if match else str(pid)


class ProcessSampler:
    """Reads each thread's time on a core, and its time in a run queue."""

    def __init__(self):
        self.box_start_times = {}
        self._cores = os.sched_getaffinity(0)
        self._names = {}  # by pid: "ROLE/BOX_ID" or "ROLE/PID"
        self._descriptors = {}  # by pid and thread id
        self._times_ns = {}  # likewise; a thread that has exited keeps its last reading

    def discover_threads(self):
        pids = set(psutil.pids()) - {os.getpid()}
        for pid in pids - self._names.keys():
            with contextlib.suppress(OSError, psutil.Error):
                self._name_process(pid)
        for pid in filter(self._names.get, pids):
            with contextlib.suppress(OSError):
                for thread in [entry.name for entry in os.scandir(f"/proc/{pid}/task")]:
                    if (pid, thread) not in self._descriptors:
                        path = f"/proc/{pid}/task/{thread}/schedstat"
                        self._descriptors[pid, thread] = os.open(path, os.O_RDONLY)
        for pid, name in list(self._names.items()):  # a trainer lowers its priority after the fork
            if name.startswith("coordinator/"):
                with contextlib.suppress(OSError, psutil.Error):
                    self._name_box(pid)

    def read_times_ms(self):
        for key, descriptor in list(self._descriptors.items()):
            try:
                self._times_ns[key] = tuple(map(int, os.pread(descriptor, 100, 0).split()[:2]))
            except ProcessLookupError:
                os.close(self._descriptors.pop(key))
        totals = {}
        for (pid, _), (running_ns, queued_ns) in self._times_ns.items():
            total = totals.setdefault(self._names[pid], [0, 0])
            total[0] += running_ns // 1_000_000
            total[1] += queued_ns // 1_000_000
        return totals

    def _name_process(self, pid):
        arguments, role = psutil.Process(pid).cmdline(), ""
        if arguments and Path(arguments[0]).name == "etcd":
            role = "etcd"
        elif any(Path(argument).name.startswith("mirabel") for argument in arguments[:4]):
            role = "generator" if {"run", "load"} & {*arguments[:4]} else "coordinator"
        is_local = os.sched_getaffinity(pid) <= self._cores
        self._names[pid] = f"{role}/{pid}" if role and is_local else ""

    def _name_box(self, pid):
        """A box's processes are forks with one command line. Only its trainer has idle priority."""
        if os.sched_getscheduler(pid) == os.SCHED_IDLE:
            parent = psutil.Process(pid).parent()
            children = Path(f"/proc/{parent.pid}/task/{parent.pid}/children").read_text().split()
            box_id = find_box_id(parent.pid)
            roles = dict(zip(map(int, children), ("server", "agent"), strict=False))
            roles |= {pid: "trainer", parent.pid: "supervisor"}
            self._names |= {key: f"{role}/{box_id}" for key, role in roles.items()}
            self.box_start_times.setdefault(box_id, parent.parent().create_time())


def read_machine_counters():
    """Return the cores' seconds, and the whole machine's bytes and seconds of disk activity."""
    times = psutil.cpu_times(True)
    cores = [times[core] for core in os.sched_getaffinity(0)]
    disks = psutil.disk_io_counters(True).values()
    links = psutil.net_io_counters(True).values()
    return {
        "computing_s": sum(core.user + core.nice + core.system for core in cores),
        "network_stack_s": sum(core.softirq + core.irq for core in cores),
        "disk_wait_s": sum(core.iowait for core in cores),
        "stolen_s": sum(core.steal for core in cores),
        "idle_s": sum(core.idle for core in cores),
        "disk_busy_s": max((disk.busy_time for disk in disks), default=0) / 1000,
        "sent_bytes": max(link.bytes_sent for link in links),  # a tunnel's would count twice
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_file", type=Path)
    output_file, sampler = parser.parse_args().output_file, ProcessSampler()
    raise_open_file_limit()
    raise_priority(0, SAMPLER_PRIORITY)
    with output_file.open("a", buffering=1) as file:
        file.write("\n")  # it ends a line that a power loss has torn
        for index in itertools.count():
            time.sleep(1 - time.time() % 1)
            sample = {"time": time.time(), "machine": read_machine_counters()}
            sample["processes"] = sampler.read_times_ms()
            if index % DISCOVERY_INTERVAL_S == 0:
                sampler.discover_threads()
                sample["box_start_times"] = sampler.box_start_times
            sample["core_count"] = len(os.sched_getaffinity(0))
            print(json.dumps(sample, separators=(",", ":")), file=file)


if __name__ == "__main__":
    main()
